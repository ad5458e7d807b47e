package node

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/eventloop"
	"github.com/jorvik-press/shiftkv/internal/server/storage"
)

func TestReportFindsAHungSyncOfAnIdleNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isHung atomic.Bool
		resumed, n := make(chan struct{}), &Node{}
		n.loop = eventloop.New(eventloop.Hooks{Flush: func() { n.store.Flush() }})
		fileSystem := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isHung.Load() && operation.Kind == errorfs.OpFileSyncData {
				<-resumed
			}
			return nil
		}))
		var err error
		if n.store, err = storage.Open(storage.Options{Directory: "/data", Loop: n.loop, Logger: slog.New(slog.DiscardHandler), FileSystem: fileSystem}); err != nil {
			t.Fatal(err)
		}
		for _, expected := range []bool{false, true} {
			isHung.Store(expected)
			report, finished := &wire.NodeReport{}, make(chan struct{})
			n.loop.Run(func() { n.probeDisk(report, func() { close(finished) }) })
			if <-finished; report.IsDiskStalled != expected {
				t.Errorf("IsDiskStalled = %t, expected %t", report.IsDiskStalled, expected)
			}
		}
		close(resumed)
		synctest.Wait()
		n.loop.Close()
		if err := n.store.Close(); err != nil {
			t.Fatal(err)
		}
	})
}
