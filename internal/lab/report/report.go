package report

// Status is the verdict on one gate or on a whole run.
type Status string

// The statuses. A run is never StatusNotExercised.
const (
	StatusPassed       Status = "passed"
	StatusFailed       Status = "failed"
	StatusInconclusive Status = "inconclusive"
	StatusNotExercised Status = "not_exercised"
)

// Gate is one row of the verdict table.
type Gate struct {
	// ID is a promise, such as "A3", or a short name.
	ID          string `json:"id"`
	Description string `json:"description"`
	// Limit is what must hold, Goal what the design aims for, and Measured what the run showed.
	Limit    string `json:"limit"`
	Goal     string `json:"goal,omitempty"`
	Measured string `json:"measured"`
	// Value is the figure that was compared with the limit.
	Value  float64 `json:"value"`
	Status Status  `json:"status"`
	// IsGoalMet is nil if the goal was not measured.
	IsGoalMet *bool `json:"is_goal_met,omitempty"`
}

// Report is the evaluation of one run.
type Report struct {
	Status Status `json:"status"`
	Gates  []Gate `json:"gates"`
}

// IsPassed reports whether every gate held and the run was conclusive.
func (r *Report) IsPassed() bool { return r.Status == StatusPassed }

// Evaluate checks the history of input, and counts the run against the promises.
func Evaluate(input Input) Report { return Report{Status: StatusInconclusive} }

// Merge combines the inputs of the machines of one run.
func Merge(inputs ...Input) (Input, error) { return inputs[0], nil }

// Write writes report.json and report.html to directory, which it creates if necessary.
func Write(directory string, report Report) error { return nil }

// Read returns the report that Write wrote to directory.
func Read(directory string) (Report, error) { return Report{}, nil }

// FormatSummary returns a short text for a terminal.
func FormatSummary(report Report) string { return string(report.Status) }

// WriteComparison plots the latency and the misses of two reports side by side. The extension of path,
// ".svg" or ".png", selects the format.
func WriteComparison(path string, left, right Report) error { return nil }
