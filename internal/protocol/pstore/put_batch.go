package pstore

import (
	"crypto/sha256"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// PutBatch is Put for one or more values that share their holders, so that each holder receives one message and syncs
// once. Each value is a separate object for reads, repairs and deletion.
func (s *Store) PutBatch(operation Operation, name string, values [][]byte, done func([]*wire.Reference, error)) {
	siblings := make([]wire.Sibling, len(values)-1)
	for index := range siblings {
		siblings[index] = wire.Sibling{Seed: s.DrawSeed(), Data: values[index+1]}
	}
	s.startPut(operation, name, values[0], siblings, func(first *wire.Reference, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		references := []*wire.Reference{first}
		for _, sibling := range siblings {
			reference := *first
			reference.Digest, reference.Size, reference.Seed = sha256.Sum256(sibling.Data), uint32(len(sibling.Data)), sibling.Seed
			references = append(references, &reference)
		}
		done(references, nil)
	})
}
