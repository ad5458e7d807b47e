package manage

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

// offboardOptions are the flags of "offboard".
type offboardOptions struct {
	*revokeOptions
	review   adminapi.ReviewRequest
	relayout adminapi.MaintenanceRequest
}

func newOffboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "offboard --holder NAME",
		Short: "Make everything that a departing person knows useless",
		Long: `Make everything that a departing person knows useless, in this order:

  1. Revoke every token that they held or issued.
  2. Start to move every group and all data: each --first-prefix first, then the most-read keys.
     List the other tokens and nodes that they may control, each of which needs a decision.
  3. Replace the key of every node, while the data moves.
  4. Move again what was placed under the old keys, and wait until nothing is exposed.

--dry-run lists the tokens and the decisions, and changes nothing. The exit code is 0 once all of it is
complete and no decision is open, and otherwise 2. To continue, run it again. Once your token has been
replaced, do so with the new token and without --new-token-file.`,
		Example: "  shiftkv offboard --holder contractor --first-prefix keys/ --new-token-file new.token",
	}
	options := offboardOptions{revokeOptions: addRevokeFlags(command), relayout: adminapi.MaintenanceRequest{Rotate: true, Relocate: true, Pause: new(false)}}
	flags := command.Flags()
	flags.Bool("no-tokens", false, "the person has no token left to revoke")
	command.MarkFlagsOneRequired("holder", "no-tokens")
	command.MarkFlagsMutuallyExclusive("holder", "no-tokens")
	flags.StringArrayVar(&options.relayout.FirstPrefixes, "first-prefix", nil, "relocate the keys with this prefix before the others; repeatable")
	flags.StringSliceVar(&options.review.KeepTokens, "keep-token", nil, "confirm that the person does not have the tokens with these `IDS`")
	keptNodes := flags.StringArray("keep-node", nil, "confirm that the person does not control the nodes with these `IDS`")
	return setWaitingRunner(command, func(ctx context.Context, s *session, _ []string) (err error) {
		options.review.KeepNodes, err = adminapi.ParseNodeIDs(*keptNodes)
		if err := errors.Join(err, admin.CheckMaintenancePrefixes(options.relayout)); err != nil {
			return err
		}
		if options.request.IsDryRun {
			return s.previewOffboarding(ctx, options)
		}
		return s.runOffboarding(ctx, options)
	})
}

func (s *session) previewOffboarding(ctx context.Context, options offboardOptions) error {
	if _, err := s.startRevocation(ctx, *options.revokeOptions, false); err != nil {
		return err
	}
	options.review.Holders, options.review.IsDryRun = options.request.Holders, true
	options.review.ReplacesOwnToken = options.newTokenPath != ""
	_, err := s.reviewAccess(ctx, options.review)
	return err
}

func (s *session) runOffboarding(ctx context.Context, options offboardOptions) error {
	s.reportf("Step 1 of 4: revoke the tokens")
	revocation, err := s.startRevocation(ctx, *options.revokeOptions, false)
	if err != nil {
		return err
	}
	if options.newTokenPath == "" {
		s.reportf("Your own token stays valid. If the person may have seen it, run this again with --no-tokens and --new-token-file.")
	}
	// The commit alone keeps the tokens from the layout, so the data does not wait for a blocked shard or node.
	s.reportf("Step 2 of 4: start to move the groups and the data")
	settings, err := sendAction(ctx, s, adminapi.RequestMaintenance, options.relayout)
	if err != nil {
		return err
	}
	review, err := s.reviewAccess(ctx, options.review)
	if err != nil {
		return err
	}
	s.reportf("Step 3 of 4: replace the node keys")
	selectedIDs, err := s.listNodeIDs(ctx)
	if err != nil {
		return err
	}
	replacedCount, err := s.replaceKeys(ctx, selectedIDs)
	if err != nil && !errors.Is(err, errOldKeys) {
		return err
	}
	// A key or a decision that changes from now on is too late for this cutoff.
	incomplete := errors.Join(err, checkDecisionsMade(review))
	if replacedCount > 0 {
		if settings, err = sendAction(ctx, s, adminapi.RequestMaintenance, options.relayout); err != nil {
			return errors.Join(err, incomplete)
		}
	}
	cutoff := settings.RelayoutCutoff
	s.reportf("Step 4 of 4: move what was placed under the old keys. To follow it after an interruption, run:\n"+
		"  shiftkv exposure --cutoff %s --wait", formatCutoff(cutoff))
	if err = s.finishRevocation(ctx, revocation); err == nil {
		err = s.waitUntilHidden(ctx, settings.RelayoutVersion)
	}
	if err == nil && incomplete == nil {
		err = s.checkNoOldKeys(ctx)
	}
	if err := errors.Join(err, incomplete); err != nil {
		return err
	}
	return s.printCertifiedCutoff(cutoff)
}

// checkNoOldKeys covers the nodes that were added during the offboarding, each of which replaces its key before it joins.
func (s *session) checkNoOldKeys(ctx context.Context) error {
	roster, err := callAdmin(ctx, s, (*adminapi.Client).GetRoster)
	if err != nil {
		return err
	}
	return checkKeysReplaced(selectIDs(roster, adminapi.Node.HasOldKey))
}
