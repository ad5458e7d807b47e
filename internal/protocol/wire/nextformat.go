//go:build nextformat

package wire

// This file is test code, and the worked example of docs/formats.md. Never release a program that is built with it.
// A real format declares its fields in their types, and has its logic in the callers of these methods.

//msgp:ignore NextFormatWrite NextFormatMetadata NextFormatStatus

// WriteStatisticsFormat makes each shard count its writes, and record the time of the newest. It changes a command
// (Write), the snapshot (ShardMetadata), a message (ShardStatus) and the pages, whose records gain a checksum.
const WriteStatisticsFormat = 9

// FormatVersion is the newest format that this program runs.
const FormatVersion = WriteStatisticsFormat

// NextFormatWrite is embedded in Write.
type NextFormatWrite struct {
	// ProposedAt is the coordinator's cluster time.
	ProposedAt Timestamp `format:"9"`
}

// NextFormatMetadata is embedded in ShardMetadata.
type NextFormatMetadata struct {
	// WriteCount counts the entries that have stored a write, and LastWriteAt is their greatest ProposedAt.
	WriteCount  uint64    `format:"9"`
	LastWriteAt Timestamp `format:"9"`
}

// NextFormatStatus is embedded in ShardStatus.
type NextFormatStatus struct {
	WriteCount  uint64    `format:"9"`
	LastWriteAt Timestamp `format:"9"`
}

// SetNextFormatFields prepares w for group. A command depends on the format of its group, which may lag that of the node.
func (w *Write) SetNextFormatFields(group *Descriptor, clock interface{ GetRecordedTime() Timestamp }) {
	if group.GetFormat() >= WriteStatisticsFormat {
		w.ProposedAt = clock.GetRecordedTime()
	}
}

// ApplyNextFormatRules runs after the state machine has stored write. A rule depends only on the format in the state,
// so members with either program compute the same one, also when they replay their logs.
func (m *ShardMetadata) ApplyNextFormatRules(write *Write) {
	if m.Format >= WriteStatisticsFormat {
		m.WriteCount, m.LastWriteAt = m.WriteCount+1, max(m.LastWriteAt, write.ProposedAt)
	}
}

// SetNextFormatFields needs no gate, because its inputs are zero until the shard has the format.
func (s *ShardStatus) SetNextFormatFields(metadata *ShardMetadata) {
	s.WriteCount, s.LastWriteAt = metadata.WriteCount, metadata.LastWriteAt
}
