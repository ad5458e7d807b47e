package integration

import (
	"bytes"
	"testing"
)

func TestRemovalWithALostShardWorksAtANodeOfThePreviousRelease(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.runCommand("node ok-to-stop --wait 3")
	c.nodes[3].stop(t)
	// The proxy renames the field, so that the node refuses it as unknown, as the previous release does.
	urls := c.startAdminProxy(func(request adminRequest) (int, []byte) {
		request.body = bytes.ReplaceAll(request.body, []byte(`"for_reset"`), []byte(`"new_field"`))
		return request.sendTo(c, 0)
	})
	c.startCommandAt(urls, c.token, "node remove 3 --lost-shard 1 --accept-data-loss").requireExit(t, 0, "Removed nodes 3")
}
