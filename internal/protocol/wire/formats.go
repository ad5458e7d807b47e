package wire

import "fmt"

//msgp:ignore FormatError
//msgp:vartuple Formats FormatNotice

// Format is a version of everything that nodes store and exchange. In a stored field, zero means FirstRollingFormat or earlier.
type Format uint8

// The formats. Each has a constant here that says what it changes, and every gate in the code compares with that
// constant. docs/formats.md says how to add one.
const (
	// FirstRollingFormat is the first from which a running cluster can be upgraded. It added command kinds, named
	// imports and packed pages. Package legacy replays the formats before it.
	FirstRollingFormat = 7

	// SafetyFormat changes the rules that could lose a write or serve an old value:
	//   - An import run and a relayout record their job, so that a repeated command continues it. The run also has its token's prefixes.
	//   - The catalog keeps the jobs of earlier restores.
	//   - A run with a job records how other runs have changed keys since its start, and a restore leaves such a run.
	//   - A swap lists the small values that it has merged, so that it drops no record of a repeated write.
	//   - A shard has the ranges of its write IDs' times, so that it can lower a floor that wrong clocks have raised.
	//   - Late results have a quota, and a cancellation without room covers only a prefix of its key.
	//   - A survivor reports the records of its undecided writes.
	//   - A successor records whether its predecessor may still answer.
	//   - A holder stores the committed copy sequence that its disk covers, and a row marks objects with few holders.
	//   - A deletion has its time, so that none from a lost history applies after a generation switch.
	//   - A token records the delegation whose quotas it shares.
	//   - An imported token records its importer with its chain, and a revocation deletes what that has imported since the plan.
	//   - A leader has other members run its value offloads.
	//   - The settings record the time of the last offboarding, before which no added node's key may have been created.
	//   - Members forward the appends of their leader.
	//   - A row records that no draining node holds its objects.
	//   - A leader lowers the limit on unflushed records to its free memory, with Write.RecentLimit.
	SafetyFormat = 8

	// ReleaseFormat is the newest format of a build without the tag nextformat. That tag adds one, in nextformat.go.
	ReleaseFormat = SafetyFormat
)

// IsReadableFormat reports whether this program reads data that was stored in the given format version.
func IsReadableFormat(version int) bool { return version >= 1 && version <= FormatVersion }

// Resolve returns the format that a stored field means.
func (f Format) Resolve() Format { return max(f, FirstRollingFormat) }

// Formats describes one process.
type Formats struct {
	// Active is the newest format that the process knows to be finalized in its cluster. It never decreases.
	Active Format
	// Oldest and Newest bound the active formats in which its program works.
	Oldest Format
	Newest Format
}

// NewFormats describes a program that runs newest and the format before it, and that knows of no finalization.
func NewFormats(newest Format) Formats {
	return Formats{Active: FirstRollingFormat, Oldest: (newest - 1).Resolve(), Newest: newest}
}

// Supports reports whether the program works in a cluster whose active format is format.
func (f Formats) Supports(format Format) bool { return f.Oldest <= format && format <= f.Newest }

// CheckActive returns a *FormatError unless the program supports f.Active.
func (f Formats) CheckActive() error {
	if f.Supports(f.Active) {
		return nil
	}
	return &FormatError{f}
}

// FormatError says that a node's program does not support the active format of its cluster.
type FormatError struct{ Formats }

func (err *FormatError) Error() string {
	if err.Active < err.Oldest {
		return fmt.Sprintf("this node needs format %d, because it knows of no later finalization, but its program runs formats %d to %d: "+
			"install a release that runs formats %[1]d and %[4]d, and finalize that upgrade first", err.Active, err.Oldest, err.Newest, err.Active+1)
	}
	return fmt.Sprintf("this node needs format %d, which its cluster has finalized, but its program runs only up to format %d: "+
		"install a release that runs format %[1]d, and keep the data directory", err.Active, err.Newest)
}

// FormatNotice answers a message of another format than the active one. Programs of all formats exchange it, so its
// encoding may gain fields, but never changes otherwise. It is also the disk record of a node's active format.
type FormatNotice struct {
	Formats         Formats
	SoftwareVersion string
}

// FormatNoticeTag starts a FormatNotice, where a message has its format.
const FormatNoticeTag = 0xff

// EncodeFormatNotice returns the payload that carries notice.
func EncodeFormatNotice(notice *FormatNotice) []byte {
	return AppendValue([]byte{FormatNoticeTag}, notice)
}

// DecodeFormatNotice reverses EncodeFormatNotice.
func DecodeFormatNotice(payload []byte) (notice FormatNotice, isNotice bool) {
	isNotice = len(payload) > 0 && payload[0] == FormatNoticeTag && DecodeValue(payload[1:], &notice) == nil
	return notice, isNotice && notice.Formats.Oldest >= FirstRollingFormat && notice.Formats.Newest >= notice.Formats.Oldest
}
