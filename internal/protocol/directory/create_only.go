package directory

import (
	"cmp"
	"strings"

	"github.com/tidwall/btree"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// createOnlyPrefix is one prefix of a create-only token.
type createOnlyPrefix struct{ prefix, tokenID string }

func newCreateOnlyIndex() *btree.BTreeG[createOnlyPrefix] {
	return btree.NewBTreeGOptions(func(first, second createOnlyPrefix) bool {
		return cmp.Or(strings.Compare(first.prefix, second.prefix), strings.Compare(first.tokenID, second.tokenID)) < 0
	}, btree.Options{NoLocks: true})
}

// listCreateOnlyPrefixes returns nil unless record holds a create-only token.
func listCreateOnlyPrefixes(record wire.Record) (entries []createOnlyPrefix) {
	var token wire.Token
	if strings.HasPrefix(record.Key, tokenKeyPrefix) && decodeRecord(record, &token) && token.IsCreateOnly {
		tokenID := wire.GetTokenID(token.Hash)
		for _, prefix := range token.GetPrefixes() {
			entries = append(entries, createOnlyPrefix{prefix, tokenID})
		}
	}
	return entries
}

// setRecord stores record, and updates createOnlyPrefixes.
func (c *Catalog) setRecord(record wire.Record) {
	previous, _ := c.records.Set(record.Key, record)
	for _, entry := range listCreateOnlyPrefixes(previous) {
		c.createOnlyPrefixes.Delete(entry)
	}
	for _, entry := range listCreateOnlyPrefixes(record) {
		c.createOnlyPrefixes.Set(entry)
	}
}

// CheckDeletion returns an *api.ProtectedKeyError if a create-only token covers key. An expired token counts until
// it is revoked, so that the result depends on no clock.
func (c *Catalog) CheckDeletion(key string) (err error) {
	for length := 0; length <= len(key) && err == nil; length++ {
		c.createOnlyPrefixes.Ascend(createOnlyPrefix{prefix: key[:length]}, func(entry createOnlyPrefix) bool {
			if entry.prefix == key[:length] {
				err = &api.ProtectedKeyError{TokenID: entry.tokenID}
			}
			return false
		})
	}
	return err
}
