package sim

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/page"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// copyID identifies the copy of an object on one node.
type copyID struct {
	seed   wire.Seed
	holder wire.NodeID
}

// copySequenceChecker fails the world if the first command that lists a copy lacks its copy sequence. The holder could
// then lose that copy with an old disk, and not notice. It learns the copy sequences from the writes to the disks.
type copySequenceChecker struct {
	cluster *Cluster
	// issued has the sequences under which a copy was written, until a command lists it. The value is nil from then on.
	issued map[copyID][]uint64
	// diskKeys locates the objects, and checkedCommands has the hash of each command that some replica has applied.
	diskKeys        map[wire.Seed]string
	checkedCommands map[uint64]bool
}

func newCopySequenceChecker(cluster *Cluster) *copySequenceChecker {
	return &copySequenceChecker{cluster: cluster, issued: map[copyID][]uint64{}, diskKeys: map[wire.Seed]string{}, checkedCommands: map[uint64]bool{}}
}

// IgnoreCopySequences ends the check of copy sequences, for a script that removes them from a command.
func (c *Cluster) IgnoreCopySequences() { c.copySequences = nil }

// observedDisk reports the copies of one node to the copySequenceChecker and the deletionChecker.
type observedDisk struct {
	env.Disk
	cluster *Cluster
	holder  wire.NodeID
}

func (d observedDisk) Write(mutations []env.Mutation, onDurable func()) {
	if deletions := d.cluster.deletions; deletions != nil {
		deletions.recordMutations(d.holder, mutations)
	}
	var state wire.HolderState
	hasCopyAndState := len(mutations) == 2 && bytes.HasPrefix(mutations[0].Key, []byte(ObjectKeyPrefix)) && wire.DecodeDiskRecord(mutations[1].Value, &state) == nil
	if c := d.cluster.copySequences; c != nil && hasCopyAndState {
		key := mutations[0].Key
		id := copyID{wire.Seed(key[len(key)-len(wire.Seed{}):]), d.holder}
		if sequences, exists := c.issued[id]; !exists || sequences != nil {
			c.issued[id], c.diskKeys[id.seed] = append(sequences, state.Sequence), string(key)
		}
	}
	d.Disk.Write(mutations, onDurable)
}

// checkCommand takes the state after the command.
func (c *copySequenceChecker) checkCommand(encoded []byte, state *index.State) {
	hash := xxhash.Sum64(encoded)
	if c.checkedCommands[hash] {
		return
	}
	c.checkedCommands[hash] = true
	command, err := wire.DecodeCommand(encoded)
	if err != nil {
		return
	}
	for _, reference := range c.listReferences(command, state) {
		for _, holder := range reference.Holders.GetNodes() {
			id := copyID{reference.Seed, holder}
			if sequences := c.issued[id]; sequences != nil && !hasCopySequence(command, holder, sequences) {
				c.cluster.Fail(fmt.Errorf("a %T of shard %d lists object %x on node %d without one of its copy sequences %v", command.Body, state.Shard, id.seed, holder, sequences))
			} else if sequences != nil {
				c.issued[id] = nil
			}
		}
	}
}

// hasCopySequence reports whether command has one of sequences, or a later one of the same process.
func hasCopySequence(command *wire.Command, holder wire.NodeID, sequences []uint64) bool {
	return slices.ContainsFunc(command.CopySequences, func(carried wire.CopySequence) bool {
		return carried.Node == holder && slices.ContainsFunc(sequences, func(sequence uint64) bool {
			return carried.Sequence >= sequence && carried.GetProcessTag() == sequence%wire.CopySequenceStep
		})
	})
}

// listReferences returns the references in command, and those in its pages.
func (c *copySequenceChecker) listReferences(command *wire.Command, state *index.State) (references []*wire.Reference) {
	var records []wire.Record
	switch body := command.Body.(type) {
	case *wire.Write:
		records = append(records, body.Record)
		for _, merged := range command.Merged {
			records = append(records, merged.Write.Record)
		}
	case *wire.ValueOffload:
		records = body.Records
	case *wire.FeedUpdate:
		for index := range body.Segments {
			references = append(references, &body.Segments[index].Object)
		}
	case *wire.Swap:
		if body.ImportedSegment != nil {
			references = append(references, &body.ImportedSegment.Object)
		}
		for _, row := range body.NewPages {
			references, records = append(references, &row.Object), append(records, c.readPage(&row)...)
		}
	case *wire.CopyUpdate:
		for _, update := range body.Pages {
			if row := *state.FindPage(update.Start); update.Repair != nil && row.Object.Seed == update.Seed {
				row.Object.Holders, row.Substitutes = update.Repair.Holders, update.Repair.Substitutes
				// The substitutes do not describe a value that a record in recent has superseded.
				current := slices.DeleteFunc(c.readPage(&row), func(record wire.Record) bool { return state.FindRecent(record.Key) != nil })
				references, records = append(references, &row.Object), slices.Concat(records, current, update.Repair.Recent)
			}
		}
	}
	for _, record := range records {
		if record.Value != nil {
			references = append(references, record.Value)
		}
	}
	return references
}

// readPage returns the records of row with its substitutes, or nil if no holder has an intact copy.
func (c *copySequenceChecker) readPage(row *wire.Page) []wire.Record {
	for _, holder := range row.Object.Holders.GetNodes() {
		data, exists := c.cluster.GetMachine(holder).Disk.SaveImage().Get(c.diskKeys[row.Object.Seed])
		if exists && sha256.Sum256(data) == row.Object.Digest {
			records, _ := page.Data(data).DecodeRecords()
			for _, record := range records {
				if record.Value != nil {
					record.Value.Holders = row.Substitutes.Apply(record.Value.Holders)
				}
			}
			return records
		}
	}
	return nil
}
