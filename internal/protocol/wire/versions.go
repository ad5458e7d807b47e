package wire

import "encoding/binary"

// GetGenerationStart returns the version above which the cluster counts in generation. The bits below the generation
// are the millisecond within the minute of CreatedAt, then 24 bits of ClusterID. Two clusters thus use disjoint
// versions even in one generation, and of two that were created in one minute, the later has the greater ones.
func (g *Genesis) GetGenerationStart(generation Generation) Version {
	const millisecondsPerMinute, randomBitCount = 60_000, 24
	random := Version(binary.BigEndian.Uint32(g.ClusterID[:]) >> (32 - randomBitCount))
	return Version(generation)<<VersionGenerationShift | Version(g.CreatedAt)%millisecondsPerMinute<<randomBitCount | random
}
