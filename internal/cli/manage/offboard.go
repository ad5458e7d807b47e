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

func newOffboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "offboard --holder NAME",
		Short: "Make everything that a departing person knows useless",
		Long: `Make everything that a departing person knows useless, in this order:

  1. Revoke every token that they held or issued. --dry-run lists those, and changes nothing.
  2. Replace the key of every node.
  3. Take the cutoff, and rotate every group.
  4. Relocate each --first-prefix, and then all data.

The exit code is 0 once all of it is complete. After an interruption, run it again with --no-tokens
instead of --holder, or continue with the commands that it printed.`,
		Example: "  shiftkv offboard --holder contractor --first-prefix keys/ --new-token-file new.token",
	}
	options := addRevokeFlags(command)
	command.Flags().Bool("no-tokens", false, "the person has no token left to revoke")
	command.MarkFlagsOneRequired("holder", "no-tokens")
	command.MarkFlagsMutuallyExclusive("holder", "no-tokens")
	prefixes := command.Flags().StringArray("first-prefix", nil, "relocate the keys with this prefix before the others; repeatable")
	return setWaitingRunner(command, func(ctx context.Context, s *session, _ []string) error {
		s.reportf("Step 1 of 4: revoke the tokens")
		if err := s.revokeTokens(ctx, *options, false); err != nil || options.request.IsDryRun {
			return err
		}
		if err := s.reportAdministrators(ctx); err != nil {
			return err
		}
		s.reportf("Step 2 of 4: replace the node keys")
		// A node that is down must not keep the data where it is.
		if err := s.replaceKeys(ctx, nil); err != nil && !errors.Is(err, errOldKeys) {
			return err
		}
		cutoff, err := s.hideLayout(ctx, *prefixes)
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintf(s.output, "Nothing is where it was at %s.\n", formatCutoff(cutoff)); err != nil {
			return err
		}
		roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
		if err != nil {
			return err
		}
		return checkKeysReplaced(selectIDs(roster, adminapi.Node.HasOldKey))
	})
}

// reportAdministrators exists because an administrator can create a token under any holder's name.
func (s *session) reportAdministrators(ctx context.Context) error {
	list, err := callAdmin(ctx, s, (*adminapi.Client).ListTokens)
	if err != nil {
		return err
	}
	s.reportf("These tokens have the admin role. Check that you know each of them:")
	return printTokens(s.progress, slices.DeleteFunc(list.Tokens, func(token adminapi.Token) bool { return !slices.Contains(token.Roles, "admin") }))
}

// hideLayout moves every group and object, and returns the cutoff.
func (s *session) hideLayout(ctx context.Context, firstPrefixes []string) (cutoff time.Time, err error) {
	settings, err := sendAction(ctx, s, adminapi.RequestMaintenance, adminapi.MaintenanceRequest{Rotate: true})
	if err != nil {
		return cutoff, err
	}
	cutoff = settings.RotateBefore
	s.reportf("Step 3 of 4: rotate every group. To continue after an interruption, run:\n"+
		"  shiftkv relocation start --cutoff %[1]s && shiftkv exposure --cutoff %[1]s --wait", formatCutoff(cutoff))
	s.reportf("Step 4 of 4: relocate the data")
	for _, prefix := range append(firstPrefixes, "") {
		request := adminapi.MaintenanceRequest{Relocate: true, Prefix: prefix, Cutoff: cutoff}
		if settings, err = sendAction(ctx, s, adminapi.RequestMaintenance, request); err != nil {
			return cutoff, err
		}
		if prefix == "" {
			break
		}
		s.reportf("Relocating the prefix %q", prefix)
		if err := s.waitForRelocation(ctx, settings); err != nil {
			return cutoff, err
		}
	}
	return cutoff, s.waitUntilHidden(ctx, cutoff)
}

func newRekeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rekey [ID...]",
		Short: "Replace the keys of all nodes, or of some, without downtime",
		Long: `Make nodes generate new keys, and wait until peers refuse the old ones. No private key leaves its node.

The exit code is 2 if a node did not replace its key. Give such a node the output of
"shiftkv cluster export" as its cluster file, and start it. It then replaces its key.`,
		Args: cobra.ArbitraryArgs,
	}
	return setWaitingRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		ids, err := parseNodeIDs(arguments)
		if err != nil {
			return err
		}
		return s.replaceKeys(ctx, ids)
	})
}

var errOldKeys = errors.New("peers still accept the old keys")

func checkKeysReplaced(pending []wire.NodeID) error {
	if len(pending) == 0 {
		return nil
	}
	return notMetError{fmt.Errorf(`%w of nodes %s. Copy the output of "shiftkv cluster export" to each and start it, or remove it with "shiftkv node remove"`,
		errOldKeys, formatNodeIDs(pending))}
}

// replaceKeys selects every node if ids is empty.
func (s *session) replaceKeys(ctx context.Context, ids []wire.NodeID) error {
	if len(ids) == 0 {
		roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
		if err != nil {
			return err
		}
		ids = selectIDs(roster, func(adminapi.Node) bool { return true })
	}
	if _, err := sendAction(ctx, s, adminapi.ReplaceNodeKeys, adminapi.NodeSelection{IDs: ids}); err != nil {
		return err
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
		return err
	}
	return checkKeysReplaced(pending)
}
