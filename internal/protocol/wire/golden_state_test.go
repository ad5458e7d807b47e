package wire_test

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire/sample"
)

const scriptStart wire.Timestamp = 1_700_000_000_000

const (
	scriptStepCount = 3000
	scriptKeyCount  = 40
)

func fillSample[Value any](format wire.Format) *Value {
	value := new(Value)
	sample.Fill(value, nil)
	sample.ClearLaterFields(reflect.ValueOf(value), int(format))
	return value
}

func encodePieces(state *index.State) (data []byte) {
	for cursor := new(index.PieceCursor); cursor.HasMore(); {
		data = append(data, state.EncodePiece(cursor).Items...)
	}
	return data
}

// commandScript draws commands that depend only on its seed and on the results of the earlier ones.
type commandScript struct {
	*rand.Rand
	state  *index.State
	now    wire.Timestamp
	run    wire.WriteID
	bodies []wire.CommandBody
}

func (s *commandScript) drawID() wire.WriteID {
	hash := sha256.Sum256(fmt.Append(nil, s.Uint64()))
	hash[6] = 0x70
	return wire.WriteID(hash[:16]).WithTimestamp(s.now.Add(-time.Duration(s.IntN(90)) * time.Second))
}

func (s *commandScript) drawReference() *wire.Reference {
	return &wire.Reference{Seed: wire.Seed(s.drawID()), Size: 300, Epoch: s.state.Epoch, PlacedAt: s.now, Holders: wire.NewHolders([]wire.NodeID{1, 2})}
}

func (s *commandScript) drawWrite(key string) *wire.Write {
	write := &wire.Write{
		ID: s.drawID(), Record: wire.Record{Key: key}, IDScope: wire.ComputeIDScope(key), IsIDOld: s.IntN(8) == 0,
		CatalogVersion: s.state.Metadata.CatalogVersion, PageSeed: s.state.FindPage(key).Object.Seed,
	}
	switch s.IntN(4) {
	case 0:
		write.Record.IsTombstone = true
	case 1:
		write.Record.Value = s.drawReference()
	default:
		write.Record.Inline = []byte(strings.Repeat("v", 100*s.IntN(3)))
	}
	if s.IntN(4) == 0 {
		write.Condition.IfNoneMatch = wire.VersionSet{IsPresent: true, IsWildcard: true}
	}
	if write.Fingerprint = wire.ComputeFingerprint(sha256.Sum256(write.Record.Inline), write.Condition); s.IntN(4) == 0 {
		write.ID = wire.DeriveWriteID(write.ID, key, write.Fingerprint)
	}
	return write
}

func (s *commandScript) drawSwap(key string) *wire.Swap {
	old := s.state.FindPage(key)
	swap := &wire.Swap{
		OldSeeds: []wire.Seed{old.Object.Seed}, OldRevisionSum: old.Revision, Version: s.state.Metadata.Version, CatalogVersion: s.state.Metadata.CatalogVersion,
		NewPages: []wire.Page{{Start: old.Start, Object: *s.drawReference(), RecordCount: 1, OldestEpoch: s.state.Epoch}},
	}
	if key > old.Start {
		swap.NewPages = append(swap.NewPages, wire.Page{Start: key, Object: *s.drawReference(), RecordCount: 1, OldestEpoch: s.state.Epoch})
	}
	if s.IntN(2) == 0 {
		swap.ImportedKeys, swap.ImportID, swap.ImportRun = []wire.KeyHash{wire.HashKey(key)}, s.drawID(), []wire.WriteID{s.run, s.run, {}}[s.IntN(3)]
		swap.ImportedRecords = []wire.Record{{Key: key, Version: swap.Version + 1}}
		if s.IntN(2) == 0 {
			swap.ImportedRecords, swap.ImportedSegment = nil, &wire.Segment{Object: *s.drawReference(), OldestEpoch: s.state.Epoch}
		}
	}
	return swap
}

func (s *commandScript) drawSegmentUpdate() *wire.FeedUpdate {
	first := s.state.GetChangeLog().GetTailStart()
	return &wire.FeedUpdate{
		Generation: s.state.GetChangePosition().Generation, CatalogVersion: s.state.Metadata.CatalogVersion,
		Segments: []wire.Segment{{FirstSequence: first, LastSequence: first + uint64(s.IntN(8)), Object: *s.drawReference(), OldestEpoch: s.state.Epoch}},
	}
}

// drawRareBody returns the commands that change no single key.
func (s *commandScript) drawRareBody(key string) wire.CommandBody {
	metadata, row := s.state.Metadata, s.state.FindPage(key)
	generation := metadata.Version.GetGeneration()
	bodies := []wire.CommandBody{
		&wire.NoOp{}, &wire.CatalogFloor{CatalogVersion: metadata.CatalogVersion + 1}, &wire.WriteIDFloor{WriteIDTime: s.now.Add(-time.Minute)},
		&wire.GenesisFloorCorrection{GenesisTime: metadata.WriteIDTime, WriteIDTime: metadata.WriteIDTime - 1},
		&wire.DivergenceReport{Epoch: s.state.Epoch}, &wire.DivergenceAcknowledgement{Epoch: s.state.Epoch}, &wire.Retirement{},
		&wire.RestoreStart{Version: wire.Version(generation+1) << wire.VersionGenerationShift, RestoringGeneration: generation + 1},
		&wire.CatalogChange{ID: s.drawID(), Records: []wire.Record{{Key: key, Inline: []byte("c")}}, AuditEntry: []byte("audit")},
		&wire.CopyUpdate{Pages: []wire.PageCopies{{Start: row.Start, Seed: row.Object.Seed, Revision: row.Revision, MinCopyCount: 2, CountedVersion: 1}}},
		&wire.FeedUpdate{Generation: s.state.GetChangePosition().Generation, ExpiredSequence: s.state.GetChangeLog().GetExpiredSequence() + uint64(s.IntN(3))},
		s.drawSegmentUpdate(),
		&wire.Seal{Successor: wire.Descriptor{Group: wire.GroupAddress{Shard: s.state.Shard, Epoch: s.state.Epoch + 1}, Members: []wire.Member{{}}, Watermark: s.state.Epoch}},
	}
	return bodies[s.IntN(len(bodies))]
}

func (s *commandScript) drawBody() wire.CommandBody {
	key := fmt.Sprintf("key-%02d", s.IntN(scriptKeyCount))
	switch choice, recent := s.IntN(100), s.state.FindRecent(key); {
	case s.state.IsRestoring() && choice < 20:
		return &wire.RestoreEnd{RestoredGeneration: s.state.Metadata.RestoringGeneration, WriteIDTime: s.now.Add(-time.Minute)}
	case choice < 50:
		return s.drawWrite(key)
	case choice < 55:
		return &wire.Cancel{ID: s.drawID(), Key: key, IDScope: wire.ComputeIDScope(key)}
	case choice < 65:
		return s.drawSwap(key)
	case choice < 68:
		s.run = s.drawID()
		return &wire.ImportCommand{Action: wire.ImportStart, ID: s.run}
	case choice < 73:
		return &wire.ImportCommand{Action: wire.ImportAction(s.IntN(int(wire.ImportSuspend) + 1)), ID: s.run}
	case choice < 78 && recent != nil:
		return &wire.ValueOffload{ID: s.drawID(), Records: []wire.Record{{Key: key, Version: recent.Version, Value: s.drawReference()}}, CatalogVersion: s.state.Metadata.CatalogVersion}
	case choice < 88 && len(s.bodies) > 0:
		return s.bodies[max(0, len(s.bodies)-1-s.IntN(20))]
	default:
		return s.drawRareBody(key)
	}
}

// describeRules applies the script to a shard of format, and returns one line for each kind of command. A line has the
// number of its commands that were applied, and a hash of their results and digests.
func describeRules(t *testing.T, format wire.Format) (lines []string) {
	descriptor := &wire.Descriptor{Order: wire.DrawOrder{Format: format}}
	s := &commandScript{Rand: rand.New(rand.NewPCG(1, 1)), state: index.NewGenesisState(1, nil, scriptStart, time.Minute).AdoptFormat(descriptor), now: scriptStart}
	hashes, appliedCounts := map[wire.CommandKind][32]byte{}, map[wire.CommandKind]int{}
	for range scriptStepCount {
		command := &wire.Command{Body: s.drawBody(), Token: 1, ProposedAt: s.now, CopySequences: []wire.CopySequence{{Node: wire.NodeID(s.IntN(4)), Sequence: uint64(s.now)}}}
		effect, err := s.state.Apply(wire.Entry{Position: wire.Position{Term: 1, Index: s.state.Applied.Index + 1}, Command: wire.EncodeCommand(command)})
		if err != nil {
			t.Fatal(err)
		}
		if s.state.Successor != nil {
			s.state = s.state.StartSuccessor()
		}
		kind := command.GetKind()
		hashes[kind] = sha256.Sum256(fmt.Append(nil, hashes[kind], effect.Result.Status, effect.Result.Version, s.state.GetCheckpoint()))
		if effect.Result.Status == wire.StatusApplied || effect.Result.Status == wire.StatusCancelled {
			appliedCounts[kind]++
		}
		s.now, s.bodies = s.now.Add(time.Second), append(s.bodies, command.Body)
	}
	for _, kind := range wire.ListCommandKinds() {
		if kind.GetProperties().FirstFormat > format {
			continue
		}
		if appliedCounts[kind] == 0 {
			t.Errorf("the script has applied no command of kind %d: add it to drawRareBody, for the formats that have it", kind)
		}
		lines = append(lines, fmt.Sprintf("rule %d %T %d %.8x", kind, kind.NewBody(), appliedCounts[kind], hashes[kind]))
	}
	return append(lines, fmt.Sprintf("final pieces %x", sha256.Sum256(encodePieces(s.state))))
}

// describeState returns what the members of a group of format must compute equally, with whichever program.
func describeState(t *testing.T, format wire.Format) []string {
	snapshot := fillSample[wire.State](format)
	snapshot.Pages[0].Start, snapshot.Successor, snapshot.LegacyImports = "", nil, nil
	state, err := index.LoadState(snapshot)
	if err != nil {
		t.Fatal(err)
	}
	genesis := fillSample[wire.Genesis](format)
	systemState := index.NewGenesisState(wire.SystemShard, directory.GetGenesisRecords(genesis), genesis.CreatedAt, index.DefaultResultRetention)
	return append([]string{
		fmt.Sprintf("pieces %x", encodePieces(state)),
		fmt.Sprintf("digest %x", state.GetCheckpoint().Digest),
		fmt.Sprintf("page %x", page.EncodeInFormat(snapshot.Recent, format)),
		fmt.Sprintf("first catalog %x", systemState.GetCheckpoint().Digest),
	}, describeRules(t, format)...)
}

func TestEncodingMatchesGoldenFileOfSnapshotsPagesAndRules(t *testing.T) {
	for format := wire.Format(wire.FirstRollingFormat); format <= wire.ReleaseFormat; format++ {
		path, actual := fmt.Sprintf("testdata/state_format_%d.txt", format), strings.Join(describeState(t, format), "\n")+"\n"
		if flag.Lookup("write-golden").Value.String() == "true" && format == wire.ReleaseFormat {
			if err := os.WriteFile(path, []byte(actual), 0o644); err != nil {
				t.Fatal(err)
			}
		}
		if expected, err := os.ReadFile(path); err != nil || string(expected) != actual {
			t.Errorf("a snapshot, a page or a rule of format %d changed without a gate (docs/formats.md), or %s is unreadable (%v). "+
				"Only if that format is unreleased, run this test with -write-golden.\nactual:\n%s\nexpected:\n%s", format, path, err, actual, expected)
		}
	}
}
