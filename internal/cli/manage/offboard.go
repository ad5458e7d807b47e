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
	jobName  string
	// keepsOwnToken confirms that the person has no copy of the caller's token, or of one that it created.
	keepsOwnToken bool
}

func newOffboardCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "offboard --holder NAME",
		Short: "Make everything that a departing person knows useless",
		Long: `Make everything that a departing person knows useless, in this order:

  1. Revoke every token that they held or issued, and replace yours.
  2. Start to move every group and all data: each --first-prefix first, then the most-read keys.
     List the other tokens and nodes that they may control, each of which needs a decision.
  3. Replace the key of every node, while the data moves.
  4. Move again what was placed under the old keys, and wait until nothing is exposed.

The person may have copied any token, so each one from before needs a decision, and so does your own.
--dry-run lists the tokens and the decisions, and changes nothing. The exit code is 0 once all of it is
complete and no decision is open, and otherwise 2. To continue, run it again. Once your token has been
replaced, do so with the new token, and with --keep-own-token instead of --new-token-file.`,
		Example: "  shiftkv offboard --holder contractor --first-prefix keys/ --new-token-file new.token --revoke-listed admin,metrics,backup",
	}
	options := offboardOptions{revokeOptions: addRevokeFlags(command), relayout: adminapi.MaintenanceRequest{Rotate: true, Relocate: true, Pause: new(false)}}
	flags := command.Flags()
	flags.Bool("no-tokens", false, "the person has no token left to revoke")
	command.MarkFlagsOneRequired("holder", "no-tokens")
	command.MarkFlagsMutuallyExclusive("holder", "no-tokens")
	flags.StringArrayVar(&options.relayout.FirstPrefixes, "first-prefix", nil, "relocate the keys with this prefix before the others; repeatable")
	flags.StringSliceVar(&options.review.KeepTokens, "keep-token", nil, "confirm that the person has no copy of the tokens with these `IDS`, or of those that they created")
	flags.BoolVar(&options.keepsOwnToken, "keep-own-token", false, "confirm that the person has no copy of your token, or of those that it created")
	command.MarkFlagsMutuallyExclusive("keep-own-token", "new-token-file")
	flags.StringSliceVar(&options.request.ListedRoles, "revoke-listed", nil, "revoke each token that needs a decision and has one of these `ROLES`")
	flags.StringVar(&options.jobName, "job", "", "`NAME` of this offboarding, which a repetition with --no-tokens needs to continue; a new one starts again")
	keptNodes := flags.StringArray("keep-node", nil, "confirm that the person does not control the nodes with these `IDS`")
	return setWaitingRunner(command, func(ctx context.Context, s *session, _ []string) (err error) {
		options.review.KeepNodes, err = adminapi.ParseNodeIDs(*keptNodes)
		if err := errors.Join(err, admin.CheckMaintenancePrefixes(options.relayout), checkRoleNames(options.request.ListedRoles)); err != nil {
			return err
		}
		if options.request.IsDryRun {
			return s.previewOffboarding(ctx, options)
		}
		return s.runOffboarding(ctx, options)
	})
}

func (s *session) previewOffboarding(ctx context.Context, options offboardOptions) error {
	revocation, err := s.startOffboardingRevocation(ctx, options)
	if err != nil {
		return err
	}
	options.review.Holders, options.review.IsDryRun = options.request.Holders, true
	options.review.ReplacesOwnToken = options.newTokenPath != ""
	_, err = s.reviewAccess(ctx, options.review)
	if err == nil && len(options.request.ListedRoles) > 0 {
		s.reportf("Listed tokens that --revoke-listed would revoke: %d.", revocation.ListedCount)
	}
	if undecided := s.checkOwnToken(options); undecided != nil {
		s.reportf("Decide first: %v", undecided)
	}
	return err
}

func (s *session) runOffboarding(ctx context.Context, options offboardOptions) error {
	s.reportf("Step 1 of 4: revoke the tokens")
	revocation, err := s.startOffboardingRevocation(ctx, options)
	mayResume := len(revocation.Tokens) == revocation.ListedCount
	if err != nil {
		return err
	}
	ownTokenErr := s.checkOwnToken(options)
	if ownTokenErr != nil {
		s.reportf("This run cannot succeed: %v", ownTokenErr)
	}
	settings, err := callAdmin(ctx, s, (*adminapi.Client).GetSettings)
	isResumed := false
	if err == nil && mayResume {
		isResumed, err = s.hasReachedLastStep(ctx, options, settings)
	}
	if err != nil {
		return err
	}
	// The commit alone keeps the tokens from the layout, so the data does not wait for a blocked shard or node.
	request := options.relayout
	if isResumed {
		s.reportf("Steps 2 and 3 of 4 are complete, and no token or key that sees the layout has changed since.")
		request = adminapi.MaintenanceRequest{Pause: request.Pause}
	} else {
		s.reportf("Step 2 of 4: start to move the groups and the data")
	}
	requested, err := sendAction(ctx, s, adminapi.RequestMaintenance, request)
	if err != nil {
		return err
	}
	if !isResumed {
		settings = requested
	}
	review, err := s.reviewAccess(ctx, options.review)
	if err != nil {
		return err
	}
	// A key or a decision that changes from now on is too late for this cutoff, unless it concerns a token that sees no layout.
	incomplete := errors.Join(ownTokenErr, checkDecisionsMade(review))
	isLayoutProtected := ownTokenErr == nil && len(review.Nodes)+len(admin.SelectTokenIDs(review.Tokens, layoutRoles)) == 0
	if !isResumed {
		replacedCount, err := s.replaceAllKeys(ctx)
		if err != nil && !errors.Is(err, errOldKeys) {
			return err
		}
		if incomplete = errors.Join(err, incomplete); replacedCount > 0 {
			options.relayout.SetsKeyCutoff = true
			if settings, err = s.requestLastRelayout(ctx, options, err == nil && isLayoutProtected && settings.RecordsRelayoutJob); err != nil {
				return errors.Join(err, incomplete)
			}
		}
	}
	return s.finishOffboarding(ctx, revocation, settings, incomplete)
}

func (s *session) replaceAllKeys(ctx context.Context) (replacedCount int, _ error) {
	s.reportf("Step 3 of 4: replace the node keys")
	selectedIDs, err := s.listNodeIDs(ctx)
	if err != nil {
		return 0, err
	}
	return s.replaceKeys(ctx, selectedIDs)
}

func (s *session) requestLastRelayout(ctx context.Context, options offboardOptions, isResumable bool) (adminapi.Settings, error) {
	if isResumable {
		job, err := s.computeOffboardingJob(ctx, options)
		if err != nil {
			return adminapi.Settings{}, err
		}
		options.relayout.Job = &job
	}
	return sendAction(ctx, s, adminapi.RequestMaintenance, options.relayout)
}

// finishOffboarding waits for the relayout of settings. incomplete, unless nil, says why its cutoff cannot be certified.
func (s *session) finishOffboarding(ctx context.Context, revocation adminapi.Revocation, settings adminapi.Settings, incomplete error) error {
	cutoff := settings.RelayoutCutoff
	if incomplete != nil {
		s.reportf("This run cannot succeed, but continues to move the data: %v", incomplete)
	}
	s.reportf("Step 4 of 4: move what was placed under the old keys. After an interruption, repeat the offboarding.\n"+
		"This shows only the move, and checks no token or node key:\n  shiftkv exposure --cutoff %s --wait", formatCutoff(cutoff))
	err := s.finishRevocation(ctx, revocation)
	if err == nil {
		err = s.waitUntilHidden(ctx, settings.RelayoutVersion)
	}
	if err == nil && incomplete == nil && settings.RelayoutJob != "" {
		_, err = sendAction(ctx, s, adminapi.RequestMaintenance, adminapi.MaintenanceRequest{Job: new("")})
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
