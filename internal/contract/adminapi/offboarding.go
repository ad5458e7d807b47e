package adminapi

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ReviewAccess lists the tokens and nodes that a departing person may control although they do not bear their name.
var ReviewAccess = Action[ReviewRequest, Review]{"access.review", "/v1/access/review"}

// ReviewRequest holds the decisions to keep tokens and nodes.
type ReviewRequest struct {
	// KeepTokens also covers the tokens and nodes that these tokens created. The ID of a revoked token covers
	// the tokens that it created. It holds for this request only.
	KeepTokens []string `json:"keep_tokens"`
	// KeepNodes makes the caller's token the sponsor of these nodes.
	KeepNodes []wire.NodeID `json:"keep_nodes"`
	// Holders are people whose tokens count as revoked already.
	Holders []string `json:"holders"`
	// ReplacesOwnToken makes the caller's token count as replaced already.
	ReplacesOwnToken bool `json:"replace_own_token,omitempty"`
	IsDryRun         bool `json:"dry_run"`
}

// Review lists what still needs a decision.
type Review struct {
	Tokens []Token `json:"tokens"`
	Nodes  []Node  `json:"nodes"`
	// KeptTokens are those of ReviewRequest.KeepTokens.
	KeptTokens []Token `json:"kept_tokens"`
	// IsComplete is false from a program before wire.SafetyFormat, which omits the write tokens that a replaced token created.
	IsComplete bool `json:"is_complete"`
}

// String leaves out KeepTokens, which may hold a secret that was pasted by mistake. The result names the tokens.
func (request ReviewRequest) String() string {
	return fmt.Sprintf("dry_run=%t keep_nodes=%v", request.IsDryRun, request.KeepNodes)
}

func (review Review) String() string {
	return fmt.Sprintf("undecided_tokens=%d undecided_nodes=%d kept_%s", len(review.Tokens), len(review.Nodes), TokenList{review.KeptTokens})
}
