package core

import (
	"cmp"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// UpdateImportRun implements api.Operations.
func (n *Node) UpdateImportRun(request api.ImportRunRequest, done func(api.ImportRunResult, error)) {
	if err := cmp.Or(n.CheckWriteIDs(request.Command.Run.ID), n.CheckWriteIDs(request.Command.PreviousIDs...)); err != nil {
		done(api.ImportRunResult{}, err)
		return
	}
	n.maintainer.UpdateImportRun(request, done)
}
