package backup

import (
	"errors"
	"math"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Preference selects a surviving state or a backup if each may have writes that the other lacks. It implements pflag.Value.
type Preference string

// The preferences. The zero value refuses such a pair.
const (
	PreferSurvivors Preference = "survivors"
	PreferBackup    Preference = "backup"
)

// PreferenceUsage is the help text of a flag of type Preference.
const PreferenceUsage = "if a surviving state and the backup cannot be ordered, keep the `SOURCE` survivors or backup, and lose the writes that only the other has"

func (preference *Preference) String() string { return string(*preference) }

// Type implements pflag.Value.
func (*Preference) Type() string { return "source" }

// Set implements pflag.Value.
func (preference *Preference) Set(text string) error {
	if *preference = Preference(text); *preference != PreferSurvivors && *preference != PreferBackup {
		return errors.New("expected survivors or backup")
	}
	return nil
}

// GetVersionBounds returns BackupVersion and BackupEndVersion of adminapi.ShardRestore. It compares no times, because the
// clock of the backup's machine may have been wrong.
func (summary *Summary) GetVersionBounds(shard int, preference Preference) (first, end wire.Version) {
	start, hasStart := summary.StartVersions[shard]
	if end = math.MaxUint64; summary.ShardVersions != nil {
		// The changes that an import adds to an archive can have versions below the counter of their commit.
		end = wire.Version(max(summary.ShardVersions[shard], start))
	}
	if hasStart {
		first = min(wire.Version(start)+1, end)
	}
	switch preference {
	case PreferSurvivors:
		return first, first
	case PreferBackup:
		return end, end
	default:
		return first, end
	}
}
