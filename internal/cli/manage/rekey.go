package manage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// keyStallTimeout is how long a key replacement may make no progress. It exceeds the nodes' own timeouts.
const keyStallTimeout = 40 * time.Second

func newRekeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rekey [ID...]",
		Short: "Replace the keys of all nodes, or of some, without downtime",
		Long: `Make nodes generate new keys, and wait until peers refuse the old ones. No private key leaves its node.

The exit code is 2 if a node did not replace its key. It does so once it runs and reaches its peers.`,
		Args: cobra.ArbitraryArgs,
	}
	return setWaitingRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		ids, err := adminapi.ParseNodeIDs(arguments)
		if err == nil && len(ids) == 0 {
			ids, err = s.listNodeIDs(ctx)
		}
		if err != nil {
			return err
		}
		_, err = s.replaceKeys(ctx, ids)
		return err
	})
}

var errOldKeys = errors.New("peers still accept the old keys")

func checkKeysReplaced(pending []wire.NodeID) error {
	if len(pending) == 0 {
		return nil
	}
	return notMetError{fmt.Errorf(`%w of nodes %s. Start or unblock each, which then replaces its key, or remove it with "shiftkv node remove"`,
		errOldKeys, adminapi.FormatNodeIDs(pending))}
}

// listNodeIDs returns the IDs of the current roster.
func (s *session) listNodeIDs(ctx context.Context) ([]wire.NodeID, error) {
	roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
	if err != nil {
		return nil, err
	}
	return selectIDs(roster, func(adminapi.Node) bool { return true }), nil
}

func (s *session) replaceKeys(ctx context.Context, ids []wire.NodeID) (replacedCount int, _ error) {
	if _, err := sendAction(ctx, s, adminapi.ReplaceNodeKeys, adminapi.NodeSelection{IDs: ids}); err != nil {
		return 0, err
	}
	var pending []wire.NodeID
	lastStepCount, changedAt := 0, time.Now()
	err := s.waitUntil(ctx, func() (bool, string, error) {
		roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
		if err != nil {
			return false, "", err
		}
		stepCount := 0
		pending = selectIDs(roster, func(node adminapi.Node) bool {
			stepCount += len(node.PendingSteps)
			return node.HasOldKey() && slices.Contains(ids, node.ID)
		})
		if stepCount != lastStepCount {
			lastStepCount, changedAt = stepCount, time.Now()
		}
		progress := fmt.Sprintf("%d of %d nodes have replaced their key; steps left: %d", len(ids)-len(pending), len(ids), stepCount)
		return len(pending) == 0 || time.Since(changedAt) >= keyStallTimeout, progress, nil
	})
	if err != nil {
		return 0, err
	}
	return len(ids) - len(pending), checkKeysReplaced(pending)
}
