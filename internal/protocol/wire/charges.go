package wire

import "encoding/binary"

//msgp:vartuple Charge

// TokenTag identifies a token within a shard's state. Zero means no token.
type TokenTag uint64

// GetTokenTag returns the tag of the token with the given hash.
func GetTokenTag(hash Digest) TokenTag { return TokenTag(binary.BigEndian.Uint64(hash[:]) | 1) }

// Charge is one token's part of a limited resource of a shard.
type Charge struct {
	Token  TokenTag
	Amount uint32
}
