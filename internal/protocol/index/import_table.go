package index

import (
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// ImportRunTimeout is the time without a command after which a run expires.
	ImportRunTimeout = 72 * time.Hour
	// TransientImportRunTimeout replaces it for a transient run, so that a program that keeps crashing regains its quota.
	TransientImportRunTimeout = time.Hour
	// MaxOpenImportCount limits a shard's open runs. A token starts one only while it has fewer than remain free.
	MaxOpenImportCount = 512
	// maxFinishedImportCount limits the runs with a job in wire.ImportTable.FinishedRuns, and separately those without.
	maxFinishedImportCount = 128
	// maxFloorStep is the most that one change of the write ID floor ages a run. A larger one makes up for a lag.
	maxFloorStep = 5 * time.Minute
)

// ImportTable has a shard's import runs, and the tombstones that they need because a flush drops those of recent.
//
// Its invariants are:
//   - The start version of a run never changes.
//   - A run stores keys only while it is in OpenRuns, and the table has every deletion since its start.
//   - The MinFence of a run never falls, so a delayed command neither revives a stopped process nor stops a later one.
//   - A run leaves OpenRuns only by a command that names it, by expiry or by a reset. No other run displaces it.
//
// Each "now" is the shard's write ID floor, which is its only replicated clock.
type ImportTable struct {
	// The slices of header are shared with clones and snapshots, so they are replaced and never modified.
	header           wire.ImportTable
	tombstones       *btree.Map[string, *wire.Record]
	tombstoneSize    int
	tombstoneHashSum uint64
}

// newImportTable retains header, which may be nil.
func newImportTable(header *wire.ImportTable) ImportTable {
	table := ImportTable{tombstones: new(btree.Map[string, *wire.Record])}
	if header != nil {
		table.header = *header
	}
	return table
}

// Clone returns an independent copy in constant time.
func (t *ImportTable) Clone() ImportTable {
	clone := *t
	clone.tombstones = t.tombstones.Copy()
	return clone
}

// GetHeader returns nil for an empty table.
func (t *ImportTable) GetHeader() *wire.ImportTable {
	if t.isEmpty() {
		return nil
	}
	return new(t.header)
}

func (t *ImportTable) isEmpty() bool { return !t.isRetaining() && len(t.header.FinishedRuns) == 0 }

// MayOverwrite reports whether a run may exist, now or later, that overwrites a record with version.
func (t *ImportTable) MayOverwrite(version wire.Version) bool {
	return t.isRetaining() && version <= t.header.MaxStartVersion
}

func findRunIndex(runs []wire.ImportRun, id wire.WriteID) int {
	return slices.IndexFunc(runs, func(run wire.ImportRun) bool { return run.ID == id })
}

// FindRun returns the run id, and StatusApplied if it may store keys. Any other status says why not.
func (t *ImportTable) FindRun(id wire.WriteID) (wire.ImportRun, wire.Status) {
	if index := findRunIndex(t.header.OpenRuns, id); index >= 0 {
		run := t.header.OpenRuns[index]
		status := t.checkStartVersion(run.StartVersion)
		if status == wire.StatusApplied && run.IsSuspended {
			status = wire.StatusImportSuspended
		}
		return run, status
	}
	index := findRunIndex(t.header.FinishedRuns, id)
	if index < 0 || strings.HasSuffix(t.header.FinishedRuns[index].Job, wire.AbortedJobSuffix) {
		return wire.ImportRun{}, wire.StatusImportUnknown
	}
	run := t.header.FinishedRuns[index]
	if run.StartVersion < t.header.RevertedVersion {
		return run, wire.StatusImportReverted
	}
	return run, wire.StatusImportEnded
}

// FindRunAtFence is FindRun for the process with fence.
func (t *ImportTable) FindRunAtFence(id wire.WriteID, fence wire.ImportFence) (wire.ImportRun, wire.Status) {
	run, status := t.FindRun(id)
	if status == wire.StatusApplied && fence < run.MinFence {
		status = wire.StatusImportSuspended
	}
	return run, status
}

func (t *ImportTable) checkStartVersion(version wire.Version) wire.Status {
	switch {
	case version < t.header.RevertedVersion:
		return wire.StatusImportReverted
	case version < t.header.MinStartVersion:
		return wire.StatusImportOutdated
	default:
		return wire.StatusApplied
	}
}

// ListOpenRuns returns each open run with the status of FindRun.
func (t *ImportTable) ListOpenRuns() (views []wire.ImportView) {
	for _, run := range t.header.OpenRuns {
		_, status := t.FindRun(run.ID)
		views = append(views, wire.ImportView{Run: run, Status: status})
	}
	return views
}

// ListFinishedJobs returns each finished or aborted run with the status of FindRun.
func (t *ImportTable) ListFinishedJobs() (views []wire.ImportView) {
	for _, run := range t.header.FinishedRuns {
		_, status := t.FindRun(run.ID)
		views = append(views, wire.ImportView{Run: run, Status: status, IsFinished: true})
	}
	return views
}

// ExtendJob makes job that of the open run id, if it starts with the current one. It returns false if neither starts with
// the other, so two processes never record different inputs for one run, and a delayed command has no effect.
func (t *ImportTable) ExtendJob(id wire.WriteID, job string, scope wire.PrefixList) bool {
	isCompatible := true
	t.updateOpenRun(id, func(run *wire.ImportRun) {
		if strings.HasPrefix(job, run.Job) {
			run.Job = job
		}
		if isCompatible = strings.HasPrefix(run.Job, job); isCompatible {
			run.Scope = wire.MergeImportScopes(run.Scope, scope)
		}
	})
	return isCompatible
}

// RecordOverlap follows a swap of the open run id, and sets wire.ImportRun.OverlappingRun.
func (t *ImportTable) RecordOverlap(id wire.WriteID) {
	runs := t.header.OpenRuns
	index := findRunIndex(runs, id)
	if index < 0 || runs[index].IsTransient {
		return
	}
	for _, later := range runs[index+1:] {
		if later.Job == "" || later.OverlappingRun == id || later.OverlappingRun == later.ID ||
			later.Token != runs[index].Token && !later.Scope.SharesKey(runs[index].Scope) {
			continue
		}
		overlappingID := id
		if _, status := t.FindRun(later.OverlappingRun); later.OverlappingRun != (wire.WriteID{}) && status != wire.StatusImportEnded {
			overlappingID = later.ID
		}
		t.updateOpenRun(later.ID, func(run *wire.ImportRun) { run.OverlappingRun = overlappingID })
	}
}

// AddRun opens run, whose ID must be new. counter is the shard's version counter.
func (t *ImportTable) AddRun(run wire.ImportRun, counter wire.Version, now wire.Timestamp) wire.Status {
	ownCount := 0
	for _, other := range t.header.OpenRuns {
		if other.Token == run.Token {
			ownCount++
		}
	}
	if freeCount := MaxOpenImportCount - len(t.header.OpenRuns); ownCount >= freeCount {
		return wire.StatusImportLimit
	}
	t.RetainTombstones(counter, now, now)
	status := t.checkStartVersion(run.StartVersion)
	if run.RenewedAt = now; status == wire.StatusApplied {
		t.header.OpenRuns = append(slices.Clip(t.header.OpenRuns), run)
	}
	return status
}

// updateOpenRun does nothing unless the run id is open.
func (t *ImportTable) updateOpenRun(id wire.WriteID, update func(*wire.ImportRun)) {
	if index := findRunIndex(t.header.OpenRuns, id); index >= 0 {
		t.header.OpenRuns = slices.Clone(t.header.OpenRuns)
		update(&t.header.OpenRuns[index])
	}
}

// RenewRun postpones the expiry of the run id, and adds counts to it.
func (t *ImportTable) RenewRun(id wire.WriteID, counts wire.ImportCounts, now wire.Timestamp) {
	t.updateOpenRun(id, func(run *wire.ImportRun) { run.Counts, run.RenewedAt = run.Counts.Add(counts), now })
}

// ResumeRun ends the suspension of the run id.
func (t *ImportTable) ResumeRun(id wire.WriteID) {
	t.updateOpenRun(id, func(run *wire.ImportRun) { run.IsSuspended = false })
}

// RaiseMinFence makes the run id refuse the swaps with a fence below minFence.
func (t *ImportTable) RaiseMinFence(id wire.WriteID, minFence wire.ImportFence) {
	t.updateOpenRun(id, func(run *wire.ImportRun) { run.MinFence = max(run.MinFence, minFence) })
}

// RemoveRun ends the run id if it is open. Its tombstones remain until id expires, for a retry that takes its start.
func (t *ImportTable) RemoveRun(id wire.WriteID) (run wire.ImportRun, wasOpen bool) {
	index := findRunIndex(t.header.OpenRuns, id)
	if index < 0 {
		return run, false
	}
	run = t.header.OpenRuns[index]
	t.header.OpenRuns = slices.Concat(t.header.OpenRuns[:index], t.header.OpenRuns[index+1:])
	t.header.RetainedUntil = max(t.header.RetainedUntil, id.GetTimestamp())
	return run, true
}

// AddFinishedRun takes a result of RemoveRun. The run that it displaces is StatusImportUnknown, and has a job only if run has one.
// Once any has a Job, it is the oldest run of the token with the most, so that no token makes the shard forget the few jobs of another.
func (t *ImportTable) AddFinishedRun(run wire.ImportRun) {
	runs := append(slices.Clone(t.header.FinishedRuns), run)
	candidates := slices.DeleteFunc(slices.Clone(runs), func(other wire.ImportRun) bool { return (other.Job == "") != (run.Job == "") })
	if len(candidates) > maxFinishedImportCount {
		displaced, runCounts := candidates[0], map[wire.TokenTag]int{}
		hasJobs := slices.ContainsFunc(runs, func(other wire.ImportRun) bool { return other.Job != "" })
		for _, candidate := range candidates {
			runCounts[candidate.Token]++
		}
		for _, candidate := range candidates {
			if hasJobs && runCounts[candidate.Token] > runCounts[displaced.Token] {
				displaced = candidate
			}
		}
		displacedIndex := slices.Index(runs, displaced)
		runs = slices.Delete(runs, displacedIndex, displacedIndex+1)
	}
	t.header.FinishedRuns = runs
}

// RecordChanges adds changes, which token has made in the open run id, to the LaterChanges of the runs that have ended or that started
// before it. RecordOverlap covers the others.
func (t *ImportTable) RecordChanges(id wire.WriteID, token wire.TokenTag, changes wire.ImportChanges) {
	index := findRunIndex(t.header.OpenRuns, id)
	if index < 0 {
		return
	}
	source := new(t.header.OpenRuns[index])
	if token != source.Token {
		source.Scope = "" // Only a token that sends a job adds its prefixes.
	}
	addChanges := func(shared []wire.ImportRun, count int) []wire.ImportRun {
		var updated []wire.ImportRun
		for position, run := range shared[:count] {
			if run.Job == "" || run.LaterChanges&changes == changes || !run.MayShareKey(source) {
				continue
			}
			if updated == nil {
				updated = slices.Clone(shared)
			}
			updated[position].LaterChanges |= changes
		}
		if updated == nil {
			return shared
		}
		return updated
	}
	t.header.OpenRuns, t.header.FinishedRuns = addChanges(t.header.OpenRuns, index), addChanges(t.header.FinishedRuns, len(t.header.FinishedRuns))
}

// AddRestoreRun replaces the run wire.RestoreRunID. It must follow AdvanceTime.
func (t *ImportTable) AddRestoreRun(now wire.Timestamp) {
	t.header.FinishedRuns = slices.DeleteFunc(slices.Clone(t.header.FinishedRuns), func(run wire.ImportRun) bool { return run.ID == wire.RestoreRunID })
	t.AddFinishedRun(wire.ImportRun{ID: wire.RestoreRunID, RenewedAt: now, Job: "restore", Scope: wire.NewPrefixList([]string{""})})
	t.header.UpdatedAt = now
}

// SuspendRuns stops each open run until ResumeRun, so that no process continues across a restore unasked.
func (t *ImportTable) SuspendRuns() {
	t.header.OpenRuns = slices.Clone(t.header.OpenRuns)
	for index := range t.header.OpenRuns {
		t.header.OpenRuns[index].IsSuspended = true
	}
}

// RecordRestore follows a swap of a restore. One that changes or loses a key refuses every earlier run permanently.
func (t *ImportTable) RecordRestore(counter wire.Version, changesKeys bool) {
	if t.isEmpty() {
		return
	}
	if t.header.RestoredVersion = counter; changesKeys {
		t.header.RevertedVersion = counter
	}
}

func isRunExpired(run wire.ImportRun, now wire.Timestamp) bool {
	if run.IsTransient {
		return run.RenewedAt.Add(TransientImportRunTimeout) < now
	}
	return run.RenewedAt.Add(ImportRunTimeout) < now
}

// AdvanceTime drops what has expired at now, and returns the open runs among it.
func (t *ImportTable) AdvanceTime(now wire.Timestamp) (expiredRuns []wire.ImportRun) {
	if t.isEmpty() {
		return nil
	}
	header := &t.header
	lag := max(0, now-header.UpdatedAt.Add(maxFloorStep))
	ageRuns := func(runs []wire.ImportRun) (remaining, expired []wire.ImportRun) {
		for _, run := range runs {
			if run.RenewedAt += lag; isRunExpired(run, now) {
				expired = append(expired, run)
			} else {
				remaining = append(remaining, run)
			}
		}
		return remaining, expired
	}
	header.OpenRuns, expiredRuns = ageRuns(header.OpenRuns)
	header.FinishedRuns, _ = ageRuns(header.FinishedRuns)
	header.UpdatedAt, header.RetainedUntil = now, min(header.RetainedUntil+lag, max(header.RetainedUntil, now.Add(ImportRunTimeout)))
	if len(header.OpenRuns) == 0 && header.RetainedUntil < now {
		*t = newImportTable(&wire.ImportTable{FinishedRuns: header.FinishedRuns, RevertedVersion: header.RevertedVersion, UpdatedAt: now})
	}
	// A snapshot omits an empty table, so none may have a field that matters later.
	if t.isEmpty() {
		t.header = wire.ImportTable{}
	}
	return expiredRuns
}
