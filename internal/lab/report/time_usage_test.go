package report

import (
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/series"
)

func requireTimeUsage(t *testing.T, report Report, expectedTexts ...string) {
	t.Helper()
	text := strings.Join(strings.Fields(report.formatTimeUsage()), " ")
	for _, expected := range expectedTexts {
		if !strings.Contains(text, expected) {
			t.Errorf("the tables lack %q:\n%s", expected, report.formatTimeUsage())
		}
	}
}

func TestPhaseTableSeparatesTheLastTenthOfTheMachines(t *testing.T) {
	var report Report
	for seconds := 20; seconds > 0; seconds-- {
		counts := series.Counts{"machine.core_seconds": 10, "machine.user_seconds": 8, "machine.idle_seconds": 2}
		if seconds > 18 {
			counts = series.Counts{"machine.core_seconds": 10, "machine.user_seconds": 4, "machine.stolen_seconds": 6}
		}
		report.Series = append(report.Series, MachineSeries{Phases: []PhaseUsage{{Name: "startup", Duration: time.Duration(seconds) * time.Second, Counts: counts}}})
	}
	requireTimeUsage(t, report, "startup 18 10 18 80 0 0 0 20 0 startup_tail 2 19 20 40 0 0 60 0 0")
}

func TestLatencyTableHasOnlyTheReadsOfTheAttackPhase(t *testing.T) {
	var counter series.Counter
	countReads := func(count int, latency, barrierWait time.Duration) series.Counts {
		for range count {
			counter.AddDuration(counter.AddLatency(series.ObserverCoordinator, latency), "barrier", barrierWait)
		}
		return counter.TakeCounts()
	}
	report := Report{Timeline: Timeline{SecondCount: 20, AttackStart: 5, AttackEnd: 15}, Series: []MachineSeries{{Steps: []series.Step{
		{Index: 0, Counts: countReads(50, time.Second, time.Second)},
		{Index: 1, Counts: countReads(3, 10*time.Millisecond, 4*time.Millisecond)},
		{Index: 2, Counts: countReads(1, 130*time.Millisecond, 100*time.Millisecond)},
		{Index: 3, Counts: countReads(50, time.Second, time.Second)},
	}}}}
	requireTimeUsage(t, report, "from_ms reads_% latency barrier 0 75 10.0 4.0 128 25 130.0 100.0 all 100 40.0 28.0")
}
