package wire

//msgp:vartuple NodeStepRequest

// NodeStepRequest asks a node to commit a step of the sender, together with those of others. The reply is an
// Acknowledgement of the commit, or a Refusal.
type NodeStepRequest struct {
	// PlannedVersion is the catalog version on which the sender has acted. A later change of its entry refuses the request.
	PlannedVersion Version
	// PublicKeys and PendingSteps are those of the entry after the step. Clearing StepJoin joins the node.
	PublicKeys   []PublicKey
	PendingSteps NodeSteps
}
