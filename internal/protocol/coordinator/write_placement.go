package coordinator

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// overwriteWindow is four times the mean interval at which one of 4,096 nodes stores a key that takes 280 writes a second.
const overwriteWindow = time.Minute

// storedKeyCache is a direct-mapped cache of the keys whose values this node has put within overwriteWindow.
type storedKeyCache [256]struct {
	hash      wire.KeyHash
	expiresAt time.Duration
}

// selectValueName returns the name whose roots receive the value of request. A name with the write ID gives the versions
// of a hot key different roots, but a flush must then copy the last one to the roots of the key. Above
// api.MaxAttachedValueSize, only a key that this node has seen being overwritten has that cost.
func (c *Coordinator) selectValueName(request api.WriteRequest) string {
	hash, now, size := wire.HashKey(request.Key), c.endpoint.Clock.Now(), len(request.Value)
	entry := &c.storedKeys[uint64(hash)%uint64(len(c.storedKeys))]
	isOverwritten := entry.hash == hash && now < entry.expiresAt
	entry.hash, entry.expiresAt = hash, now+overwriteWindow
	if isOverwritten || size > c.config.FreshValueSize && size <= api.MaxAttachedValueSize {
		return request.Key + string(request.ID[:])
	}
	return request.Key
}
