package api

import (
	"crypto/sha256"
	"errors"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ErrWriteIDRequired refuses a request without a write ID that may be a resent copy of an earlier one.
var ErrWriteIDRequired = errors.New("an identical request without a write ID has a recent result, or a reset of the shard in the last 16 minutes may have lost one")

// ComputeFingerprint returns the wire.Write.Fingerprint of request.
func (request *WriteRequest) ComputeFingerprint() uint64 {
	if request.IsDelete {
		return wire.ComputeFingerprint(wire.Digest{}, request.Condition)
	}
	return wire.ComputeFingerprint(sha256.Sum256(request.Value), request.Condition)
}
