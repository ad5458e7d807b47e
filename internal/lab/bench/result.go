package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
)

// Result is the outcome of a run. Check covers all phases, and the other figures only the measurement.
type Result struct {
	System  string  `json:"system"`
	Options Options `json:"options"`
	Probes  []Probe `json:"probes,omitempty"`
	// Rate is the offered rate, and Throughput counts definite answers, both in operations a second.
	Rate        float64 `json:"rate"`
	Throughput  float64 `json:"throughput"`
	IsSaturated bool    `json:"is_saturated"`
	// UnsentCount counts the arrivals that were still waiting at the end. The latencies omit them.
	UnsentCount int `json:"unsent_count"`
	// RequestCount includes hedges and retries.
	RequestCount uint64       `json:"request_count"`
	Reads        ClassSummary `json:"reads"`
	Writes       ClassSummary `json:"writes"`
	LastError    string       `json:"last_error,omitempty"`
	PausedPID    int          `json:"paused_pid,omitempty"`

	// OperationsPerCPUSecond is zero if the servers used no measurable CPU time.
	OperationsPerCPUSecond float64 `json:"operations_per_cpu_second"`
	// ServerTotal is the sum of Servers.
	ServerTotal ProcessUsage   `json:"server_total"`
	Servers     []ProcessUsage `json:"servers"`
	Generator   ProcessUsage   `json:"generator"`

	Check              history.Result `json:"check"`
	UncheckedHeadCount int            `json:"unchecked_head_count"`
}

// ClassSummary describes the reads or the writes that were sent.
type ClassSummary struct {
	Count         int `json:"count"`
	ErrorCount    int `json:"error_count"`
	ConflictCount int `json:"conflict_count"`
	NotFoundCount int `json:"not_found_count"`
	// Latency starts at the scheduled time, and ServiceTime at the call. An operation without a definite
	// answer counts with at least the timeout, so that fast errors do not improve a percentile.
	Latency     Percentiles `json:"latency"`
	ServiceTime Percentiles `json:"service_time"`
}

// Percentiles are exact, by nearest rank, in milliseconds.
type Percentiles struct {
	P50  float64 `json:"p50_ms"`
	P99  float64 `json:"p99_ms"`
	P999 float64 `json:"p999_ms"`
	Max  float64 `json:"max_ms"`
}

func computePercentiles(durations []time.Duration) Percentiles {
	if len(durations) == 0 {
		return Percentiles{}
	}
	slices.Sort(durations)
	getMilliseconds := func(perMille int) float64 {
		return float64(durations[(len(durations)*perMille-1)/1000]) / float64(time.Millisecond)
	}
	return Percentiles{P50: getMilliseconds(500), P99: getMilliseconds(990), P999: getMilliseconds(999), Max: getMilliseconds(1000)}
}

func summarizeClass(operations []history.Operation, isWrite bool, timeout time.Duration) (summary ClassSummary) {
	var latencies, serviceTimes []time.Duration
	for index := range operations {
		operation := &operations[index]
		if operation.IsWrite() != isWrite {
			continue
		}
		serviceTime := operation.Return.Sub(operation.Call)
		switch {
		case !operation.IsSuccessful():
			summary.ErrorCount++
			serviceTime = max(serviceTime, timeout)
		case operation.Outcome == history.OutcomeConflict:
			summary.ConflictCount++
		case operation.Outcome == history.OutcomeNotFound:
			summary.NotFoundCount++
		}
		latencies, serviceTimes = append(latencies, operation.Call.Sub(operation.Scheduled)+serviceTime), append(serviceTimes, serviceTime)
	}
	summary.Count, summary.Latency, summary.ServiceTime = len(latencies), computePercentiles(latencies), computePercentiles(serviceTimes)
	return summary
}

// summarizeStep needs Options, Rate and Servers.
func (r *Result) summarizeStep(measured step) {
	r.Throughput, r.UnsentCount = measured.getThroughput(), measured.unsentCount
	// The arrivals of a short step deviate from the nominal rate.
	arrivalRate := float64(len(measured.operations)+measured.unsentCount) / r.Options.Duration.Seconds()
	r.IsSaturated = Probe{Rate: arrivalRate, Throughput: r.Throughput}.isSaturated()
	r.Reads = summarizeClass(measured.operations, false, r.Options.Timeout)
	r.Writes = summarizeClass(measured.operations, true, r.Options.Timeout)
	for _, server := range r.Servers {
		r.ServerTotal.CPUSeconds += server.CPUSeconds
		r.ServerTotal.SystemSeconds += server.SystemSeconds
		r.ServerTotal.CoreShare += server.CoreShare
		r.ServerTotal.ResidentMiB += server.ResidentMiB
	}
	if r.ServerTotal.CPUSeconds > 0 {
		r.OperationsPerCPUSecond = float64(measured.countAnswered()) / r.ServerTotal.CPUSeconds
	}
}

// FormatText returns the result for a terminal.
func (r *Result) FormatText() string {
	var text strings.Builder
	addLine := func(label, format string, arguments ...any) {
		fmt.Fprintf(&text, "%-12s%s\n", label, fmt.Sprintf(format, arguments...))
	}
	addLine("system", "%s, %d servers, %d keys of %d bytes", r.System, len(r.Servers), r.Options.KeyCount, r.Options.ValueSize)
	if !r.Options.IsIdle {
		addLine("workload", "%v, Zipf %g, concurrency %d, %v", r.Options.Mix, r.Options.ZipfExponent, r.Options.Concurrency, r.Options.Duration)
		addLine("throughput", "%.0f/s of %.0f/s offered, saturated: %t, %d unsent, %d requests",
			r.Throughput, r.Rate, r.IsSaturated, r.UnsentCount, r.RequestCount)
		addLine("efficiency", "%.0f operations per server CPU-second", r.OperationsPerCPUSecond)
	}
	addClass := func(label string, class ClassSummary) {
		if class.Count > 0 {
			addLine(label, "%d sent, %d errors, %d conflicts, %d not found", class.Count, class.ErrorCount, class.ConflictCount, class.NotFoundCount)
			addLine("  latency", "%v", class.Latency)
			addLine("  service", "%v", class.ServiceTime)
		}
	}
	addClass("reads", r.Reads)
	addClass("writes", r.Writes)
	if r.LastError != "" {
		addLine("last error", "%s", r.LastError)
	}
	if r.PausedPID != 0 {
		addLine("pause", "PID %d for %v", r.PausedPID, r.Options.LeaderPause)
	}
	var largest ProcessUsage
	for _, server := range r.Servers {
		largest.CoreShare, largest.ResidentMiB = max(largest.CoreShare, server.CoreShare), max(largest.ResidentMiB, server.ResidentMiB)
	}
	addLine("server CPU", "%.2f s (%.2f s system), %.2f%% of a core in total, at most %.2f%% for one",
		r.ServerTotal.CPUSeconds, r.ServerTotal.SystemSeconds, 100*r.ServerTotal.CoreShare, 100*largest.CoreShare)
	addLine("resident", "%.0f MiB in total, at most %.0f MiB for one", r.ServerTotal.ResidentMiB, largest.ResidentMiB)
	addLine("generator", "%.0f%% of a core", 100*r.Generator.CoreShare)
	if err := r.Check.GetError(); err != nil {
		addLine("check", "FAILED: %v", err)
	} else {
		addLine("check", "%d operations are linearizable, %d heads unchecked", r.Check.OperationCount, r.UncheckedHeadCount)
	}
	return text.String()
}

func (p Percentiles) String() string {
	return fmt.Sprintf("p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms, longest %.2f ms", p.P50, p.P99, p.P999, p.Max)
}
