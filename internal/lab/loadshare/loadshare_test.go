package loadshare

import (
	"math"
	"testing"
	"time"
)

type generators []*Table

func newGenerators(count int) (tables generators) {
	for index := range count {
		tables = append(tables, NewTable(index, count))
	}
	return tables
}

// recordSteal gives generator index the same steal for secondCount seconds, and requires that the whole load is sent in each.
func (g generators) recordSteal(t *testing.T, index int, stolenShare float64, secondCount int) (ownShare float64) {
	t.Helper()
	for range secondCount {
		weight, sum := g[index].RecordSteal(stolenShare, time.Second), 0.0
		for _, table := range g {
			table.SetWeight(index, weight)
			sum += table.GetOwnShare()
		}
		if math.Abs(sum-1) > 1e-9 {
			t.Fatalf("the shares add up to %v, expected 1", sum)
		}
	}
	return g[index].GetOwnShare()
}

func TestGeneratorPausesAtOnceAndResumesGradually(t *testing.T) {
	tables := newGenerators(5)
	for _, step := range []struct {
		stolenShare        float64
		secondCount        int
		minShare, maxShare float64
	}{
		{0.2, 60, 0.2, 0.2},
		{0.3, 1, 0, 0},
		{0.05, 4, 0, 0},
		{0.2, 1, 0, 0},
		{0.05, 5, 0, 0},
		{0.05, 1, 0.01, 0.02},
		{0.2, 15, 0.2, 0.2},
	} {
		if share := tables.recordSteal(t, 0, step.stolenShare, step.secondCount); share < step.minShare || share > step.maxShare {
			t.Fatalf("the share is %v after the step %+v", share, step)
		}
	}
}

func TestMostGeneratorsContinueIfAllHostsAreBusy(t *testing.T) {
	for count, expectedPausedCount := range map[int]int{1: 0, 2: 0, 3: 1, 10: 4} {
		tables, pausedCount := newGenerators(count), 0
		for index := range tables {
			if tables.recordSteal(t, index, 0.9, 3) == 0 {
				pausedCount++
			}
		}
		if pausedCount != expectedPausedCount || CanPause(count) != (expectedPausedCount > 0) {
			t.Errorf("%d of %d generators paused and CanPause is %t, expected %d", pausedCount, count, CanPause(count), expectedPausedCount)
		}
	}
}

func TestGeneratorsThatPauseInTheSameIntervalResumeTheLoad(t *testing.T) {
	for count, expectedPausedCount := range map[int]int{3: 1, 10: 4, 48: 19} {
		tables, weights := newGenerators(count), make([]float64, count)
		for second := range 10 {
			for index, table := range tables {
				weights[index] = table.RecordSteal(0.3, time.Second)
			}
			pausedCount, sum := 0, 0.0
			for _, table := range tables {
				for index, weight := range weights {
					table.SetWeight(index, weight)
				}
				share := table.GetOwnShare()
				if sum += share; share == 0 {
					pausedCount++
				}
			}
			if second > 0 && (pausedCount != expectedPausedCount || math.Abs(sum-1) > 1e-9) {
				t.Fatalf("in second %d, %d of %d generators are paused and the shares add up to %v, expected %d and 1", second, pausedCount, count, sum, expectedPausedCount)
			}
		}
	}
}
