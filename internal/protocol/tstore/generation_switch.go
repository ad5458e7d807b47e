package tstore

import (
	"cmp"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// versionGapShift gives 67 million versions to the writes that a shard has lost within the generation that it keeps.
const versionGapShift = 26

// generationSwitch continues a history that may lack acknowledged writes, once an administrator has accepted that loss by a
// waiver or by acknowledging a divergence. Like a reset, it reuses no epoch, version, feed position, write ID or import run.
//
//  1. The group seals a successor whose epoch skips past those of the lost history, which can then never replace it.
//  2. That successor first commits the other changes. The skipped epochs show to each member and process that they are due.
//
// The shard is closed from a waiver until then. Both steps use only commands of format 7. See journal/generation-switch.md.
type generationSwitch struct {
	*membership
	raft      *raftNode
	machine   *stateMachine
	recovery  *recovery
	leader    *leader
	proposals *proposalQueue
	genesis   *wire.Genesis

	// isRequested is set once this member has received the acknowledgement of a divergence as the leader.
	isRequested  bool
	proposedTerm uint64
	// isCatalogCurrent is set once a read of the system shard that started in this group has succeeded.
	isCatalogCurrent, isRefreshingCatalog bool
}

// needsSeal reports that step 1 is due in this group.
func (s *generationSwitch) needsSeal() bool { return s.isRequested || s.recovery.hasWaiver() }

// isPending reports that this group must commit step 2. Its last command reports a divergence in the last skipped epoch.
func (s *generationSwitch) isPending() bool {
	return s.descriptor.IsGenerationSwitch() && (!s.machine.hasState() || s.machine.state.Metadata.DivergedEpoch < s.address.Epoch-1)
}

func (s *generationSwitch) isClosed() bool { return s.recovery.hasWaiver() || s.isPending() }

// refusesCommand reports that command must wait for a switch. The acknowledgement of a divergence starts one, and
// passes once the switch has acknowledged its epoch.
func (s *generationSwitch) refusesCommand(command *wire.Command) bool {
	acknowledgement, isAcknowledgement := command.Body.(*wire.DivergenceAcknowledgement)
	switch {
	case s.isClosed():
		return true
	case !isAcknowledgement || s.machine.hasState() && acknowledgement.Epoch <= s.machine.state.Metadata.AcknowledgedEpoch:
		return false
	case s.raft.isLeader():
		// Until then, the state may lack a switch that has already acknowledged the epoch.
		s.isRequested = s.isRequested || s.machine.getApplied().Term == s.raft.term
		return true
	}
	// A member without a leader would queue the command, and may append it as the next leader.
	return !s.raft.hasLeader()
}

// checkHorizon returns the answer to a command with a client's ID that the lost history may have decided, and otherwise nil.
// The floor covers the recorded leads. If the system shard has switched too, that record may be lost, so any permitted lead
// counts. Only a current catalog can rule that out. See journal/write-id-horizon.md.
func (s *generationSwitch) checkHorizon(command *wire.Command) wire.Value {
	if !s.machine.hasState() {
		return nil
	}
	state := s.machine.state
	horizon := state.GetWriteIDHorizon()
	if !hasClientIDBetween(command, state.Metadata.WriteIDTime, horizon) {
		return nil
	}
	if !s.isCatalogCurrent {
		s.refreshCatalog()
		return &wire.Refusal{Reason: wire.RefusalUnavailable}
	}
	if horizon = min(horizon, s.directory.Catalog.GetWriteIDHorizon()); hasClientIDBetween(command, state.Metadata.WriteIDTime, horizon) {
		return &wire.Result{Status: wire.StatusIDExpired, Version: wire.Version(horizon)}
	}
	return nil
}

func (s *generationSwitch) refreshCatalog() {
	if !s.isRefreshingCatalog {
		s.isRefreshingCatalog = true
		s.hooks.RefreshCatalog(func(err error) { s.isRefreshingCatalog, s.isCatalogCurrent = false, err == nil })
	}
}

// hasClientIDBetween reports that command decides a client's ID whose time is at least start, and below end.
func hasClientIDBetween(command *wire.Command, start, end wire.Timestamp) bool {
	isBetween := func(id wire.WriteID) bool {
		return start <= id.GetTimestamp() && id.GetTimestamp() < end && !id.IsDerived()
	}
	switch body := command.Body.(type) {
	case *wire.Write:
		return isBetween(body.ID) || slices.ContainsFunc(command.Merged, func(merged wire.MergedWrite) bool { return isBetween(merged.Write.ID) })
	case *wire.Cancel:
		// The attempts of an import have no key, and their run is checked instead.
		return body.Key != "" && isBetween(body.ID)
	case *wire.ImportCommand:
		return isBetween(body.ID)
	}
	return false
}

func (s *generationSwitch) getSuccessorEpoch() wire.Epoch {
	if s.needsSeal() {
		return s.address.Epoch.GetSwitchEpoch(cmp.Or(s.getTime(), s.endpoint.GetRecordedTime()))
	}
	return s.address.Epoch + 1
}

// getTime returns the cluster time, or else one that a majority of the members' clocks have reached, or else zero.
func (s *generationSwitch) getTime() wire.Timestamp {
	if now, isMeasured := s.endpoint.GetClusterTime(); isMeasured {
		return now
	}
	if clocks := s.leader.listMemberClocks(); len(clocks) >= s.majority {
		return clocks[len(clocks)-s.majority]
	}
	return 0
}

// proposeIfDue proposes step 2 once in each term. This member must lead.
func (s *generationSwitch) proposeIfDue() {
	if !s.isPending() || s.proposedTerm == s.raft.term || s.machine.getApplied().Term != s.raft.term {
		return
	}
	// The new floor must also expire the lost write IDs of a fast clock. checkHorizon covers a loss of that record.
	isDataShard, now := s.address.Shard != wire.SystemShard, s.getTime()
	if now == 0 || isDataShard && s.getAge() < s.directory.Catalog.Restore.MaxWriteIDLead {
		return
	}
	s.proposedTerm = s.raft.term
	var bodies []wire.CommandBody
	if isDataShard {
		for _, open := range s.machine.state.GetRequestedView(&wire.ViewRequest{ListsImports: true}).Imports {
			bodies = append(bodies, &wire.ImportCommand{Action: wire.ImportAbort, ID: open.Run.ID})
		}
		bodies = append(bodies,
			&wire.CatalogFloor{CatalogVersion: s.directory.Catalog.GetLastRevocationVersion()},
			&wire.RestoreStart{Version: s.getFirstVersion(now.ToTime()), WriteIDTime: now})
	}
	// The report raises the feed's generation, and the version of the catalog.
	lastSkippedEpoch := s.address.Epoch - 1
	for _, body := range append(bodies, &wire.DivergenceAcknowledgement{Epoch: lastSkippedEpoch}, &wire.DivergenceReport{Epoch: lastSkippedEpoch}) {
		s.proposals.queueProposal(&wire.Command{Body: body}, nil)
	}
}

// getFirstVersion returns a version above those of the lost history, whose generation is at most the clock's or the catalog's.
// A restore in progress needs its own generation. The seconds order two switches of one minute.
func (s *generationSwitch) getFirstVersion(now time.Time) wire.Version {
	version := s.machine.state.Metadata.Version
	if !s.machine.state.IsRestoring() {
		generation := max(wire.Generation(wire.GetClockGeneration(now)), s.directory.Catalog.Restore.MaxGeneration)
		version = max(version, s.genesis.GetGenerationStart(generation))
	}
	return version + wire.Version(now.Second()+1)<<versionGapShift
}
