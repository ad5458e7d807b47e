package api

// PermitRequest asks for Count of the permits of a token, each of which admits one write.
type PermitRequest struct {
	// Seed selects the nodes that count the token's writes. It derives from the token's secret, so no catalog reveals it.
	Seed      uint64
	RateLimit uint32
	Count     int
}
