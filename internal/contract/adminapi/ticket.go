package adminapi

import (
	"net/http"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

const (
	// TicketPath is the route of Ticket.
	TicketPath = "/v1/action-ticket"
	// TicketHeader carries Ticket.Value in the request of an action.
	TicketHeader = "Shiftkv-Action-Ticket"
)

// Ticket records when an action was sent, so that a delayed or repeated copy of it cannot undo a later action.
type Ticket struct {
	Value string `json:"ticket"`
}

// ErrOutdatedAction reports an action whose ticket has expired, or precedes another action on the same subject. This copy
// of the request has changed nothing. A caller that still wants the action repeats it with a new ticket.
var ErrOutdatedAction = &publicapi.Problem{
	Type: "urn:shiftkv:problem:outdated-action", Title: "The action was delayed or overtaken", Status: http.StatusServiceUnavailable,
}

// ErrTicketRequired reports an action without TicketHeader that could undo a later one. It has changed nothing.
var ErrTicketRequired = &publicapi.Problem{
	Type: "urn:shiftkv:problem:ticket-required", Status: http.StatusPreconditionRequired,
	Title: "The action needs the ticket from GET " + TicketPath + " as its " + TicketHeader + " header",
}
