package manage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

func newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the tokens, without their secrets"}
	holder := command.Flags().String("holder", "", "list only the tokens that this person holds")
	isJSON := addJSONFlag(command)
	return setRunner(command, func(ctx context.Context, s *session, _ []string) error {
		list, err := callAdmin(ctx, s, (*adminapi.Client).ListTokens)
		if err != nil {
			return err
		}
		list.Tokens = slices.DeleteFunc(list.Tokens, func(token adminapi.Token) bool {
			return *holder != "" && !admin.IsSamePerson(token.Holder, *holder)
		})
		if *isJSON {
			return s.printJSON(list)
		}
		return printTokens(s.output, list.Tokens)
	})
}

func printTokens(output io.Writer, tokens []adminapi.Token) error {
	table := newTable(output)
	fmt.Fprintln(table, "ID\tHOLDER\tROLES\tPREFIX\tEXPIRES\tRATE LIMIT\tISSUERS")
	for _, token := range tokens {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", formatText(token.ID), formatText(token.Holder), formatRoles(token.Roles, token.IsCreateOnly),
			formatPrefixes(token.Prefixes), formatTime(token.ExpiresAt), formatLimit(token.RateLimit), formatText(cmp.Or(strings.Join(token.Issuers, " > "), "-")))
	}
	return table.Flush()
}

// revokeOptions are the flags that "token revoke" and "offboard" share.
type revokeOptions struct {
	request      adminapi.RevokeTokensRequest
	newTokenPath string
}

func addRevokeFlags(command *cobra.Command) *revokeOptions {
	options, flags := new(revokeOptions), command.Flags()
	flags.StringArrayVar(&options.request.Holders, "holder", nil, "revoke every token that this person held or issued, directly or not; repeatable")
	flags.StringVar(&options.newTokenPath, "new-token-file", "", "replace your own token too, and store its replacement in this new `FILE`")
	flags.StringVar(&options.request.ReplacementHolder, "new-holder", "", "holder of the token in --new-token-file (default: the holder of your token)")
	flags.BoolVar(&options.request.IsDryRun, "dry-run", false, "list the tokens to revoke, and change nothing")
	return options
}

func newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke [ID...]",
		Short: "Revoke tokens, and wait until no shard accepts them",
		Long: `Revoke tokens, print them, and wait until no shard accepts them.

An ID also selects the replacements of that token, and all that they created, directly or not, except through
your own token. What the cluster's first token created is selected only by --holder cluster-init, so its ID needs --keep-created.
--dry-run shows the selection.

"shiftkv token list" shows the IDs. After an interruption, --finish completes the revocation.`,
		Args: cobra.ArbitraryArgs,
	}
	options := addRevokeFlags(command)
	command.Flags().BoolVar(&options.request.Expired, "expired", false, "remove the tokens that have expired")
	command.Flags().BoolVar(&options.request.IsForced, "force", false, "revoke even the last admin token, which cannot be undone")
	command.Flags().BoolVar(&options.request.KeepsCreated, "keep-created", false, "keep the tokens that the tokens with these IDs created")
	command.Flags().BoolVar(&options.request.IsForRetiredCluster, "retired", false, "revoke in a retired cluster, which changes nothing in its successor")
	isFinish := command.Flags().Bool("finish", false, "only complete earlier revocations")
	isJSON := addJSONFlag(command)
	return setWaitingRunner(command, func(ctx context.Context, s *session, ids []string) error {
		options.request.IDs, options.request.RevokesImports = ids, len(options.request.Holders) > 0
		if len(ids)+len(options.request.Holders) == 0 && !options.request.Expired && options.newTokenPath == "" && !*isFinish {
			return errors.New("name the tokens to revoke: give their IDs, --holder or --expired")
		}
		revocation, err := s.startRevocation(ctx, *options, *isJSON)
		if err != nil || options.request.IsDryRun {
			return err
		}
		return s.finishRevocation(ctx, revocation)
	})
}

// startRevocation commits the revocation, and prints its tokens. If it replaces the caller's token, the session
// continues with the new one.
func (s *session) startRevocation(ctx context.Context, options revokeOptions, isJSON bool) (adminapi.Revocation, error) {
	if options.request.ReplacementHolder != "" && options.newTokenPath == "" {
		return adminapi.Revocation{}, errors.New("--new-holder needs --new-token-file")
	}
	revocation, err := s.commitRevocation(ctx, options)
	if err != nil {
		return revocation, err
	}
	if isJSON {
		err = s.printJSON(revocation)
	} else if len(revocation.Tokens) > 0 {
		err = printTokens(s.output, revocation.Tokens)
	}
	if options.request.IsDryRun {
		s.reportf("Tokens that would be revoked: %d. Nothing has changed.", len(revocation.Tokens))
	}
	return revocation, err
}

// finishRevocation returns nil once every shard has confirmed revocation.
func (s *session) finishRevocation(ctx context.Context, revocation adminapi.Revocation) error {
	if revocation.PendingShardCount > 0 {
		err := s.waitUntil(ctx, func() (bool, string, error) {
			pending, err := sendAction(ctx, s, adminapi.RevokeTokens, adminapi.RevokeTokensRequest{})
			return pending.PendingShardCount == 0, fmt.Sprintf("shards that have not confirmed the revocation: %d", pending.PendingShardCount), err
		})
		if err != nil {
			return fmt.Errorf(`the revocation is incomplete, so run "shiftkv token revoke --finish": %w`, err)
		}
	}
	s.reportf("Tokens revoked: %d. No shard accepts a revoked token.", len(revocation.Tokens))
	if len(revocation.Predecessors) > 0 && slices.ContainsFunc(revocation.Tokens, func(token adminapi.Token) bool { return !slices.Equal(token.Roles, []string{"write"}) }) {
		s.reportf(`If the retired cluster %s still runs, its tokens can read its audit log. Revoke them there with "shiftkv token revoke --retired".`, revocation.Predecessors[0])
	}
	return nil
}

// sendRevocation omits RevokesImports for a node of the previous release, which rejects that field, and knows no importers.
func sendRevocation(ctx context.Context, client *adminapi.Client, request adminapi.RevokeTokensRequest) (adminapi.Revocation, error) {
	revocation, err := adminapi.RevokeTokens.Send(ctx, client, request)
	if request.RevokesImports && errors.Is(err, publicapi.ErrMalformedRequest) {
		request.RevokesImports = false
		return adminapi.RevokeTokens.Send(ctx, client, request)
	}
	return revocation, err
}

func (s *session) commitRevocation(ctx context.Context, options revokeOptions) (adminapi.Revocation, error) {
	request := options.request
	var secret string
	if options.newTokenPath != "" {
		var err error
		if secret, request.ReplacementSHA256, err = s.newSecret(ctx); err != nil {
			return adminapi.Revocation{}, err
		}
	}
	if request.IsDryRun || secret == "" && len(request.IDs)+len(request.Holders)+len(request.ListedRoles) == 0 {
		return callAdmin(ctx, s, func(client *adminapi.Client, ctx context.Context) (adminapi.Revocation, error) {
			return sendRevocation(ctx, client, request)
		})
	}
	if _, err := os.Lstat(options.newTokenPath); err == nil {
		return adminapi.Revocation{}, fmt.Errorf("%[1]s already exists, and may hold your only valid token. If \"shiftkv token list --token-file %[1]s\" works, "+
			"continue with that token and without --new-token-file and --new-holder. Otherwise, name another file", options.newTokenPath)
	}
	// A dry run finds the refusals before the file exists, and names the tokens even if the response is lost. The file is
	// never deleted: no response proves that no other copy of the request has been, or will be, committed.
	var preview *adminapi.Revocation
	revocation, err := callAdmin(ctx, s, func(client *adminapi.Client, ctx context.Context) (adminapi.Revocation, error) {
		if preview == nil {
			dryRun := request
			dryRun.IsDryRun = true
			selection, err := sendRevocation(ctx, client, dryRun)
			if err == nil && secret != "" {
				// The new secret is durable before the old one stops working.
				err = config.CreateFile(options.newTokenPath, []byte(secret+"\n"), 0o600)
			}
			if err != nil {
				return selection, err
			}
			preview = &selection
		}
		return sendRevocation(ctx, client, request)
	})
	if preview == nil {
		return revocation, err
	}
	if secret != "" {
		s.settings = s.settings.WithToken(secret)
		if errors.Is(err, publicapi.ErrUnauthenticated) {
			revocation, err = sendAction(ctx, s, adminapi.RevokeTokens, adminapi.RevokeTokensRequest{})
		}
		if err != nil {
			return revocation, fmt.Errorf("the outcome is unknown, so keep both your old token and %s: %w", options.newTokenPath, err)
		}
		s.reportf("Your token is revoked. From now on, use --token-file %s.", options.newTokenPath)
	} else if errors.Is(err, publicapi.ErrUnauthenticated) {
		err = fmt.Errorf(`your token was valid when this command started, so the revocation may have taken effect and included it. `+
			`With another token, check "shiftkv token list" and run "shiftkv token revoke --finish": %w`, err)
	}
	if len(revocation.Tokens) == 0 {
		revocation.Tokens, revocation.ListedCount = preview.Tokens, preview.ListedCount
	}
	return revocation, err
}
