package index

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const modelKeyCount = 24

func getKeyName(index int) string { return fmt.Sprintf("key-%03d", index) }

// modelRun drives a State and a map with the same commands. A command is prepared from the state of one
// moment, and applied later, any number of times.
type modelRun struct {
	t      *testing.T
	random *rand.Rand
	state  *State
	// pages stands for the p-store.
	pages    map[wire.Seed]page.Data
	prepared []*wire.Command

	versions     map[string]wire.Version
	values       map[string][]byte
	results      map[wire.WriteID]wire.Result
	statusCounts map[wire.Status]int
}

func applyCommand(state *State, command *wire.Command) wire.Result {
	return applyEntry(state, wire.Entry{Position: wire.Position{Term: 1, Index: state.Applied.Index + 1}, Command: wire.EncodeCommand(command)}).Result
}

func applyEntry(state *State, entry wire.Entry) Effect {
	effect, err := state.Apply(entry)
	if err != nil {
		panic(err)
	}
	return effect
}

func (r *modelRun) drawID() (id [16]byte) {
	binary.BigEndian.PutUint64(id[8:], r.random.Uint64())
	return id
}

func (r *modelRun) findRecord(key string) (record wire.Record, pageSeed wire.Seed) {
	if recent := r.state.FindRecent(key); recent != nil {
		return *recent, wire.Seed{}
	}
	page := r.state.FindPage(key)
	if page.RecordCount > 0 {
		record, _ = r.pages[page.Object.Seed].FindRecord(key)
	}
	return record, page.Object.Seed
}

func (r *modelRun) prepareWrite(key string) *wire.Command {
	write := &wire.Write{ID: r.drawID(), Record: wire.Record{Key: key, IsTombstone: r.random.IntN(3) == 0}}
	if !write.Record.IsTombstone {
		write.Record.Inline = write.ID[8:]
	}
	if r.random.IntN(2) == 0 {
		current, pageSeed := r.findRecord(key)
		write.PageSeed, write.PageVersion = pageSeed, current.GetLiveVersion()
		if write.PageVersion == 0 {
			write.Condition.IfNoneMatch = wire.VersionSet{IsPresent: true, IsWildcard: true}
		} else {
			write.Condition.IfMatch = wire.VersionSet{IsPresent: true, Versions: []wire.Version{write.PageVersion}}
		}
	}
	return &wire.Command{Body: write}
}

func (r *modelRun) prepareFlush(key string) *wire.Command {
	view := r.state.GetView(key, 1+r.random.IntN(3), 0)
	swap := &wire.Swap{Version: view.Version}
	var paged []wire.Record
	for _, page := range view.Pages {
		records, _ := r.pages[page.Object.Seed].DecodeRecords()
		swap.OldSeeds, paged = append(swap.OldSeeds, page.Object.Seed), append(paged, records...)
	}
	merged, _ := page.MergeRecords(paged, view.Records)
	for index, run := range page.SplitRecords(merged, 100) {
		row := wire.Page{Start: view.Pages[0].Start, Object: wire.Reference{Seed: r.drawID()}, RecordCount: len(run)}
		if index > 0 {
			row.Start = run[0].Key
		}
		r.pages[row.Object.Seed], swap.NewPages = page.Encode(run), append(swap.NewPages, row)
	}
	return &wire.Command{Body: swap}
}

func (r *modelRun) applyWrite(write *wire.Write, isCancelled bool) {
	key, command := write.Record.Key, &wire.Command{Body: write}
	if isCancelled {
		command = &wire.Command{Body: &wire.Cancel{ID: write.ID, Key: key}}
	}
	previousVersion := r.state.Metadata.Version
	result := applyCommand(r.state, command)
	r.statusCounts[result.Status]++
	expected, hasResult := r.results[write.ID]
	switch {
	case hasResult:
	case isCancelled:
		expected.Status = wire.StatusCancelled
	case result.Status == wire.StatusOutdated && !write.Condition.IsUnconditional():
		return
	case !write.Condition.Accepts(r.versions[key]):
		expected.Status = wire.StatusPreconditionFailed
	default:
		expected.Version = previousVersion + 1
		if r.versions[key], r.values[key] = expected.Version, write.Record.Inline; write.Record.IsTombstone {
			r.versions[key] = 0
		}
	}
	if r.results[write.ID] = expected; result.Status != expected.Status || result.Version != expected.Version {
		r.t.Fatalf("result of %+v = %+v, expected %+v", write, result, expected)
	}
}

// rotate seals the state, and continues from the decoded snapshot of its successor.
func (r *modelRun) rotate() {
	applyCommand(r.state, &wire.Command{Body: &wire.Seal{Successor: wire.Descriptor{Group: wire.GroupAddress{Shard: 1, Epoch: r.state.Epoch + 1}, Members: []wire.Member{{}}}}})
	if result := applyCommand(r.state, r.prepareWrite(getKeyName(0))); result.Status != wire.StatusSealed {
		r.t.Fatalf("result after the seal = %+v, expected StatusSealed", result)
	}
	r.state = reloadState(r.t, r.state.StartSuccessor())
}

func reloadState(t *testing.T, state *State) *State {
	var snapshot wire.State
	if err := wire.DecodeValue(wire.AppendValue(nil, state.GetSnapshot()), &snapshot); err != nil {
		t.Fatal(err)
	}
	loaded, err := LoadState(&snapshot)
	if err != nil || loaded.GetRecentSize() != state.GetRecentSize() || loaded.GetCheckpoint() != state.GetCheckpoint() {
		t.Fatalf("LoadState returned error %v, another checkpoint, or a recent size other than %d", err, state.GetRecentSize())
	}
	return loaded
}

func (r *modelRun) runStep() {
	switch key, choice := getKeyName(r.random.IntN(modelKeyCount)), r.random.IntN(100); {
	case choice < 30:
		r.prepared = append(r.prepared, r.prepareWrite(key))
	case choice < 40:
		r.prepared = append(r.prepared, r.prepareFlush(key))
	case choice < 42:
		r.rotate()
	case len(r.prepared) > 0:
		age := min(int(8*r.random.ExpFloat64()), len(r.prepared)-1)
		command := r.prepared[len(r.prepared)-1-age]
		if write, isWrite := command.Body.(*wire.Write); isWrite {
			r.applyWrite(write, choice < 47)
		} else {
			applyCommand(r.state, command)
		}
	}
}

func TestStateMatchesMapUnderDelayedAndRepeatedCommands(t *testing.T) {
	statusCounts, maxPageCount := map[wire.Status]int{}, 0
	for seed := range uint64(40) {
		r := &modelRun{
			t: t, random: rand.New(rand.NewPCG(seed, 0)), state: NewGenesisState(1, nil, 0, 0), pages: map[wire.Seed]page.Data{},
			versions: map[string]wire.Version{}, values: map[string][]byte{}, results: map[wire.WriteID]wire.Result{}, statusCounts: statusCounts,
		}
		for step := range 600 {
			r.runStep()
			for index := range modelKeyCount {
				key := getKeyName(index)
				if record, _ := r.findRecord(key); record.GetLiveVersion() != r.versions[key] || !bytes.Equal(record.Inline, r.values[key]) {
					t.Fatalf("seed %d, step %d: %s has the record %+v, expected version %d", seed, step, key, record, r.versions[key])
				}
			}
			maxPageCount = max(maxPageCount, r.state.GetPageCount())
		}
	}
	counts := []int{statusCounts[wire.StatusApplied], statusCounts[wire.StatusPreconditionFailed], statusCounts[wire.StatusCancelled], statusCounts[wire.StatusOutdated]}
	if slices.Contains(counts, 0) || maxPageCount < 4 {
		t.Errorf("the runs reached only the write statuses %v and %d pages", statusCounts, maxPageCount)
	}
}
