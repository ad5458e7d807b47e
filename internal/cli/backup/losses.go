package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// lossesPerFrame keeps a frame with the longest keys below maxFrameSize.
const lossesPerFrame = 1000

// SalvageReport marks a backup that was read from the survivors of a cluster, and says what it may lack.
type SalvageReport struct {
	LostNodes []wire.NodeID `json:"lost_nodes"`
	// CompleteBefore, unless zero, is a time before which the backup has every write outside Losses.
	CompleteBefore time.Time `json:"complete_before,omitzero"`
	// FallbackStartedAt, unless zero, is the start of the earlier backup that supplied FallbackKeyCount keys of Losses.
	FallbackStartedAt time.Time `json:"fallback_started_at,omitzero"`
	FallbackKeyCount  int64     `json:"fallback_key_count,omitempty"`
	// UndecidedPath, unless empty, names the file with the values of the undecided writes.
	UndecidedPath string `json:"undecided_file,omitempty"`
	// Losses is stored in frames of its own.
	Losses []Loss `json:"losses,omitempty"`
}

// Loss has keys of one shard that may be absent or stale.
type Loss struct {
	Shard int                `json:"shard"`
	Keys  publicapi.KeyRange `json:"keys"`
	Cause string             `json:"cause"`
}

// The values of Loss.Cause.
const (
	causeNoState      = "no_state"
	causeNoCopy       = "no_copy"
	causeUndecided    = "undecided"
	causeRestoring    = "restoring"
	causeDiverged     = "diverged"
	causeEarlierGroup = "earlier_group"
)

var causeDescriptions = map[string]string{
	causeNoState:      "no survivor has a state newer than the backup and the last restore, so all later writes are lost",
	causeNoCopy:       "no survivor has a copy of the page or the value",
	causeUndecided:    "a last change is omitted, which may have been reported as saved or as failed",
	causeRestoring:    "the state is from before the end of a restore",
	causeDiverged:     "the replicas had diverged",
	causeEarlierGroup: "no member of the last group survives, so all its writes are lost",
}

// FormatLines describes the report, which may be nil.
func (report *SalvageReport) FormatLines() string {
	if report == nil {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "This backup was salvaged without nodes %v, and lacks the writes that only they had.\n", report.LostNodes)
	if !report.CompleteBefore.IsZero() {
		fmt.Fprintf(&text, "It has every write from before %s, except for any keys listed below.\n", report.CompleteBefore.Format(time.RFC3339))
	}
	if len(report.Losses) > 0 {
		text.WriteString("These keys may be absent or stale:\n")
	}
	text.WriteString(formatLosses(report.Losses, report.UndecidedPath))
	if !report.FallbackStartedAt.IsZero() {
		fmt.Fprintf(&text, "The backup of %s supplied %d keys.\n", report.FallbackStartedAt.Format(time.RFC3339), report.FallbackKeyCount)
	}
	return text.String()
}

func formatLosses(losses []Loss, undecidedPath string) string {
	var text strings.Builder
	for _, loss := range losses {
		fmt.Fprintf(&text, "  shard %d: %v: %s\n", loss.Shard, loss.Keys, causeDescriptions[loss.Cause])
	}
	if undecidedPath != "" {
		fmt.Fprintf(&text, "The omitted changes are in %q. Write again those that their publishers confirm.\n", undecidedPath)
	}
	return text.String()
}

// finishWithLosses is finish for a salvaged backup, whose summary frame omits losses.
func (w *writer) finishWithLosses(losses []Loss) error {
	w.summary.Salvage.Losses = nil
	err := errors.Join(w.addLosses(losses), w.finish())
	w.summary.Salvage.Losses = losses
	return err
}

func (w *writer) addLosses(losses []Loss) error {
	for chunk := range slices.Chunk(losses, lossesPerFrame) {
		document, err := json.Marshal(chunk)
		if err == nil {
			err = w.writeFrame(append([]byte{lossesFrame}, document...))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
