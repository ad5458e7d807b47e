package sim

import "github.com/jorvik-press/shiftkv/internal/protocol/api"

// Counters sums the fields of api.Counters that show which mechanisms a run exercised.
type Counters struct {
	Rotations         uint64
	Elections         uint64
	Recoveries        uint64
	Flushes           uint64
	Relocations       uint64
	RelayedReads      uint64
	RangeReads        uint64
	DamagedCopies     uint64
	MalformedMessages uint64
}

// Add adds other to c.
func (c *Counters) Add(other Counters) {
	c.Rotations += other.Rotations
	c.Elections += other.Elections
	c.Recoveries += other.Recoveries
	c.Flushes += other.Flushes
	c.Relocations += other.Relocations
	c.RelayedReads += other.RelayedReads
	c.RangeReads += other.RangeReads
	c.DamagedCopies += other.DamagedCopies
	c.MalformedMessages += other.MalformedMessages
}

func (c *Counters) addProcess(process api.Counters) {
	c.Add(Counters{
		Rotations:         process.Rotations,
		Elections:         process.Elections,
		Recoveries:        process.Recoveries,
		Flushes:           process.Flushes,
		Relocations:       process.Relocations,
		RelayedReads:      process.RelayedReads,
		RangeReads:        process.RangeReads,
		DamagedCopies:     process.DamagedCopies,
		MalformedMessages: process.MalformedMessages,
	})
}
