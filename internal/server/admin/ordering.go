package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ticketLifetime exceeds the time for which a client waits for one attempt, by more than the error of the cluster time.
const ticketLifetime = 30 * time.Second

// Ticket is the state of the cluster before an action was sent.
type Ticket struct {
	// Version is zero if the system shard did not answer.
	Version wire.Version
	Time    wire.Timestamp
	// IsImplicit means that the request had no ticket, so it may have been sent at any time before this one.
	IsImplicit bool
}

func (ticket Ticket) String() string { return fmt.Sprintf("%d-%d", ticket.Version, ticket.Time) }

// ParseTicket is the inverse of Ticket.String.
func ParseTicket(text string) (ticket Ticket, _ error) {
	if _, err := fmt.Sscanf(text, "%d-%d", &ticket.Version, &ticket.Time); err != nil || ticket.String() != text {
		return ticket, publicapi.ErrMalformedRequest.WithDetail("%s must be the ticket from GET %s", adminapi.TicketHeader, adminapi.TicketPath)
	}
	return ticket, nil
}

// IssueTicket returns a ticket that follows every action that has been committed.
func (s *Service) IssueTicket(ctx context.Context) (ticket Ticket, _ error) {
	catalog, err := s.GetCatalog(ctx, true)
	if err == nil {
		ticket.Version = catalog.Version
	} else if !errors.Is(err, api.ErrUnavailable) {
		return ticket, err
	}
	ticket.Time, err = s.estimateClusterTime(ctx)
	return ticket, err
}

// ordering keeps an action from taking effect after a later one.
type ordering struct {
	ticket Ticket
	// The action is outdated once another has committed one of its subjects or dependencies. It commits only subjects.
	subjects, dependencies []string
	// offboardingSubject is set for an offboarding. Only that subject outdates it, because a thief could commit the others continually.
	offboardingSubject string
}

type orderingKey struct{}

func formatSubjects[Name any](kind string, names ...Name) (subjects []string) {
	for _, name := range names {
		subjects = append(subjects, fmt.Sprintf("%s/%v", kind, name))
	}
	return subjects
}

// getHolderSubject returns the subject of a revocation by holder whose token has no prefix.
func getHolderSubject(name string) string { return "holder/" + foldName(name) }

// getDelegateSubject returns the subject of a revocation by holder whose token has a prefix. No name contains issuerSeparator.
func getDelegateSubject(name string) string { return getHolderSubject(name) + issuerSeparator }

// getSubjects returns the fields of ordering for the request of an action. Creating or revoking one token needs no
// subject, because its tombstone is final.
func getSubjects(actor wire.Token, request any) (subjects, dependencies []string) {
	switch request := request.(type) {
	case adminapi.CreateTokensRequest:
		dependencies = []string{getHolderSubject(actor.Holder), getDelegateSubject(actor.Holder)}
		for _, token := range request.Tokens {
			dependencies = append(dependencies, getHolderSubject(token.Holder), getDelegateSubject(token.Holder))
		}
	case adminapi.RevokeTokensRequest:
		if request.IsDryRun {
			break
		}
		for _, holder := range request.Holders {
			subjects, dependencies = append(subjects, getHolderSubject(holder)), append(dependencies, getDelegateSubject(holder))
		}
		if actor.Prefix != "" {
			subjects, dependencies = dependencies, subjects
		}
	case adminapi.ReviewRequest:
		if !request.IsDryRun {
			subjects = formatSubjects("node", request.KeepNodes...)
		}
	case adminapi.AddNodesRequest:
		subjects = formatSubjects("node", request.Replaces...)
		for _, document := range request.Nodes {
			node, _ := parseNode(document) // AddNodes reports the error.
			subjects = append(subjects, "address/"+node.Address)
		}
	case adminapi.NodeSelection:
		subjects = formatSubjects("node", request.IDs...)
	case adminapi.MaintenanceRequest:
		if request.Relocate {
			subjects = append(subjects, "relocation")
		}
		if request.Pause != nil {
			subjects = append(subjects, "pause")
		}
		if request.SetsFaults() {
			subjects = append(subjects, "faults")
		}
	case adminapi.SuccessionChange:
		if request.Freeze != nil {
			subjects = append(subjects, "freeze")
		}
	case adminapi.ShardSelection:
		subjects = formatSubjects("divergence", request.Shards...)
	case adminapi.ShardRestore:
		subjects = formatSubjects("restore", request.Shard)
	}
	return subjects, dependencies
}

// checkHolderSizes precedes the normalization of names, which can make them 11 times as long.
func checkHolderSizes(request any) error {
	const maxSize = 4 * maxHolderSize // Another spelling may be longer than the stored one.
	isTooLong := false
	switch request := request.(type) {
	case adminapi.CreateTokensRequest:
		isTooLong = slices.ContainsFunc(request.Tokens, func(token adminapi.TokenSpecification) bool { return len(token.Holder) > maxSize })
	case adminapi.RevokeTokensRequest:
		isTooLong = slices.ContainsFunc(request.Holders, func(holder string) bool { return len(holder) > maxSize })
	}
	if isTooLong {
		return publicapi.ErrMalformedRequest.WithDetail("invalid holder: expected at most %d bytes", maxHolderSize)
	}
	return nil
}

// StartAction returns the context in which to perform request, which was sent at ticket.
func (s *Service) StartAction(ctx context.Context, actor wire.Token, ticket Ticket, request any) (context.Context, error) {
	now, err := s.estimateClusterTime(ctx)
	if err != nil {
		return ctx, err
	}
	if now > ticket.Time.Add(ticketLifetime) {
		return ctx, adminapi.ErrOutdatedAction.WithDetail("it was sent over %v ago", ticketLifetime)
	}
	if err := checkHolderSizes(request); err != nil {
		return ctx, err
	}
	subjects, dependencies := getSubjects(actor, request)
	action := ordering{ticket: ticket, subjects: subjects, dependencies: dependencies}
	if revocation, _ := request.(adminapi.RevokeTokensRequest); revocation.IsOffboarding && !revocation.IsDryRun {
		action.offboardingSubject = "offboarding-by/" + GetTokenID(actor.Hash)
	}
	orderedContext := context.WithValue(ctx, orderingKey{}, action)
	switch request.(type) {
	case adminapi.ShardSelection, adminapi.ShardRestore:
		// These change a data shard, so their subjects need an update of their own.
		_, err = s.updateCluster(orderedContext, actor, func(api.Catalog) (api.CatalogUpdate, error) { return api.CatalogUpdate{}, nil })
		return ctx, err
	default:
		return orderedContext, nil
	}
}

// orderUpdate adds the subjects of the action in ctx to update, unless catalog shows that the action is outdated.
func orderUpdate(ctx context.Context, catalog api.Catalog, update *api.CatalogUpdate) error {
	action, exists := ctx.Value(orderingKey{}).(ordering)
	if !exists {
		return nil
	}
	subjects := slices.Clone(action.subjects)
	for _, node := range update.PutNodes {
		subjects = append(subjects, formatSubjects("node", node.ID)...)
	}
	update.Subjects, update.Dependencies = slices.Compact(slices.Sorted(slices.Values(slices.Concat(update.Subjects, subjects)))), slices.Concat(update.Dependencies, action.dependencies)
	if action.offboardingSubject != "" {
		if catalog.History.GetSubjectVersion(action.offboardingSubject) > action.ticket.Version {
			return adminapi.ErrOutdatedAction.WithDetail("another offboarding by this token was committed after this one was sent")
		}
		update.Subjects = append(update.Subjects, action.offboardingSubject)
		return checkTicketPresent(ctx)
	}
	for _, subject := range slices.Concat(subjects, action.dependencies) {
		if catalog.History.GetSubjectVersion(subject) > action.ticket.Version {
			return adminapi.ErrOutdatedAction.WithDetail("another action on %q was committed after this one was sent", subject)
		}
	}
	if compaction := catalog.History.GetCompactionVersion(); compaction > action.ticket.Version {
		return adminapi.ErrOutdatedAction.WithDetail("the catalog has dropped revocations that were committed after it was sent")
	} else if compaction != 0 && len(update.PutTokens) > 0 {
		return checkTicketPresent(ctx)
	}
	// An action on a holder who was never revoked has nothing to undo, so a first revocation never fails for its ticket.
	if slices.ContainsFunc(slices.Concat(subjects, action.dependencies), func(subject string) bool {
		return !strings.HasPrefix(subject, getHolderSubject("")) || catalog.History.GetSubjectVersion(subject) != 0
	}) {
		return checkTicketPresent(ctx)
	}
	return nil
}

// checkTicketPresent refuses the action in ctx if its request had no ticket.
func checkTicketPresent(ctx context.Context) error {
	if action, _ := ctx.Value(orderingKey{}).(ordering); action.ticket.IsImplicit {
		return adminapi.ErrTicketRequired
	}
	return nil
}
