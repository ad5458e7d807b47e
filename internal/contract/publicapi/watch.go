package publicapi

import "time"

const (
	// WatchPath follows keys with Server-Sent Events. Its query is that of BatchPath, and may end with WatchResumeParameter.
	// A known version of 0 means that the follower knows the key to be absent.
	WatchPath = "/v1/watch"
	// WatchResumeParameter carries the last WatchCurrent.Resume of an earlier stream with the same keys in the same order.
	WatchResumeParameter = "resume"
	// MaxWatchResumeSize limits the length of that value.
	MaxWatchResumeSize = 640
	// WatchContentType is the media type of a stream.
	WatchContentType = "text/event-stream"

	// WatchMaxSilence is the longest interval between the request and the first WatchEventCurrent, or between two of them.
	WatchMaxSilence = 2 * time.Second
	// WatchFreshness is how long after WatchCurrent.AsOfMillis a follower may call its copy current.
	WatchFreshness = 3 * time.Second
)

// The names of the events. Each has one data line with a JSON object. A client must ignore other names.
const (
	// WatchEventChange has a BatchResult with the status 200 or 404.
	WatchEventChange = "change"
	// WatchEventCurrent has a WatchCurrent.
	WatchEventCurrent = "current"
	// WatchEventEnd has a WatchEnd, and is the last event.
	WatchEventEnd = "end"
)

// WatchCurrent says that each key's last result, or else its known version, is what a linearizable read would have
// returned that started AsOfMillis after the node received the request, or later.
type WatchCurrent struct {
	AsOfMillis int64 `json:"as_of_ms"`
	// Resume is opaque, and needs no escaping in a query. It saves the next node a read of each unchanged key. A wrong or
	// an old value costs only those reads.
	Resume string `json:"resume,omitzero"`
}

// WatchEnd says why the node ends a stream. The follower should continue on another node.
type WatchEnd struct {
	// Problem is the type of ErrUnavailable, ErrOverloaded or ErrNotReady. It is empty if the stream has reached its maximum age.
	Problem string `json:"problem,omitzero"`
	// Shard is that of a key that is unavailable.
	Shard int `json:"shard,omitzero"`
}
