package manage

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/cli/tokenfile"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
)

func newTokenExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export FILE",
		Short: "Write the hashes and rights of all tokens to a file",
		Long: `Write the hashes and rights of all tokens to FILE, for "shiftkv token import" in a successor cluster. It has no secret, and is signed like a backup.
The command uses the public URLs, and needs one available shard and the role backup or admin.

Only the file of a retired cluster is final. Any other lacks the revocations that follow it.`,
		Example: "  shiftkv token export tokens.json",
		Args:    cobra.ExactArgs(1),
	}
	signing.AddSigningFlag(command)
	return setRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		key, err := signing.LoadSigningKey(command)
		if err != nil {
			return err
		}
		// The export follows the retirement, when any other command may have moved to the successor.
		cluster, err := s.settings.WithoutRecordedMove().NewWriteClient()
		if err != nil {
			return err
		}
		defer cluster.Close()
		ctx, cancel := context.WithTimeout(ctx, s.settings.Timeout)
		defer cancel()
		snapshot, err := cluster.GetTokenSnapshot(ctx, client.TokenSnapshot{})
		if err == nil {
			// A node of format 7 refuses the request, and has no jobs.
			if err := tokenfile.AddJobs(ctx, cluster, &snapshot, arguments[0], key); err != nil && !errors.Is(err, publicapi.ErrMalformedRequest) {
				s.reportf("The file lacks the current jobs, so a successor may run an import or a restore again: %v", err)
			}
			err = tokenfile.Save(arguments[0], snapshot, key)
		}
		if err != nil {
			return fmt.Errorf("export the tokens: %w", err)
		}
		state := "The file is final."
		if snapshot.SuccessorID == "" {
			state = "The cluster is not retired, so the file lacks later revocations."
		} else if snapshot.IsRetirementPending {
			state = `The retirement is incomplete, so the file opens no successor: repeat "shiftkv cluster retire", and export again.`
		}
		s.reportf("Exported %d tokens of cluster %s. %s", len(snapshot.Tokens), snapshot.ClusterID, state)
		return nil
	})
}

type tokenImportOptions struct {
	revocation                        adminapi.RevokeTokensRequest
	keptIDs                           []string
	acceptsLaterRevocations, isDryRun bool
}

func newTokenImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Take over the tokens of this cluster's predecessor",
		Long: `Store the tokens in FILE, which is from "shiftkv token export" or the tokens.json of an archive. Their secrets then work here.
The command needs an unrestricted token, which counts as their creator too. It can be repeated. The successor accepts writes from then on.
After an offboarding in this cluster, it stores only the new tokens that --keep-token selects.

The file must be from after "shiftkv cluster retire", so that it has every revocation. If the old cluster is lost, list
the revocations since the file's time with --revoked and --revoked-holder, and add --accept-later-revocations.
That imports only the tokens whose one role is write. A later import of a final file revokes those that it lacks.`,
		Example: "  shiftkv token import tokens.json",
		Args:    cobra.ExactArgs(1),
	}
	var options tokenImportOptions
	flags := command.Flags()
	flags.StringSliceVar(&options.revocation.IDs, "revoked", nil, "leave out the tokens with these `IDS`, their replacements and what they created")
	flags.StringArrayVar(&options.revocation.Holders, "revoked-holder", nil, "leave out every token that this person held or issued; repeatable")
	flags.BoolVar(&options.revocation.KeepsCreated, "keep-created", false, "import the tokens that those of --revoked created")
	flags.StringSliceVar(&options.keptIDs, "keep-token", nil, "after an offboarding, confirm that the person has no copy of the tokens with these `IDS`, or of those that they created; also keeps a listed token that may have been revoked, and what the token of a --revoked-holder has imported")
	flags.BoolVar(&options.acceptsLaterRevocations, "accept-later-revocations", false, "accept a file that is not final: a token that was revoked later, and is not left out, works again")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "check and count the tokens, but store none")
	signing.AddVerificationFlags(command)
	return setRunner(command, func(ctx context.Context, s *session, arguments []string) error {
		key, err := signing.LoadVerificationKey(command)
		if err != nil {
			return err
		}
		snapshot, err := tokenfile.Load(arguments[0], key)
		if err != nil {
			return err
		}
		return s.importTokens(ctx, snapshot, options)
	})
}

func (s *session) importTokens(ctx context.Context, snapshot client.TokenSnapshot, options tokenImportOptions) error {
	node, err := callAdmin(ctx, s, (*adminapi.Client).GetNodeStatus)
	if err != nil {
		return err
	}
	isFinal := snapshot.SuccessorID == node.ClusterID
	if !isFinal && !options.acceptsLaterRevocations {
		return fmt.Errorf("nothing was imported, because the file may have tokens that were revoked after %s. Retire cluster %s in favor of this one, and export again. "+
			`If it is lost, issue new tokens, or see "shiftkv token import --help"`, formatTime(snapshot.ConfirmedAt), snapshot.ClusterID)
	}
	records, revocation, err := s.selectImportedTokens(ctx, snapshot.Tokens, options, isFinal)
	if err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	request := adminapi.ImportTokensRequest{ClusterID: snapshot.ClusterID, SuccessorID: snapshot.SuccessorID, AcceptsLaterRevocations: options.acceptsLaterRevocations}
	request.IsRetirementPending, request.RetiredPredecessors = snapshot.IsRetirementPending, snapshot.RetiredPredecessors
	// A program of format 7 records no jobs, and refuses these fields.
	if request.KeepTokens, request.IsDryRun = options.keptIDs, true; node.ProgramFormat >= wire.SafetyFormat {
		request.Jobs, request.Restores = snapshot.Jobs, snapshot.Restores
	}
	// The node checks every token before the first change.
	total, err := s.sendTokenRecords(ctx, request, records)
	if err == nil && len(revocation.IDs)+len(revocation.Holders) > 0 {
		// The cluster selects what these names have replaced or created since an earlier import, and remembers them for later ones.
		revocation.IsDryRun = options.isDryRun
		err = s.revokeTokens(ctx, revocation)
	}
	if err == nil && len(records) == 0 {
		err = errors.New("no token remains")
	}
	if err != nil {
		return fmt.Errorf("nothing was imported: %w", err)
	}
	if request.IsDryRun = options.isDryRun; !request.IsDryRun {
		if total, err = s.storeTokenRecords(ctx, request, records); err != nil {
			if err = fmt.Errorf("import the tokens: %w", err); isFinal {
				// A full catalog must not keep the tokens that the predecessor has revoked.
				err = errors.Join(err, s.revokeProvisionalTokens(ctx, records, false))
			}
			return err
		}
	}
	if len(total.UndecidedIDs) > 0 {
		s.reportf("Leaving out %d tokens, because this cluster has had an offboarding, and the person may have copied them, or because an earlier revocation here may include them. "+
			"Issue new ones, or repeat the import with --keep-token for each that was not revoked or copied:\n%s", len(total.UndecidedIDs), strings.Join(total.UndecidedIDs, "\n"))
	}
	s.reportPredecessorState(total.AwaitsRetirement, total.MayPredecessorRun)
	format := "Imported %d tokens. Left out %d that this cluster has revoked.\n"
	if options.isDryRun {
		format = "Would import %d tokens, and leave out %d that this cluster has revoked.\n"
	}
	if _, err = fmt.Fprintf(s.output, format, total.StoredCount, total.RevokedCount); err == nil && isFinal {
		err = s.revokeProvisionalTokens(ctx, records, options.isDryRun)
	}
	if err == nil && len(total.ConflictingIDs) > 0 {
		err = fmt.Errorf(`%d tokens were left out, because different tokens of this cluster have their IDs. Find the creators of those in "shiftkv token list", `+
			`run "shiftkv token revoke --keep-created %s", and repeat the import`, len(total.ConflictingIDs), strings.Join(total.ConflictingIDs, " "))
	}
	return err
}

// storeTokenRecords is sendTokenRecords, and waits while the shards refuse the write IDs of the jobs after a recovery.
// No token may work before its jobs are recorded.
func (s *session) storeTokenRecords(ctx context.Context, request adminapi.ImportTokensRequest, records []publicapi.TokenRecord) (adminapi.ImportedTokens, error) {
	const retryDelay = 15 * time.Second
	for deadline := time.Now().Add(wire.MaxWriteIDLead + time.Minute); ; {
		total, err := s.sendTokenRecords(ctx, request, records)
		if !errors.Is(err, publicapi.ErrWriteIDExpired) || time.Now().After(deadline) {
			return total, err
		}
		s.reportf("Retrying in %v, because the shards refuse the predecessor's jobs for up to %v after a recovery.", retryDelay, wire.MaxWriteIDLead)
		if err := sleep(ctx, retryDelay); err != nil {
			return total, err
		}
	}
}

// sendTokenRecords sends request with each batch of records, and adds up the results.
func (s *session) sendTokenRecords(ctx context.Context, request adminapi.ImportTokensRequest, records []publicapi.TokenRecord) (total adminapi.ImportedTokens, _ error) {
	for request.Tokens = range slices.Chunk(records, adminapi.MaxTokensPerRequest) {
		result, err := sendAction(ctx, s, adminapi.ImportTokens, request)
		if err != nil {
			return total, err
		}
		result.StoredCount, result.RevokedCount = total.StoredCount+result.StoredCount, total.RevokedCount+result.RevokedCount
		result.UndecidedIDs = append(total.UndecidedIDs, result.UndecidedIDs...)
		result.ConflictingIDs = append(total.ConflictingIDs, result.ConflictingIDs...)
		total, request.Jobs, request.Restores = result, nil, nil
	}
	return total, nil
}

// revokeProvisionalTokens revokes the tokens from an earlier snapshot that finalRecords lacks.
func (s *session) revokeProvisionalTokens(ctx context.Context, finalRecords []publicapi.TokenRecord, isDryRun bool) error {
	isFinal := map[string]bool{}
	for _, record := range finalRecords {
		isFinal[record.SHA256[:2*wire.TokenIDSize]] = true
	}
	list, err := callAdmin(ctx, s, (*adminapi.Client).ListTokens)
	if err != nil {
		return err
	}
	// A provisional token can only write, so it has created none.
	request := adminapi.RevokeTokensRequest{KeepsCreated: true, IsDryRun: isDryRun}
	for _, token := range list.Tokens {
		if token.IsProvisional && !isFinal[token.ID] {
			request.IDs = append(request.IDs, token.ID)
		}
	}
	if len(request.IDs) == 0 {
		return nil
	}
	s.reportf("An earlier import has stored %d tokens that this final file lacks.", len(request.IDs))
	return s.revokeTokens(ctx, request)
}

func (s *session) revokeTokens(ctx context.Context, request adminapi.RevokeTokensRequest) error {
	revocation, err := s.startRevocation(ctx, revokeOptions{request: request}, false)
	if err != nil || request.IsDryRun {
		return err
	}
	return s.finishRevocation(ctx, revocation)
}

// selectImportedTokens also returns the revocation of the tokens that options exclude.
func (s *session) selectImportedTokens(
	ctx context.Context, records []publicapi.TokenRecord, options tokenImportOptions, isFinal bool,
) (selected []publicapi.TokenRecord, revocation adminapi.RevokeTokensRequest, err error) {
	tokens := make([]wire.Token, len(records))
	for index, record := range records {
		if tokens[index], err = record.ToToken(); err != nil {
			return nil, revocation, err
		}
	}
	options.revocation.KeepTokens = options.keptIDs
	selection, err := admin.SelectImportedTokens(tokens, options.revocation)
	if err == nil {
		err = s.checkImportRevocation(ctx, selection, options.revocation.IDs)
	}
	if err != nil {
		return nil, revocation, err
	}
	for _, token := range selection.Duplicates {
		s.reportf("Leaving out a token of %q, whose hash was chosen to have the ID %s, and belongs to no secret.", token.Holder, admin.GetTokenID(token.Hash))
	}
	if excludedCount := len(records) - len(selection.Duplicates) - len(selection.Tokens); excludedCount > 0 {
		s.reportf("Leaving out %d tokens for --revoked and --revoked-holder.", excludedCount)
	}
	for _, token := range selection.Tokens {
		if isFinal || token.Roles == wire.RoleWrite {
			selected = append(selected, publicapi.NewTokenRecord(token))
		} else {
			s.reportf("Leaving out token %s of %q, which has another role than write. Issue a new one.", admin.GetTokenID(token.Hash), token.Holder)
		}
	}
	return selected, selection.Revocation, nil
}

// checkImportRevocation refuses a name that neither the file nor the cluster knows, and the revocation of the caller's token.
func (s *session) checkImportRevocation(ctx context.Context, selection admin.ImportSelection, requestedIDs []string) error {
	secret, err := s.settings.GetToken()
	if err != nil {
		return err
	}
	if ownID := admin.GetTokenID(auth.HashSecret(secret)); slices.Contains(selection.Revocation.IDs, ownID) {
		return fmt.Errorf("--revoked or --revoked-holder selects your own token, %s: import with another one", ownID)
	}
	unmatched := selection.Unmatched
	if len(unmatched.IDs)+len(unmatched.Holders) == 0 {
		return nil
	}
	if len(unmatched.IDs) > 0 && len(unmatched.IDs) < len(requestedIDs) {
		s.reportf("The file lacks %d of the IDs of --revoked. A position in an error counts only those.", len(unmatched.IDs))
	}
	_, err = sendAction(ctx, s, adminapi.RevokeTokens, unmatched)
	return err
}
