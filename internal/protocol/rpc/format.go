package rpc

import (
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// FormatDiskKey holds a wire.FormatNotice with the active format, once that is after wire.FirstRollingFormat.
	FormatDiskKey = "format"
	// mismatchLogInterval separates the log lines about the formats of peers.
	mismatchLogInterval = time.Minute
)

// formatState is what a process knows about its own format and those of its peers.
//
// Every message carries its sender's active format, and only a committed finalization creates a new one. So a node adopts
// the format of a message before it handles that message, and its disk records the format before any later write. A
// node whose disk lacks that record thus holds nothing that its previous program cannot read.
//
// A process whose program does not support the active format sends and handles only notices. To the protocol it is a node
// behind a partition, which is safe in every state.
type formatState struct {
	own wire.FormatNotice
	// current is the active format, or the program's newest if that is older.
	current            wire.Format
	isUnsupported      bool
	mismatches         map[wire.NodeID]formatMismatch
	lastMismatchedPeer wire.NodeID
	nextLogAt          time.Duration
}

// formatMismatch is the last evidence that a peer does not support the active format.
type formatMismatch struct {
	notice     wire.FormatNotice
	observedAt time.Duration
}

// noticeOnlyNetwork drops every message. Peers would answer them all, and the answers would have no effect.
type noticeOnlyNetwork struct{ env.Network }

func (n noticeOnlyNetwork) Send(to wire.NodeID, payload []byte) {
	if payload[0] == wire.FormatNoticeTag {
		n.Network.Send(to, payload)
	}
}

func newFormatState(newest wire.Format, softwareVersion string) formatState {
	return formatState{own: wire.FormatNotice{Formats: wire.NewFormats(newest), SoftwareVersion: softwareVersion}, current: wire.FirstRollingFormat}
}

func (e *Endpoint) raiseActiveFormat(format wire.Format) {
	s, formats := &e.formats, &e.formats.own.Formats
	formats.Active = max(formats.Active, format)
	s.current, s.isUnsupported = min(formats.Active, formats.Newest), !formats.Supports(formats.Active)
	if restricted, isRestricted := e.Network.(noticeOnlyNetwork); isRestricted {
		e.Network = restricted.Network
	}
	if s.isUnsupported {
		e.Network = noticeOnlyNetwork{e.Network}
	}
}

func (s *formatState) isCurrent(payload []byte) bool {
	return len(payload) > 0 && wire.Format(payload[0]) == s.current && !s.isUnsupported
}

// LoadFormat must precede every other use of the disk. newest is that of the program, and initial that of the cluster
// file. It returns a *wire.FormatError if the disk may have records that the program cannot read.
func (e *Endpoint) LoadFormat(newest, initial wire.Format, softwareVersion string) error {
	var stored wire.FormatNotice
	if err := e.Disk.Scan([]byte(FormatDiskKey), func(_, value []byte) error { return wire.DecodeDiskRecord(value, &stored) }); err != nil {
		return fmt.Errorf("the record of the active format: %w", err)
	}
	e.formats = newFormatState(newest, softwareVersion)
	if e.raiseActiveFormat(max(stored.Formats.Active, initial)); e.formats.own.Formats.Active > newest {
		return e.CheckFormat()
	}
	return nil
}

// GetFormats describes this process.
func (e *Endpoint) GetFormats() wire.Formats { return e.formats.own.Formats }

// GetActiveFormat returns the format in which this node may send messages and write pages.
func (e *Endpoint) GetActiveFormat() wire.Format { return e.formats.current }

// CheckFormat returns a *wire.FormatError if this program does not support the active format.
func (e *Endpoint) CheckFormat() error { return e.GetFormats().CheckActive() }

// LearnFormat records that an administrator has finalized format.
func (e *Endpoint) LearnFormat(format wire.Format) {
	if format <= e.GetFormats().Active {
		return
	}
	e.raiseActiveFormat(format)
	if err := e.CheckFormat(); err != nil {
		e.Logger.Error("the node has stopped serving", "error", err)
		return
	}
	e.Disk.Write([]env.Mutation{{Key: []byte(FormatDiskKey), Value: wire.EncodeDiskRecord(&e.formats.own)}}, func() {})
	e.Logger.Info("the cluster has finalized a format, so this node can no longer return to an older one", "format", format)
}

func (e *Endpoint) encodeMessage(envelope wire.Envelope) []byte {
	envelope.Format = e.formats.current
	return wire.EncodeMessage(envelope)
}

// handleOtherFormat takes a payload for which isCurrent is false, and reports whether the caller must handle it. It sends at
// most one notice, and answers a notice only with a later format, so no exchange continues.
func (e *Endpoint) handleOtherFormat(from wire.NodeID, payload []byte) bool {
	if notice, isNotice := wire.DecodeFormatNotice(payload); isNotice {
		e.LearnFormat(notice.Formats.Active)
		if e.recordPeerFormats(from, notice); notice.Formats.Active < e.GetFormats().Active {
			e.sendFormatNotice(from)
		}
		return false
	}
	own, format := e.GetFormats(), wire.GetMessageFormat(payload)
	switch isSupported := own.Supports(format); {
	case format == 0 || format == wire.FormatNoticeTag:
		e.Counters.MalformedMessages++
		return false
	case format < wire.FirstRollingFormat:
		// Those programs know no notice.
		e.recordPeerFormats(from, wire.FormatNotice{Formats: wire.Formats{Active: format, Oldest: format, Newest: format}})
		return false
	case isSupported && format > own.Active:
		// The adoption is final, so a payload that is no message must not cause it.
		if _, err := wire.DecodeMessage(payload); err == nil {
			e.LearnFormat(format)
		}
		return true
	default:
		e.sendFormatNotice(from)
		return isSupported && !e.formats.isUnsupported
	}
}

func (e *Endpoint) sendFormatNotice(to wire.NodeID) {
	e.Network.Send(to, wire.EncodeFormatNotice(&e.formats.own))
}

func (e *Endpoint) recordPeerFormats(peer wire.NodeID, notice wire.FormatNotice) {
	s, now := &e.formats, e.Clock.Now()
	if notice.Formats.Supports(s.own.Formats.Active) {
		delete(s.mismatches, peer)
		return
	}
	if s.mismatches == nil {
		s.mismatches = map[wire.NodeID]formatMismatch{}
	}
	s.mismatches[peer], s.lastMismatchedPeer = formatMismatch{notice, now}, peer
	// The line omits the peer, because the pairs of nodes that exchange messages reveal groups.
	if now >= s.nextLogAt && !s.isUnsupported {
		s.nextLogAt = now + mismatchLogInterval
		e.Logger.Warn(`a peer's program does not run the format of this cluster: "shiftkv upgrade status" lists such nodes`,
			"needed_format", s.own.Formats.Active, "peer_program_format", notice.Formats.Newest)
	}
}

// FindFormatMismatch returns the notice of peer, if it has shown since the given time that it does not support the active format.
func (e *Endpoint) FindFormatMismatch(peer wire.NodeID, since time.Duration) *wire.FormatNotice {
	if mismatch, exists := e.formats.mismatches[peer]; exists && mismatch.observedAt >= since {
		return &mismatch.notice
	}
	return nil
}

// FindAnyFormatMismatch is FindFormatMismatch for the last peer that has shown a mismatch.
func (e *Endpoint) FindAnyFormatMismatch(since time.Duration) *wire.FormatNotice {
	return e.FindFormatMismatch(e.formats.lastMismatchedPeer, since)
}
