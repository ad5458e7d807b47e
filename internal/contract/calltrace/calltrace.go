// Package calltrace lets the harness see the attempts and connections of one call of the Go client.
package calltrace

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
)

// Result is the state of an attempt at the end of its call.
type Result string

// The results. ResultUnconnected and ResultSilent are pending, before and after the request was sent.
const (
	ResultUnconnected       Result = "unconnected"
	ResultSilent            Result = "silent"
	ResultAnswered          Result = "answered"
	ResultDeclined          Result = "declined"
	ResultRefused           Result = "refused"
	ResultClusterOverload   Result = "cluster_overload"
	ResultConnectionFailure Result = "connection_failure"
	ResultError             Result = "error"
)

// DialCause is the reason for a new connection.
type DialCause string

// The causes. All but DialRace say why the client had no idle connection to the node.
const (
	DialNewNode      DialCause = "new_node"
	DialAllBusy      DialCause = "all_busy"
	DialAfterFailure DialCause = "after_failure"
	DialAfterExpiry  DialCause = "after_expiry"
	DialRace         DialCause = "race"
)

// Attempt is one HTTP request. Its times are offsets from the start of the call, and EndedAt is zero while it is pending.
type Attempt struct {
	URL                string
	Kind               hedging.AttemptKind
	Result             Result
	StartedAt, EndedAt time.Duration
}

// Trace describes one call. It is complete when the call returns.
type Trace struct {
	Attempts   []Attempt
	Dials      []DialCause
	Restraints hedging.Restraints
}

type contextKey struct{}

// WithTrace returns a context that makes one call fill trace.
func WithTrace(ctx context.Context, trace *Trace) context.Context {
	return context.WithValue(ctx, contextKey{}, trace)
}

// GetTrace returns the argument of WithTrace, or nil.
func GetTrace(ctx context.Context) *Trace {
	trace, _ := ctx.Value(contextKey{}).(*Trace)
	return trace
}

// String lists the attempts with their times in milliseconds, and then the dials and the restraints.
func (t *Trace) String() string {
	var text strings.Builder
	for _, attempt := range t.Attempts {
		fmt.Fprintf(&text, "%d %s %s", attempt.StartedAt.Milliseconds(), attempt.Kind.GetName(), attempt.Result)
		if attempt.EndedAt > 0 {
			fmt.Fprintf(&text, " at %d", attempt.EndedAt.Milliseconds())
		}
		text.WriteString(", ")
	}
	return fmt.Sprintf("%sdials %v, restraints %v", &text, t.Dials, t.Restraints.ListNames())
}
