package sim_test

import (
	"errors"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

func TestNodeAmongPeersWithoutRollingUpgradesNamesTheirFormatInItsErrors(t *testing.T) {
	const upgraded, peerFormat = 0, wire.FirstRollingFormat - 1
	payload := wire.EncodeMessage(wire.Envelope{Body: &wire.WakeNotice{}})
	payload[0] = peerFormat
	f := startFixture(t, newConfig())
	f.Crash(upgraded)
	f.Isolate(upgraded)
	f.Restart(upgraded)
	for name, request := range map[string]func() error{
		"read":  func() error { _, err := f.Get(upgraded, 0); return err },
		"write": func() error { _, err := f.Put(upgraded, 0, 100); return err },
	} {
		for delay := time.Duration(0); delay < time.Minute; delay += time.Second {
			f.Schedule(delay, func() { f.GetNode(upgraded).HandleMessage(1, payload) })
		}
		err := request()
		mismatch, isMismatch := errors.AsType[*api.PeerFormatError](err)
		f.require(isMismatch && mismatch.PeerFormat == peerFormat && errors.Is(err, api.ErrUnavailable), "the %s returned %v, expected a PeerFormatError", name, err)
	}
}
