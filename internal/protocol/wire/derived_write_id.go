package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"time"
)

// A request without a write ID gets a derived one, by which its shard finds the results of identical requests. It has the
// last millisecond of the current DerivedIDInterval, 50 bits of a hash of the request, and a 24-bit nonce. Its UUID version
// is 8 and that of a client's ID is 7, so no client can resolve or repeat it.
const (
	DerivedIDInterval = time.Minute
	// DerivedIDPrefixSize is the number of bytes before the nonce.
	DerivedIDPrefixSize = 13
	derivedIDVersion    = 8
	clientIDVersion     = 7
)

// ComputeFingerprint hashes what makes two requests for one key the same request. valueDigest is zero for a delete.
func ComputeFingerprint(valueDigest Digest, condition Condition) uint64 {
	hash := sha256.Sum256(AppendValue(valueDigest[:], &condition))
	return binary.BigEndian.Uint64(hash[:])
}

// ComputeIDScope returns the hash that scopes a write ID to key. Collisions of HashKey are easy to construct.
func ComputeIDScope(key string) uint64 {
	hash := sha256.Sum256([]byte(key))
	return binary.BigEndian.Uint64(hash[:])
}

// DeriveWriteID returns the derived ID of a request, with the interval and the nonce of source.
func DeriveWriteID(source WriteID, key string, fingerprint uint64) WriteID {
	hash := sha256.Sum256(binary.BigEndian.AppendUint64([]byte(key), fingerprint))
	id := source.WithTimestamp(source.GetIntervalEnd())
	copy(id[6:DerivedIDPrefixSize], hash[:])
	id[6], id[8] = derivedIDVersion<<4|id[6]&0x0f, 0x80|id[8]&0x3f
	return id
}

// DeriveFingerprint returns the Write.Fingerprint for a derived ID: 32 bits of token, and 32 of the random bits of source
// that the hash has replaced. Those distinguish identical requests that draw the same nonce.
func DeriveFingerprint(source WriteID, token TokenTag) uint64 {
	return uint64(token)<<32 | uint64(binary.BigEndian.Uint32(source[DerivedIDPrefixSize-4:]))
}

// HaveSameToken takes two results of DeriveFingerprint.
func HaveSameToken(first, second uint64) bool { return first>>32 == second>>32 }

// IsDerived reports whether id is a result of DeriveWriteID.
func (id WriteID) IsDerived() bool { return id[6]>>4 == derivedIDVersion && id.MayBeDerived() }

// IsIdenticalRequest reports whether id and other were derived from identical requests.
func (id WriteID) IsIdenticalRequest(other WriteID) bool {
	return id.IsDerived() && bytes.Equal(id[6:DerivedIDPrefixSize], other[6:DerivedIDPrefixSize])
}

// MayBeDerived reports whether id has the timestamp of a derived ID. Unlike IsDerived, it covers those of formats 3 to 6.
func (id WriteID) MayBeDerived() bool { return id.GetTimestamp() == id.GetIntervalEnd() }

// WasDerivedFrom reports whether formats 3 to 6 derived id for this request. They gave it the UUID version of a client's ID.
func (id WriteID) WasDerivedFrom(key string, fingerprint uint64) bool {
	derived := DeriveWriteID(id, key, fingerprint)
	derived[6] = clientIDVersion<<4 | derived[6]&0x0f
	return id == derived
}

// GetIntervalEnd returns the last millisecond of the DerivedIDInterval of id.
func (id WriteID) GetIntervalEnd() Timestamp {
	interval := Timestamp(DerivedIDInterval.Milliseconds())
	return (id.GetTimestamp()/interval+1)*interval - 1
}

// WithTimestamp returns id with timestamp in its first 48 bits.
func (id WriteID) WithTimestamp(timestamp Timestamp) WriteID {
	binary.BigEndian.PutUint64(id[:], uint64(timestamp)<<16|uint64(binary.BigEndian.Uint16(id[6:])))
	return id
}
