package coordinator

import (
	"encoding/binary"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// drawWriteID returns a random ID with the cluster time.
func (c *Coordinator) drawWriteID() (id wire.WriteID) {
	binary.BigEndian.PutUint64(id[:], c.endpoint.Random.Uint64())
	binary.BigEndian.PutUint64(id[8:], c.endpoint.Random.Uint64())
	return id.WithTimestamp(c.endpoint.GetRecordedTime())
}

// setIdentity sets the same ID and fingerprint for each proposal of w, so that the shard recognizes a duplicate.
func (w *write) setIdentity() {
	if w.command.Fingerprint = w.computeFingerprint(); w.lacksID {
		w.command.ID = wire.DeriveWriteID(w.request.ID, w.request.Key, w.command.Fingerprint)
		w.command.Fingerprint = wire.DeriveFingerprint(w.request.ID, wire.GetTokenTag(w.request.TokenHash))
	}
}

// replaceDerivedID starts w again, after an identical request has taken its ID. The shard has collected its value.
func (w *write) replaceDerivedID() {
	w.request.ID, w.command.Record.Value = w.coordinator.drawWriteID(), nil
	w.storeValue()
}

// hasLegacyDerivedID reports that the client repeats a request without an ID, under the ID that an earlier format returned for it.
func (w *write) hasLegacyDerivedID() bool {
	return w.request.ID.MayBeDerived() && w.request.ID.WasDerivedFrom(w.request.Key, w.computeFingerprint())
}

// resolveLegacyDerivedID answers with the final result of the ID, and stores nothing. As an ordinary write, the request
// could take effect besides a proxy's copy of the original, which has another ID.
func (w *write) resolveLegacyDerivedID() {
	w.hasProposed = true
	request := api.ResolveRequest{ID: w.request.ID, Key: w.request.Key, TokenHash: w.request.TokenHash}
	w.coordinator.proposeCancel(request, w.operation.Deadline, func(result wire.Result, err error) {
		if err != nil {
			w.abort(api.ErrUnavailable)
		} else {
			w.done(getWriteResult(w.coordinator.expireLocalFailure(request.ID, result)))
		}
	})
}

// computeFingerprint avoids a second hash of a stored value.
func (w *write) computeFingerprint() uint64 {
	if value := w.command.Record.Value; value != nil {
		return wire.ComputeFingerprint(value.Digest, w.request.Condition)
	}
	return w.request.ComputeFingerprint()
}

// CheckWriteIDs refuses an ID that may be too far ahead of the cluster time. If this node cannot tell, the error
// lets the client try another node.
func (c *Coordinator) CheckWriteIDs(ids ...wire.WriteID) error {
	bounds := c.endpoint.GetTimeBounds()
	hasIDAheadOf := func(now wire.Timestamp) bool {
		return slices.ContainsFunc(ids, func(id wire.WriteID) bool { return id.GetTimestamp() > now.Add(wire.MaxWriteIDLead) })
	}
	switch {
	case !hasIDAheadOf(bounds.Lower):
		return nil
	case hasIDAheadOf(bounds.Upper):
		return api.ErrWriteIDInFuture
	default:
		return api.ErrNoClusterTime
	}
}

// isIDOld holds unless id is certainly current, because a late result only lasts longer.
func (c *Coordinator) isIDOld(id wire.WriteID) bool {
	return id.GetTimestamp().Add(index.MaxCurrentIDAge) < c.endpoint.GetTimeBounds().Upper
}

// computeRetentionEnd returns wire.Write.RetainedUntil for id. Only a lagging write ID floor admits an ID that needs one.
func (c *Coordinator) computeRetentionEnd(id wire.WriteID) wire.Timestamp {
	if now := c.endpoint.GetRecordedTime(); id.GetTimestamp().Add(index.DefaultResultRetention+index.MaxCurrentIDAge) < now {
		return now.Add(index.DefaultResultRetention - index.MaxCurrentIDAge)
	}
	return 0
}
