//go:build !nextformat

package wire

//msgp:ignore NextFormatWrite NextFormatMetadata NextFormatStatus

// FormatVersion is the newest format that this program runs.
const FormatVersion = ReleaseFormat

// These types have fields only in nextformat.go.
type (
	// NextFormatWrite is embedded in Write.
	NextFormatWrite struct{}
	// NextFormatMetadata is embedded in ShardMetadata.
	NextFormatMetadata struct{}
	// NextFormatStatus is embedded in ShardStatus.
	NextFormatStatus struct{}
)

// SetNextFormatFields does nothing in this build.
func (*Write) SetNextFormatFields(*Descriptor, interface{ GetRecordedTime() Timestamp }) {}

// ApplyNextFormatRules does nothing in this build.
func (*ShardMetadata) ApplyNextFormatRules(*Write) {}

// SetNextFormatFields does nothing in this build.
func (*ShardStatus) SetNextFormatFields(*ShardMetadata) {}
