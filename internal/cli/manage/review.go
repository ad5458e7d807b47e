package manage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// layoutRoles are those whose tokens can see where groups or data are.
var layoutRoles = []string{"admin", "metrics"}

func checkRoleNames(names []string) error {
	for _, name := range names {
		if _, err := config.ParseRole(name); err != nil {
			return fmt.Errorf("invalid role %q in --revoke-listed: %w", name, err)
		}
	}
	return nil
}

// checkOwnToken requires a decision on the caller's token. The review trusts that token and what it has created, and lists
// every other one unless it is kept.
func (s *session) checkOwnToken(options offboardOptions) error {
	secret, err := s.settings.GetToken()
	if err != nil || options.newTokenPath != "" || options.keepsOwnToken || slices.Contains(options.review.KeepTokens, admin.GetTokenID(auth.HashSecret(secret))) {
		return err
	}
	return notMetError{errors.New("your own token and those that it created need a decision, because the person may have copied them: " +
		"replace yours with --new-token-file, which lists the others, or add --keep-own-token if the person has no copy of any")}
}

// startOffboardingRevocation commits or previews all of step 1 as one change of the catalog.
func (s *session) startOffboardingRevocation(ctx context.Context, options offboardOptions) (adminapi.Revocation, error) {
	if options.request.IsOffboarding = true; len(options.request.ListedRoles) > 0 {
		options.request.KeepTokens = options.review.KeepTokens
	}
	revocation, err := s.startRevocation(ctx, *options.revokeOptions, false)
	if errors.Is(err, publicapi.ErrMalformedRequest) {
		err = fmt.Errorf("%w. If that node runs an earlier release, offboard needs the --admin-url of an upgraded one", err)
	}
	return revocation, err
}

// reviewAccess applies the decisions in request, and prints what still needs one.
func (s *session) reviewAccess(ctx context.Context, request adminapi.ReviewRequest) (adminapi.Review, error) {
	review, err := sendAction(ctx, s, adminapi.ReviewAccess, request)
	if err == nil && len(review.Tokens) > 0 {
		s.reportf("The person may have these tokens, because neither your present token nor a kept one created them for a named holder.\n" +
			`Revoke them with --revoke-listed ROLES or "shiftkv token revoke ID", or keep one and what it created with --keep-token ID:`)
		err = printTokens(s.progress, review.Tokens)
		s.reportCreators(review.Tokens)
	}
	if err != nil || len(review.Nodes) == 0 {
		return review, err
	}
	s.reportf("These nodes were moved with peer_addresses, or added or changed with a token that is revoked, undecided or unknown. A node sees the whole layout.\n" +
		`Remove each with "shiftkv node remove ID", or keep it with --keep-node ID if you control its machine:`)
	table := newTable(s.progress)
	fmt.Fprintln(table, "ID\tADDRESS\tPUBLIC URL\tADDED BY\tTOKEN")
	for _, node := range review.Nodes {
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\n", node.ID, formatText(node.Address), formatText(node.PublicURL),
			formatText(cmp.Or(node.AddedBy, "-")), formatText(cmp.Or(node.SponsorToken, "-")))
	}
	return review, table.Flush()
}

func (s *session) reportCreators(tokens []adminapi.Token) {
	createdCounts, importedCounts := map[string]int{}, map[string]int{}
	for _, token := range tokens {
		creatorID := ""
		if len(token.Ancestors) > 0 {
			creatorID = token.Ancestors[len(token.Ancestors)-1]
			createdCounts[creatorID]++
		}
		if ids := token.LocalAncestors; len(ids) > 0 && ids[len(ids)-1] != creatorID {
			importedCounts[ids[len(ids)-1]]++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(createdCounts)) {
		s.reportf("Token %[1]s created %[2]d of them. If the person has a copy neither of it nor of them, --keep-token %[1]s keeps those whose holder it named.", id, createdCounts[id])
	}
	for _, id := range slices.Sorted(maps.Keys(importedCounts)) {
		s.reportf("Token %s imported %d of them, and could have forged their creators. Keeping a creator keeps those only if you keep that token too.", id, importedCounts[id])
	}
}

func checkDecisionsMade(review adminapi.Review) error {
	if !review.IsComplete {
		return notMetError{errors.New("the offboarding is not complete, because a node of an earlier release has reviewed the tokens, and omits some: repeat the command with the --admin-url of an upgraded node")}
	}
	if len(review.Tokens)+len(review.Nodes) == 0 {
		return nil
	}
	return notMetError{fmt.Errorf(`the offboarding is not complete: %d tokens and %d nodes, listed above, need a decision. `+
		"Make it, and repeat the command. After --new-token-file, use the new token and --keep-own-token",
		len(review.Tokens), len(review.Nodes))}
}
