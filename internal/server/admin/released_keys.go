package admin

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// allKeysSubject is the subject of a key replacement on all active nodes.
const allKeysSubject = "all-keys"

func getRekeySubjects(catalog api.Catalog, selection adminapi.NodeSelection) []string {
	if countActiveNodes(catalog.Nodes, selection.IDs) > 0 {
		return nil
	}
	return []string{allKeysSubject}
}

// checkReleasedKeys refuses the key of a node that has missed a replacement of all keys because it was removed.
func checkReleasedKeys(catalog api.Catalog, nodes []wire.Node) error {
	index := slices.IndexFunc(nodes, func(node wire.Node) bool {
		version := catalog.History.GetKeyReleaseVersion(node.PublicKeys[0])
		return version != 0 && version < catalog.History.GetSubjectVersion(allKeysSubject)
	})
	if index < 0 {
		return nil
	}
	return adminapi.ErrRefused.WithDetail(`the node at %s has a retired key, from before all keys were replaced: run "shiftkv node init" in a new directory`, nodes[index].Address)
}
