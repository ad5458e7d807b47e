package upgrade

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	oldFormat, newFormat = wire.FormatVersion, wire.FormatVersion + 1
	// holdDuration keeps the load on a state that no restart would prolong.
	holdDuration = 10 * time.Second
)

// summary is what "shiftkv upgrade status" must report after a step.
type summary struct {
	state adminapi.UpgradeState
	// format is the active one, and zero unless every shard has it too.
	format wire.Format
	// Each node is in one of these counts.
	oldCount, newCount, unreachableCount, mismatchCount int
}

func (s summary) String() string {
	return fmt.Sprintf("%s, format %d, nodes: %d old, %d new, %d unreachable, %d too old", s.state, s.format, s.oldCount, s.newCount, s.unreachableCount, s.mismatchCount)
}

func summarizeStatus(status adminapi.UpgradeStatus) summary {
	result := summary{state: status.State, format: status.ActiveFormat}
	if slices.ContainsFunc(status.Shards, func(shard adminapi.UpgradeShard) bool { return shard.Format != status.ActiveFormat }) {
		result.format = 0
	}
	for _, node := range status.Nodes {
		switch {
		case node.HasFormatMismatch:
			result.mismatchCount++
		case !node.IsReachable:
			result.unreachableCount++
		case node.ProgramFormat == newFormat:
			result.newCount++
		default:
			result.oldCount++
		}
	}
	return result
}

type step struct {
	id, description string
	perform         func(context.Context) error
	expected        summary
}

// Run performs the steps until one fails, and passes addGate a gate for each step, also for those that it has not reached.
// The nodes must run config.OldProgram, which must have the format of this program.
func Run(ctx context.Context, config Config, addGate func(report.Gate)) {
	o, startedAt, hasFailed := &operator{Config: config}, time.Now(), false
	for _, node := range o.Nodes {
		o.serving = append(o.serving, node.ID)
	}
	o.serving = subtractNodes(o.serving, o.Blocked)
	for _, next := range o.listSteps() {
		gate := report.Gate{
			ID: "upgrade-" + next.id, Description: next.description, Limit: next.expected.String(), Status: report.StatusFailed, Measured: "an earlier step has failed",
		}
		if !hasFailed {
			stepStart := time.Since(startedAt)
			o.counts = stepCounts{}
			err := o.performStep(ctx, next)
			outcome := next.expected.String()
			if hasFailed = err != nil; hasFailed {
				outcome = err.Error()
			} else {
				gate.Status = report.StatusPassed
			}
			gate.Value = (time.Since(startedAt) - stepStart).Seconds()
			gate.Measured = fmt.Sprintf("%.0f to %.0f s: %s%s", stepStart.Seconds(), time.Since(startedAt).Seconds(), outcome, o.counts.describe())
		}
		addGate(gate)
	}
}

func (c stepCounts) describe() (text string) {
	if c.batchCount > 0 {
		text = fmt.Sprintf("; %d restarts in %d batches", c.restartCount, c.batchCount)
	}
	if c.killedNodeCount > 0 {
		text += fmt.Sprintf("; killed %d commands, %d of their nodes and %d batches", c.killedCommandCount, c.killedNodeCount, c.killedBatchCount)
	}
	return text
}

func (o *operator) performStep(ctx context.Context, next step) error {
	if err := next.perform(ctx); err != nil {
		return err
	}
	return pollUntil(ctx, func() error {
		status, err := o.getStatus(ctx)
		if actual := summarizeStatus(status); err == nil && actual != next.expected {
			return fmt.Errorf("the status is %v", actual)
		}
		return err
	})
}

func (o *operator) listSteps() []step {
	reachable, blockedCount := slices.Clone(o.serving), len(o.Blocked)
	o.Random.Shuffle(len(reachable), func(first, second int) { reachable[first], reachable[second] = reachable[second], reachable[first] })
	half := reachable[:len(o.Nodes)/2]
	newInstaller := func(program string, nodes []wire.NodeID) func(context.Context) error {
		return func(ctx context.Context) error { return o.installProgram(ctx, program, nodes) }
	}
	mixed := summary{adminapi.UpgradeMixed, oldFormat, len(reachable) - len(half), len(half), blockedCount, 0}
	return []step{
		{"half", "Half of the nodes get the new program", newInstaller(o.NewProgram, half), mixed},
		{"refusal", "A finalization is refused then", o.requireRefusal, mixed},
		{"rollback", "They go back", newInstaller(o.OldProgram, half), summary{adminapi.UpgradeComplete, oldFormat, len(reachable), 0, blockedCount, 0}},
		{"all", "All reachable nodes get it", newInstaller(o.NewProgram, reachable), summary{adminapi.UpgradeReady, oldFormat, 0, len(reachable), blockedCount, 0}},
		{"finalize", "The finalization does not wait for blocked nodes", o.finalize, summary{adminapi.UpgradeComplete, newFormat, 0, len(reachable), blockedCount, 0}},
		{"return", "The old nodes return, and refuse reads", o.releaseBlockedNodes, summary{adminapi.UpgradeComplete, newFormat, 0, len(reachable), 0, blockedCount}},
		{"rest", "They get the new program, and serve", newInstaller(o.NewProgram, o.Blocked), summary{adminapi.UpgradeComplete, newFormat, 0, len(o.Nodes), 0, 0}},
	}
}

func (o *operator) requireRefusal(ctx context.Context) error {
	if _, err := o.runCommand(ctx, o.drawServingNode(), "upgrade", "finalize"); err == nil || !strings.Contains(err.Error(), "do not run format") {
		return errors.Join(errors.New("the finalization was not refused for the old programs"), err)
	}
	return nil
}

func (o *operator) finalize(ctx context.Context) error {
	_, err := o.runAction(ctx, "upgrade", "finalize", "--wait")
	timing.SleepUntil(ctx, time.Now().Add(holdDuration))
	return err
}

func (o *operator) releaseBlockedNodes(ctx context.Context) error {
	o.EndAttack()
	for _, id := range o.Blocked {
		if err := pollUntil(ctx, func() error {
			return o.requireResponse(id, "/v1/kv/absent", http.StatusServiceUnavailable, publicapi.ErrFormatMismatch.Type)
		}); err != nil {
			return err
		}
	}
	timing.SleepUntil(ctx, time.Now().Add(holdDuration))
	return nil
}
