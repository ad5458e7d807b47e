package admin

import (
	"slices"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
)

// keyFingerprintSize is the number of leading bytes that the catalog keeps of each replaced key.
const keyFingerprintSize = 8

// RecordRetiredKeys adds to update the keys that its PutNodes remove from the roster.
func RecordRetiredKeys(catalog api.Catalog, update *api.CatalogUpdate) {
	for _, node := range update.PutNodes {
		var fingerprints []byte
		stored, _ := FindNode(catalog.Nodes, node.ID)
		for _, key := range stored.PublicKeys {
			if !slices.Contains(node.PublicKeys, key) {
				fingerprints = append(fingerprints, key[:keyFingerprintSize]...)
			}
		}
		if len(fingerprints) > 0 {
			fingerprints = slices.Concat(catalog.History.GetRetiredKeys()[node.ID], fingerprints)
			update.RetiredKeys = append(update.RetiredKeys, api.RetiredKeys{Node: node.ID, Fingerprints: fingerprints})
		}
	}
}

// checkRetiredKeys refuses a new roster entry with a key that any node has replaced.
func checkRetiredKeys(catalog api.Catalog, addedKeys []api.InitialKey) error {
	isAdded := map[string]bool{}
	for _, added := range addedKeys {
		isAdded[string(added.Key[:keyFingerprintSize])] = true
	}
	for id, fingerprints := range catalog.History.GetRetiredKeys() {
		for fingerprint := range slices.Chunk(fingerprints, keyFingerprintSize) {
			if isAdded[string(fingerprint)] {
				return adminapi.ErrRefused.WithDetail(`a new node has a retired key of node %d: run "shiftkv node init" in a new directory`, id)
			}
		}
	}
	return nil
}
