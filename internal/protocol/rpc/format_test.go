package rpc

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const firstFormat = wire.FirstRollingFormat

// formatPeers is two endpoints in one world.
type formatPeers struct {
	*simenv.World
	endpoints [2]*Endpoint
	// handledCounts counts the messages that have reached each endpoint's handler.
	handledCounts [2]int
}

func (p *formatPeers) startProgram(id wire.NodeID, newest wire.Format) error {
	p.GetMachine(id).Crash()
	return p.GetMachine(id).Start(func(environment env.Env) (simenv.Handler, error) {
		environment.Network.SetRoster([]wire.Node{{ID: 0}, {ID: 1}})
		endpoint := NewEndpoint(environment, id)
		p.endpoints[id] = endpoint
		Handle(endpoint, func(Caller, *wire.WakeNotice) { p.handledCounts[id]++ })
		return endpoint.HandleMessage, endpoint.LoadFormat(newest, 0, "v1")
	})
}

func newFormatPeers(t *testing.T, programs ...wire.Format) *formatPeers {
	p := &formatPeers{World: simenv.NewWorld(1, nil)}
	p.AddMachine(0)
	p.AddMachine(1)
	for id, newest := range programs {
		if err := p.startProgram(wire.NodeID(id), newest); err != nil {
			t.Fatal(err)
		}
	}
	return p
}

func (p *formatPeers) runOn(id wire.NodeID, task func(*Endpoint)) {
	p.GetMachine(id).Submit(func() { task(p.endpoints[id]) })
	p.RunFor(time.Second)
}

func (p *formatPeers) sendMessage(from wire.NodeID) {
	p.runOn(from, func(e *Endpoint) { e.Notify(1-from, wire.ClassBackground, &wire.WakeNotice{}) })
}

func TestOldProgramLearnsTheFormatThatItNeedsFromAMessageInEitherDirection(t *testing.T) {
	for sender := range wire.NodeID(2) {
		p := newFormatPeers(t, firstFormat, firstFormat+1)
		p.runOn(1, func(e *Endpoint) { e.LearnFormat(firstFormat + 1) })
		p.sendMessage(sender)
		mismatch, _ := errors.AsType[*wire.FormatError](p.endpoints[0].CheckFormat())
		if mismatch == nil || mismatch.Active != firstFormat+1 || p.Network.Counters.Sent > 3 {
			t.Fatalf("sender %d: got the error %v after %d messages", sender, mismatch, p.Network.Counters.Sent)
		}
		p.sendMessage(1)
		if notice := p.endpoints[1].FindFormatMismatch(0, 0); notice == nil || notice.SoftwareVersion != "v1" || p.handledCounts[0] > 0 {
			t.Errorf("sender %d: the new node has the notice %+v, and the old one handled %d messages", sender, notice, p.handledCounts[0])
		}
		if err := p.startProgram(0, firstFormat); err != nil {
			t.Errorf("the old program has made its own disk unusable: %v", err)
		}
	}
}

func TestDiskKeepsTheActiveFormat(t *testing.T) {
	p := newFormatPeers(t, firstFormat+1)
	p.runOn(0, func(e *Endpoint) { e.LearnFormat(firstFormat + 1) })
	if _, isMismatch := errors.AsType[*wire.FormatError](p.startProgram(0, firstFormat)); !isMismatch {
		t.Error("the old program accepted the disk")
	}
	if err := p.startProgram(0, firstFormat+1); err != nil || p.endpoints[0].GetActiveFormat() != firstFormat+1 {
		t.Errorf("got %+v and error %v after a restart", p.endpoints[0].GetFormats(), err)
	}
}

func TestProgramThatSkipsAFormatNeitherServesNorFinalizes(t *testing.T) {
	p := newFormatPeers(t, firstFormat+1, firstFormat+2)
	p.sendMessage(1)
	p.sendMessage(0)
	if p.endpoints[0].GetFormats().Active != firstFormat || p.endpoints[0].FindFormatMismatch(1, 0) == nil || p.endpoints[1].CheckFormat() == nil || p.handledCounts != [2]int{} {
		t.Fatalf("got %+v and %+v, and %v handled messages", p.endpoints[0].GetFormats(), p.endpoints[1].GetFormats(), p.handledCounts)
	}
	p.runOn(0, func(e *Endpoint) { e.LearnFormat(firstFormat + 1) })
	p.runOn(0, func(e *Endpoint) { e.sendFormatNotice(1) })
	if _, isRestricted := p.endpoints[1].Network.(noticeOnlyNetwork); isRestricted || p.endpoints[1].CheckFormat() != nil {
		t.Errorf("after the finalization that it waited for: %v", p.endpoints[1].CheckFormat())
	}
}

func TestOnlyAValidMessageOrNoticeChangesTheActiveFormat(t *testing.T) {
	message := wire.EncodeMessage(wire.Envelope{Body: &wire.WakeNotice{}})
	for name, payload := range map[string][]byte{
		"empty":                    {},
		"truncated message":        slices.Concat([]byte{firstFormat + 1}, message[1:len(message)-1]),
		"unknown format":           slices.Concat([]byte{200}, message[1:]),
		"malformed notice":         slices.Concat([]byte{wire.FormatNoticeTag}, message[1:]),
		"notice without a program": wire.EncodeFormatNotice(&wire.FormatNotice{Formats: wire.Formats{Active: firstFormat + 1}}),
		"format before notices":    slices.Concat([]byte{firstFormat - 1}, message[1:]),
	} {
		p := newFormatPeers(t, firstFormat+1, firstFormat+1)
		p.runOn(0, func(e *Endpoint) { e.HandleMessage(1, payload) })
		hasMismatch := p.endpoints[0].FindAnyFormatMismatch(0) != nil
		if formats := p.endpoints[0].GetFormats(); formats.Active != firstFormat || p.handledCounts[0] > 0 || hasMismatch != (name == "format before notices") {
			t.Errorf("%s: got %+v, %d handled messages and hasMismatch = %t", name, formats, p.handledCounts[0], hasMismatch)
		}
	}
}
