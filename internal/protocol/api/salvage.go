package api

import (
	"errors"
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ErrSurvivorsSilent refuses a reset that could discard a newer state than it keeps.
var ErrSurvivorsSilent = errors.New("nodes of the roster that may have the shard's newest state do not answer")

// SilentSurvivorsError is ErrSurvivorsSilent with the nodes.
type SilentSurvivorsError struct {
	Nodes []wire.NodeID
}

func (e *SilentSurvivorsError) Error() string {
	return fmt.Sprintf("%v: %v", ErrSurvivorsSilent, e.Nodes)
}

// Unwrap returns ErrSurvivorsSilent.
func (e *SilentSurvivorsError) Unwrap() error { return ErrSurvivorsSilent }

// ErrBackupOrderUnknown refuses a reset or a survivor scan that would choose between a state and a backup that it cannot order.
var ErrBackupOrderUnknown = errors.New("the survivors' state and the backup may each have writes that the other lacks")

// ErrResetInProgress refuses a reset while the group of the last one is fetching its state.
var ErrResetInProgress = fmt.Errorf("%w, and is starting after a reset", ErrMembersRemain)

// SalvageRequest names the page of Shard that covers Start.
type SalvageRequest struct {
	Shard wire.ShardID
	Start string
	// RestoreGeneration names the shard's restore. If it is zero, the request only reports a lost page.
	RestoreGeneration wire.Generation
}

// SalvageResult is the result of one step.
type SalvageResult struct {
	// NextStart is the Start of the next step, unless IsComplete is set.
	NextStart  string
	IsComplete bool
	// Salvage has the shard's record in the last step. Without a RestoreGeneration, it also lists this step's page if that is lost.
	Salvage wire.Salvage
	// UndecidedRanges is that of the reset's source, in the last step.
	UndecidedRanges []wire.KeyRange
	// SourceVersion is the version of that source, or zero if the reset has none.
	SourceVersion wire.Version
}
