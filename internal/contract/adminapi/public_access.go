package adminapi

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// PublicAccess is what "shiftkv status" has seen at a sample of the URLs that clients use. No node reports it.
type PublicAccess struct {
	// ServingCount is the number of URLs at which the cluster has answered. UnverifiedCount of them have a certificate from
	// an unknown authority.
	ServingCount    int `json:"serving_count"`
	UnverifiedCount int `json:"unverified_count,omitempty"`
	// UncheckedCount is the number of probes that the command's timeout has ended.
	UncheckedCount int `json:"unchecked_count,omitempty"`
	// Failures has the ready nodes whose public URL has failed, sorted by ID.
	Failures []PublicURLFailure `json:"failures,omitempty"`
}

// PublicURLFailure says why a client cannot use a node.
type PublicURLFailure struct {
	ID    wire.NodeID `json:"id"`
	URL   string      `json:"url"`
	Error string      `json:"error"`
}
