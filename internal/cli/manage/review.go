package manage

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
)

// reviewAccess applies the decisions in request, and prints what still needs one.
func (s *session) reviewAccess(ctx context.Context, request adminapi.ReviewRequest) (adminapi.Review, error) {
	review, err := sendAction(ctx, s, adminapi.ReviewAccess, request)
	if err == nil && len(review.Tokens) > 0 {
		s.reportf("Anyone may have these tokens: no other person named their holder or an issuer, or a token that created them is revoked or replaced.\n" +
			`Revoke each with "shiftkv token revoke ID", or keep it and what it created with --keep-token ID:`)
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
	counts := map[string]int{}
	for _, token := range tokens {
		if len(token.Ancestors) > 0 {
			counts[token.Ancestors[len(token.Ancestors)-1]]++
		}
	}
	for _, id := range slices.Sorted(maps.Keys(counts)) {
		s.reportf("Token %[1]s created %[2]d of them. If the person never used it, --keep-token %[1]s keeps those whose holder it named.", id, counts[id])
	}
}

func checkDecisionsMade(review adminapi.Review) error {
	if len(review.Tokens)+len(review.Nodes) == 0 {
		return nil
	}
	return notMetError{fmt.Errorf(`the offboarding is not complete: %d tokens and %d nodes, listed above, need a decision. Make it, and run "shiftkv offboard --no-tokens"`,
		len(review.Tokens), len(review.Nodes))}
}
