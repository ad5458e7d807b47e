package sim_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// With one such value, TestRefillOfTheFeedRepeatsAnUnreachableValue requires readiness within the same minute.
func TestManyUnreachableValuesOfTheFeedDoNotDelayReadiness(t *testing.T) {
	const supersededCount = 640
	config := newCopiesConfig(10)
	config.Tuning.SkipsValueRetention, config.Settings.FeedRetention = false, time.Hour
	f := startFixture(t, config)
	isSuperseded := map[string]bool{}
	for range supersededCount {
		isSuperseded[string(f.save(f.NewPut(0, objectSize)).Request.Value)] = true
	}
	f.save(f.NewPut(0, objectSize))
	blocked := dropMessages(f, func(_ message, reply *wire.GetReply) bool { return isSuperseded[string(reply.Data)] })
	node := f.getNonMembers()[0]
	f.WipeDisk(node)
	f.Restart(node)
	startedAt := f.Now()
	f.waitForMessage("the fetch of a superseded value", blocked)
	isReady := f.RunUntil(func() bool { return f.GetNode(node).GetNodeStatus().IsReady }, 20*time.Minute)
	f.require(isReady, "node %d is not ready after 20 minutes", node)
	var violation error
	if delay := f.Now() - startedAt; delay > time.Minute {
		violation = fmt.Errorf("node %d was ready after %v, expected at most a minute", node, delay)
	}
	knownbug.ExpectFailure(t, "bug-unreachable-feed-delays-readiness", violation)
}
