package wire

import "time"

//msgp:vartuple PermitRequest PermitGrant

// PermitRequest asks a keeper for Count permits of a rate limit. The reply is a PermitGrant.
type PermitRequest struct {
	// Bucket identifies a part of one token's limit, which refills with Rate permits a second.
	Bucket uint64
	Rate   uint32
	Count  uint32
	// EarlierKeepers precede the receiver, which uses its own bucket only while none of them answers.
	EarlierKeepers []NodeID
}

// PermitGrant has up to the requested number of permits. With fewer, the requester waits for RetryDelay.
type PermitGrant struct {
	Count      uint32
	RetryDelay time.Duration
}
