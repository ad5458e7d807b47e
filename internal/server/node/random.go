package node

import (
	"crypto/rand"
	"encoding/binary"
)

// systemSource is a math/rand/v2 source that returns the operating system's randomness unchanged. A seeded
// generator would let whoever copied its state predict later placements. It is not goroutine-safe.
type systemSource struct {
	buffer [256]byte
	unread []byte
}

func (s *systemSource) Uint64() uint64 {
	if len(s.unread) == 0 {
		_, _ = rand.Read(s.buffer[:]) // crypto/rand.Read never fails.
		s.unread = s.buffer[:]
	}
	value := binary.LittleEndian.Uint64(s.unread)
	s.unread = s.unread[8:]
	return value
}
