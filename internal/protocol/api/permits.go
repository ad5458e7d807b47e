package api

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// PermitRequest asks for Count of the permits of a token, each of which admits one write.
type PermitRequest struct {
	// Seed selects the nodes that count the token's writes. It derives from the token's secret, so no catalog reveals it.
	Seed      uint64
	RateLimit uint32
	Count     int
	// EmptyAt, unless zero, is a time at which the token had no permit. It gets none until its bucket would be full.
	EmptyAt wire.Timestamp
}
