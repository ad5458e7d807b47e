package index

import (
	"bytes"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// tailItem is a change of the tail in a piece. Most changes have the record that recent has too, often with a fresh value.
// Such an item has only the key and the version of that record, and the loaded state keeps one copy of the value.
type tailItem struct {
	change     wire.Change
	isInRecent bool
}

func newTailItem(change wire.Change, recent *recordTable) tailItem {
	current := recent.FindRecord(change.Record.Key)
	if current == nil || !isSameRecord(current, &change.Record) {
		return tailItem{change: change}
	}
	change.Record = wire.Record{Key: current.Key, Version: current.Version}
	return tailItem{change: change, isInRecent: true}
}

func isSameRecord(first, second *wire.Record) bool {
	isSameReference := first.Value == second.Value || first.Value != nil && second.Value != nil && *first.Value == *second.Value
	return isSameReference && first.Key == second.Key && first.Version == second.Version && first.IsTombstone == second.IsTombstone &&
		bytes.Equal(first.Inline, second.Inline)
}

// resolveChange returns the whole change, or false if recent lacks its record.
func (item tailItem) resolveChange(recent *recordTable) (_ wire.Change, isResolved bool) {
	if item.isInRecent {
		current := recent.FindRecord(item.change.Record.Key)
		if current == nil || current.Version != item.change.Record.Version {
			return wire.Change{}, false
		}
		item.change.Record = *current
	}
	return item.change, true
}

func (c *itemCoder) codeTailItem(item, previous *tailItem) {
	c.codeChange(&item.change, &previous.change)
	c.codeFlag(&item.isInRecent)
}
