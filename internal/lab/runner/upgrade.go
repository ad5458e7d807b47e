package runner

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/faultplan"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/lab/upgrade"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// upgradeRandomStream keeps the operator's draws apart from those of the fault plan.
const upgradeRandomStream = 0x75706772

// runUpgradePhase replaces runAttackPhase in a scenario with an upgrade, and moves the end of the attack phase to its own.
func (r *runner) runUpgradePhase(ctx context.Context, attack faultplan.Event, attackStart time.Time) {
	recordEnd := r.recordFault(report.Fault{Kind: attackFaultKinds[attack.Mode], Nodes: attack.Nodes})
	r.applyNetworkState([]faultplan.Event{attack})
	endAttack := sync.OnceFunc(func() {
		timing.SleepUntil(ctx, attackStart.Add(r.Scenario.Duration))
		r.applyNetworkState(nil)
		recordEnd()
	})
	stepContext, cancel := context.WithTimeout(ctx, r.Scenario.Upgrade.Timeout)
	defer cancel()
	upgrade.Run(stepContext, upgrade.Config{
		Nodes: r.Topology.Nodes, Processes: r.processes, Blocked: attack.Nodes, EndAttack: endAttack,
		OldProgram: r.NodeCommand[0], NewProgram: r.NextProgram, Command: r.ProductCommand, Token: r.cluster.GetToken(),
		KillShare: r.Scenario.Upgrade.KillShare, Random: rand.New(rand.NewPCG(r.Scenario.Seed, upgradeRandomStream)),
		RecordRestart: func(nodes []wire.NodeID, isKilled bool) func() {
			if isKilled {
				return r.recordFault(report.Fault{Kind: report.FaultCrash, Nodes: nodes})
			}
			return r.recordFault(report.Fault{Kind: report.FaultRestart, Nodes: nodes})
		},
	}, func(gate report.Gate) {
		r.logger.Printf("%s %s: %s", gate.ID, gate.Status, gate.Measured)
		r.addGate(gate)
	})
	endAttack()
	attackEnd := time.Now()
	r.phaseEnd = attackEnd.Add(r.Scenario.Schedule.Recovery)
	r.record.AccessRecord(func(record *recording.Record) {
		record.Input.Attack, record.Input.Recovery = newInterval(attackStart, attackEnd), newInterval(attackEnd, r.phaseEnd)
	})
}
