package simenv

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

const (
	// minSharedValueSize leaves out the values whose entry in a disk image is larger than they are.
	minSharedValueSize = 128
	// valueTableSize holds the values of the second in which the members or holders of a large cluster sync them.
	valueTableSize = 1 << 16
)

// valueTable lets the disks of a World share the memory of equal values, such as log entries, snapshots and copies.
// It is indexed by hash modulo valueTableSize, and a collision only loses that saving.
type valueTable map[uint32][]byte

// shareValues returns a copy of mutations, whose values are the recently stored ones that equal them.
func (t valueTable) shareValues(mutations []env.Mutation) []env.Mutation {
	mutations = slices.Clone(mutations)
	for index, mutation := range mutations {
		if len(mutation.Value) < minSharedValueSize {
			continue
		}
		if slot := uint32(xxhash.Sum64(mutation.Value) % valueTableSize); bytes.Equal(t[slot], mutation.Value) {
			mutations[index].Value = t[slot]
		} else {
			t[slot] = mutation.Value
		}
	}
	return mutations
}
