package wire

import "encoding/binary"

//msgp:vartuple Charge

// TokenTag identifies a token within a shard's state, by the bytes of its ID. Zero means no token.
type TokenTag uint64

// GetTokenTag returns the tag of the token with the given hash.
func GetTokenTag(hash Digest) TokenTag { return TokenTag(max(1, binary.BigEndian.Uint64(hash[:]))) }

// Charge is one token's part of a limited resource of a shard.
type Charge struct {
	Token  TokenTag
	Amount uint32
}
