package listener

import (
	"hash/maphash"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// Origin is the part of a request that stays valid after its handler has returned.
type Origin struct {
	Connection *Connection
	// ArrivedAt is when the request reached the machine. All of its timeouts start there.
	ArrivedAt time.Time
	IsRepeat  bool
}

// GetAge returns the time since ArrivedAt.
func (origin Origin) GetAge() time.Duration { return time.Since(origin.ArrivedAt) }

// GetAPIOrigin must run on the event loop, so that the age includes the time in the loop's queue.
func (origin Origin) GetAPIOrigin() api.Origin {
	return api.Origin{Client: maphash.Comparable(origin.Connection.table.hashSeed, origin.Connection.Client), Age: origin.GetAge(), IsRepeat: origin.IsRepeat}
}
