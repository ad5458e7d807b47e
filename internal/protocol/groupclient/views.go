package groupclient

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// GetView returns the current view of the page of shard that covers key, without the records up to
// afterVersion.
func (c *Client) GetView(shard wire.ShardID, key string, afterVersion wire.Version, deadline time.Duration, done func(*wire.View, error)) {
	c.RequestView(shard, wire.ViewRequest{Key: key, AfterVersion: afterVersion}, deadline, done)
}

// RequestView is GetView with any request. It sets request.Group.
func (c *Client) RequestView(shard wire.ShardID, request wire.ViewRequest, deadline time.Duration, done func(*wire.View, error)) {
	c.CallMember(MemberCall{
		Shard: shard, Class: wire.ClassMaintenance, Deadline: deadline,
		BuildRequest: func(group wire.GroupAddress) wire.Value {
			addressed := request
			addressed.Group = group
			return &addressed
		},
		Done: func(reply wire.Value) {
			if view, isView := reply.(*wire.View); isView && view.Shard == shard && len(view.Pages) > 0 {
				done(view, nil)
			} else {
				done(nil, api.ErrUnavailable)
			}
		},
	})
}
