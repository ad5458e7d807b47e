package tstore

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const diagnosisTimeout = 600 * time.Millisecond

func (s *Store) handleDiagnosis(caller rpc.Caller, request *wire.DiagnosisRequest) {
	if request.Applied.Position.Index != 0 {
		caller.Reply(&wire.Diagnosis{Applied: s.compareCheckpoint(request.Group, request.Applied)})
		return
	}
	g := s.findGroup(request.Group)
	if g == nil || g.isRetired {
		caller.Reply(getRedirect(s.directory, request.Group.Shard))
		return
	}
	recovery := &g.recovery
	if _, err := s.directory.Catalog.Authorize(request.TokenHash, wire.RoleAdmin); err == nil {
		recovery.waiveNodes(request.WaivedNodes)
	}
	diagnosis := &wire.Diagnosis{
		AwaitedNodes: recovery.awaitedNodes, SilentNodes: excludeNodes(recovery.awaitedNodes, recovery.blankNodes...),
		DivergedEpoch: s.divergences.pendingEpochs[g.address.Shard], HasState: g.machine.hasState(), Newest: g.log.last.GetNewer(g.machine.getApplied()),
		HasLease: g.address.Shard == wire.SystemShard || s.Hooks.IsLeaseHeld(),
	}
	if g.commandError != nil {
		diagnosis.CommandError = g.commandError.Error()
	}
	caller.Reply(diagnosis)
}

// DiagnoseShard sends a wire.DiagnosisRequest to every member of shard, and merges the replies that arrive
// within diagnosisTimeout.
func (s *Store) DiagnoseShard(shard wire.ShardID, waivedNodes []wire.NodeID, tokenHash wire.Digest, done func(wire.Diagnosis)) {
	var merged wire.Diagnosis
	request := &wire.DiagnosisRequest{Group: s.directory.GetDescriptor(shard).Group, WaivedNodes: waivedNodes, TokenHash: tokenHash}
	missingNodes := s.directory.GetMembers(shard)
	race := &rpc.Race{Class: wire.ClassMaintenance, Delay: groupclient.SlowCallDelay, Deadline: s.endpoint.Clock.Now() + diagnosisTimeout}
	race.OnTimeout = func() {
		slices.Sort(merged.AwaitedNodes)
		done(merged)
	}
	race.RunRound = func(int) {
		for _, node := range missingNodes {
			race.Call(node, request, func(body wire.Value) {
				if reply, isReply := body.(*wire.Diagnosis); isReply {
					merged.AwaitedNodes = append(merged.AwaitedNodes, excludeNodes(reply.AwaitedNodes, merged.AwaitedNodes...)...)
					merged.SilentNodes = append(merged.SilentNodes, excludeNodes(reply.SilentNodes, merged.SilentNodes...)...)
					if merged.Newest.IsBefore(reply.Newest) {
						merged.Newest, merged.NewestNodes = reply.Newest, nil
					}
					if merged.Newest == reply.Newest {
						merged.NewestNodes = append(excludeNodes(merged.NewestNodes, node), node)
					}
					merged.DivergedEpoch = max(merged.DivergedEpoch, reply.DivergedEpoch)
					merged.HasState, merged.HasLease = merged.HasState || reply.HasState, merged.HasLease || reply.HasLease
					merged.CommandError = cmp.Or(merged.CommandError, reply.CommandError)
				}
				if missingNodes = excludeNodes(missingNodes, node); len(missingNodes) == 0 {
					race.Finish()
					race.OnTimeout()
				}
			})
		}
	}
	s.endpoint.StartRace(race)
}
