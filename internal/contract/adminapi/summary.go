package adminapi

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// The String methods in this file are the text of the audit log.

// maxSummaryCount limits the tokens or nodes that one summary names.
const maxSummaryCount = 20

func summarizeItems[Item any](noun string, items []Item, format func(Item) string) string {
	var parts []string
	for _, item := range items[:min(len(items), maxSummaryCount)] {
		parts = append(parts, format(item))
	}
	if len(items) > maxSummaryCount {
		parts = append(parts, "...")
	}
	return fmt.Sprintf("%s=%d [%s]", noun, len(items), strings.Join(parts, "; "))
}

func listItems(noun string, items []string) string {
	return fmt.Sprintf("%s=%d [%s]", noun, len(items), strings.Join(items, "; "))
}

func (request CreateTokensRequest) String() string {
	return fmt.Sprintf("dry_run=%t ", request.IsDryRun) + summarizeItems("tokens", request.Tokens, func(token TokenSpecification) string {
		summary := fmt.Sprintf("holder=%.200s roles=%.40s prefix=%.200s", token.Holder, strings.Join(token.Roles, ","), strings.Join(token.ListPrefixes(), " "))
		if token.IsCreateOnly {
			summary += " create_only=true"
		}
		return summary + fmt.Sprintf(" lifetime=%v rate_limit=%d", time.Duration(token.LifetimeMilliseconds)*time.Millisecond, token.RateLimit)
	})
}

func (list TokenList) String() string {
	return summarizeItems("tokens", list.Tokens, func(token Token) string { return token.ID })
}

var (
	tokenIDPattern = regexp.MustCompile(`^[0-9a-f]{16}$`)
	secretPattern  = regexp.MustCompile(publicapi.TokenPrefix + `[\w-]{20,}`)
)

// RedactSecrets replaces each secret of a token that was pasted into text by mistake.
func RedactSecrets(text string) string {
	return secretPattern.ReplaceAllLiteralString(text, "[secret]")
}

// String leaves out malformed IDs, which may hold a secret that was pasted by mistake. The IDs come last, because an entry may be cut.
func (request RevokeTokensRequest) String() string {
	ids := make([]string, len(request.IDs))
	for index, id := range request.IDs {
		ids[index] = tokenIDPattern.FindString(id)
	}
	return fmt.Sprintf("dry_run=%t keep_created=%t holders=%v expired=%t replace_own=%t new_id=%s new_holder=%s force=%t "+
		"listed_roles=%.10q offboarding=%t accept_unknown_names=%t %s", request.IsDryRun,
		request.KeepsCreated, request.Holders, request.Expired, request.ReplacementSHA256 != "", tokenIDPattern.FindString(fmt.Sprintf("%.16s", request.ReplacementSHA256)),
		request.ReplacementHolder, request.IsForced, request.ListedRoles, request.IsOffboarding, request.AcceptsUnknownNames, listItems("ids", ids))
}

// String names every token of a committed revocation, because an import into a successor needs those IDs.
func (revocation Revocation) String() string {
	if revocation.IsDryRun {
		return TokenList{revocation.Tokens}.String()
	}
	ids := make([]string, len(revocation.Tokens))
	for index, token := range revocation.Tokens {
		ids[index] = token.ID
	}
	return fmt.Sprintf("pending_shards=%d %s", revocation.PendingShardCount, listItems("tokens", ids))
}

func (request AddNodesRequest) String() string {
	return fmt.Sprintf("%s replaces=%v", summarizeItems("nodes", request.Nodes, func(node Node) string {
		return fmt.Sprintf("%s public_url=%.200s host=%.200s zone=%.200s", node.Address, node.PublicURL, node.Host, node.Zone)
	}), request.Replaces)
}

func (selection NodeSelection) String() string {
	if len(selection.LostShards) > 0 {
		return fmt.Sprintf("nodes=%v lost_shards=%v", selection.IDs, selection.LostShards)
	}
	return fmt.Sprintf("nodes=%v", selection.IDs)
}

func (restore ShardRestore) String() string {
	return fmt.Sprintf("shard=%d generation=%d dry_run=%t", restore.Shard, restore.Generation, restore.IsDryRun)
}

func (request MaintenanceRequest) String() string {
	text := fmt.Sprintf("rotate=%t relocate=%t prefix=%s", request.Rotate, request.Relocate, request.Prefix)
	if len(request.FirstPrefixes) > 0 {
		text += fmt.Sprintf(" first_prefixes=%.200q", request.FirstPrefixes)
	}
	if request.Pause != nil {
		text += fmt.Sprintf(" pause=%t", *request.Pause)
	}
	if request.BlockedPercent != nil {
		text += fmt.Sprintf(" blocked_percent=%d", *request.BlockedPercent)
	}
	if request.FeedRetentionSeconds != nil {
		text += fmt.Sprintf(" feed_retention=%gs", *request.FeedRetentionSeconds)
	}
	if request.HasZoneLoss != nil {
		text += fmt.Sprintf(" zone_loss=%t", *request.HasZoneLoss)
	}
	return text
}

func (settings Settings) String() string {
	return fmt.Sprintf("rotate_before=%s relocate_before=%s paused=%t",
		settings.RotateBefore.Format(time.RFC3339), settings.RelocateBefore.Format(time.RFC3339), settings.IsRelocationPaused)
}

// String leaves out the placement.
func (explanation Explanation) String() string {
	return fmt.Sprintf("found=%t", explanation.Entry != nil)
}
