package storage

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// The continuity check proves at Open that the database holds a prefix of its batches.
//
// Pebble takes a manifest whose end is damaged for a torn write. It then forgets the newest tables, and still
// replays the newest log, which gives a state with a gap. Recovery tolerates an old disk, but not that.
//
// So batch n sets sequence key n, and batch n+1 deletes it. A prefix of the batches leaves only the last key,
// and a gap leaves the key before it as well. Batch 1 also sets key 0, which stays, to reveal a gap at the start.
const (
	// sequenceKeyPrefix sorts before firstUserKey, which is the lower bound of every Scan.
	sequenceKeyPrefix = "\x00"
	firstUserKey      = "\x01"
	sequenceKeySize   = len(sequenceKeyPrefix) + 8
)

var (
	errLostData      = errors.New("a log or the manifest has lost data")
	errMissingWrites = fmt.Errorf("it has newer writes without the older ones, so %w", errLostData)
)

func getSequenceKey(sequence uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(sequenceKeyPrefix), sequence)
}

// addSequenceKey makes batch the successor of the last batch.
func (s *Store) addSequenceKey(batch *pebble.Batch) error {
	var err error
	if s.lastSequence == 0 {
		err = batch.Set(getSequenceKey(0), nil, nil)
	} else {
		// The key was set exactly once, so both entries can vanish at the next flush.
		err = batch.SingleDelete(getSequenceKey(s.lastSequence), nil)
	}
	s.lastSequence++
	return errors.Join(err, batch.Set(getSequenceKey(s.lastSequence), nil, nil))
}

// checkContinuity also loads the sequence number of the last batch.
func (s *Store) checkContinuity() error {
	iterator, err := s.database.NewIter(&pebble.IterOptions{UpperBound: []byte(firstUserKey)})
	if err != nil {
		return err
	}
	keyCount := 0
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		key := iterator.Key()
		if keyCount++; keyCount > 2 || len(key) != sequenceKeySize {
			return errors.Join(errMissingWrites, iterator.Close())
		}
		s.lastSequence = binary.BigEndian.Uint64(key[len(sequenceKeyPrefix):])
		if keyCount == 1 && s.lastSequence != 0 {
			return errors.Join(errMissingWrites, iterator.Close())
		}
	}
	return iterator.Close()
}
