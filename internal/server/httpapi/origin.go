package httpapi

import (
	"hash/maphash"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// origin is the part of a request that stays valid after its handler has returned.
type origin struct {
	connection *connection
	// arrivedAt is when the request reached the machine. All of its timeouts start there.
	arrivedAt time.Time
	isRepeat  bool
}

func (origin origin) getAge() time.Duration { return time.Since(origin.arrivedAt) }

// getAPIOrigin must run on the event loop, so that the age includes the time in the loop's queue.
func (origin origin) getAPIOrigin() api.Origin {
	return api.Origin{Client: maphash.Comparable(origin.connection.table.hashSeed, origin.connection.client), Age: origin.getAge(), IsRepeat: origin.isRepeat}
}
