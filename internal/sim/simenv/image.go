package simenv

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/tidwall/btree"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Image is the content of a disk. Copies share their tree nodes and values until one of them changes.
type Image struct {
	id      wire.DiskID
	entries *btree.Map[string, []byte]
	// damagedKeys has the keys whose values fail the checksum of the disk.
	damagedKeys *btree.Set[string]
}

// NewEmptyImage returns the image of a new data directory.
func NewEmptyImage(id wire.DiskID) Image {
	return Image{id: id, entries: new(btree.Map[string, []byte]), damagedKeys: new(btree.Set[string])}
}

// Get returns the value of key, which the caller must not modify, and whether the key exists.
func (i Image) Get(key string) ([]byte, bool) { return i.entries.Get(key) }

// ListKeys returns the keys that start with prefix, in order.
func (i Image) ListKeys(prefix string) []string {
	var keys []string
	i.entries.Ascend(prefix, func(key string, _ []byte) bool {
		if !strings.HasPrefix(key, prefix) {
			return false
		}
		keys = append(keys, key)
		return true
	})
	return keys
}

func (i Image) clone() Image {
	return Image{id: i.id, entries: i.entries.Copy(), damagedKeys: i.damagedKeys.Copy()}
}

func (i Image) apply(mutations []env.Mutation) {
	for _, mutation := range mutations {
		switch mutation.Kind {
		case env.MutationSet:
			i.entries.Set(string(mutation.Key), mutation.Value)
		case env.MutationDelete:
			i.entries.Delete(string(mutation.Key))
		case env.MutationDeleteRange:
			i.deleteRange(string(mutation.Key), string(mutation.End))
		default:
			panic(fmt.Sprintf("mutation kind %d is unknown", mutation.Kind))
		}
	}
}

func (i Image) deleteRange(start, end string) {
	var keys []string
	i.entries.Ascend(start, func(key string, _ []byte) bool {
		if key >= end {
			return false
		}
		keys = append(keys, key)
		return true
	})
	for _, key := range keys {
		i.entries.Delete(key)
	}
}

// affectsKey reports whether mutation sets or deletes key.
func affectsKey(mutation env.Mutation, key []byte) bool {
	if mutation.Kind == env.MutationDeleteRange {
		return bytes.Compare(mutation.Key, key) <= 0 && bytes.Compare(key, mutation.End) < 0
	}
	return bytes.Equal(mutation.Key, key)
}
