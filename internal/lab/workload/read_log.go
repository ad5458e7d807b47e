package workload

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/jorvik-press/shiftkv/internal/contract/calltrace"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/series"
)

const (
	// maxNoteCount missed reads are described in each step.
	maxNoteCount = 4
	// A read that starts over maxHarmlessLag behind its schedule, or ends that long after its deadline, misses because of its generator.
	maxHarmlessLag = readTimeout / 8
)

// readLog counts the attempts, connections and misses of the legitimate readers. It is safe for concurrent use.
type readLog struct {
	counter series.Counter
	// machines maps the address of a node to its machine index.
	machines map[string]int

	mutex sync.Mutex
	notes []string
}

func newReadLog(config Config) *readLog {
	log := &readLog{machines: map[string]int{}}
	for index, machine := range config.EndpointMachines {
		log.machines[removeScheme(config.Endpoints[index])] = machine
	}
	return log
}

// removeScheme makes the URLs of a pooled app, which sends plain HTTP, equal to the others.
func removeScheme(url string) string {
	_, address, _ := strings.Cut(url, "://")
	return address
}

// recordRead counts the attempts and connections of an app's repetition of a failed read, but not that read itself.
func (l *readLog) recordRead(read *history.Operation, trace *calltrace.Trace) {
	if !read.IsLegitimate() && read.Phase != history.PhaseRetry {
		return
	}
	reader := "warm"
	if read.Phase == history.PhaseColdLoad {
		reader = "cold"
	}
	l.countAttempts(trace, reader == "cold")
	if !read.IsLegitimate() {
		return
	}
	l.counter.AddCount("read", reader, 1)
	l.divideLatency(read, trace)
	if read.Call.Sub(read.Scheduled) > report.MaxGeneratorLag {
		l.counter.AddCount("read", "late", 1)
	}
	for _, name := range trace.Restraints.ListNames() {
		l.counter.AddCount("restraint", name, 1)
	}
	if !read.IsSuccessful() || read.Return.Sub(read.Scheduled) > readTimeout {
		l.recordMiss(read, trace, reader)
	}
}

// divideLatency attributes the time of read to its generator, to the attempts before the answered one, and to that one.
func (l *readLog) divideLatency(read *history.Operation, trace *calltrace.Trace) {
	group := l.counter.AddLatency(series.ObserverReader, read.Return.Sub(read.Scheduled))
	l.counter.AddDuration(group, "generator_lag", read.Call.Sub(read.Scheduled))
	if index := slices.IndexFunc(trace.Attempts, func(attempt calltrace.Attempt) bool { return attempt.Result == calltrace.ResultAnswered }); index >= 0 {
		answered := trace.Attempts[index]
		l.counter.AddDuration(group, "earlier_attempts", answered.StartedAt)
		l.counter.AddDuration(group, "answered_attempt", answered.EndedAt-answered.StartedAt)
	}
}

func (l *readLog) countAttempts(trace *calltrace.Trace, isCold bool) {
	for _, attempt := range trace.Attempts {
		if l.counter.AddCount("attempt", attempt.Kind.GetName(), 1); attempt.Result != calltrace.ResultAnswered {
			l.counter.AddCount("result", string(attempt.Result), 1)
		}
	}
	for _, cause := range trace.Dials {
		if isCold && cause != calltrace.DialRace {
			cause = "cold_reader"
		}
		l.counter.AddCount("dial", string(cause), 1)
	}
}

func (l *readLog) recordMiss(read *history.Operation, trace *calltrace.Trace, reader string) {
	cause := reader + "/" + getMissCause(read, trace)
	l.counter.AddCount("read", "missed_"+reader, 1)
	l.counter.AddCount("miss", cause, 1)
	note := fmt.Sprintf("%s, key %d, lag %d: %v", cause, read.Key, read.Call.Sub(read.Scheduled).Milliseconds(), trace)
	if len(trace.Attempts) > 0 {
		machine := l.machines[removeScheme(trace.Attempts[0].URL)]
		l.counter.AddCount("first_machine", strconv.Itoa(machine), 1)
		note += fmt.Sprintf(", first machine %d", machine)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.notes) < maxNoteCount {
		l.notes = append(l.notes, note)
	}
}

// getMissCause returns the most specific result of any attempt, and the most severe restraint if there was one.
func getMissCause(read *history.Operation, trace *calltrace.Trace) string {
	if read.Call.Sub(read.Scheduled) > maxHarmlessLag || read.Return.Sub(read.Scheduled) > readTimeout+maxHarmlessLag {
		return "generator"
	}
	cause := "withheld"
	for _, result := range []calltrace.Result{
		calltrace.ResultAnswered, calltrace.ResultError, calltrace.ResultClusterOverload, calltrace.ResultRefused,
		calltrace.ResultSilent, calltrace.ResultUnconnected, calltrace.ResultConnectionFailure,
	} {
		if slices.ContainsFunc(trace.Attempts, func(attempt calltrace.Attempt) bool { return attempt.Result == result }) {
			cause = string(result)
			break
		}
	}
	if names := trace.Restraints.ListNames(); len(names) > 0 {
		cause += "+" + names[0]
	}
	return cause
}

func (l *readLog) takeNotes() (notes []string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	notes, l.notes = l.notes, nil
	return notes
}
