package directory

import (
	"slices"
	"sort"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxLoggedKeyCount covers the seconds by which gossip lags, while every node of a large cluster replaces its key.
const maxLoggedKeyCount = 4096

// changeLog lists the keys of the last merges, so that the answer to a peer that lags a little needs no scan of the catalog.
// It has every key that has changed after startVersion.
type changeLog struct {
	startVersion wire.Version
	// entries is sorted by version.
	entries []loggedKey
}

// loggedKey has the version of the view that changed key.
type loggedKey struct {
	key     string
	version wire.Version
}

func (l *changeLog) addView(view *wire.View) {
	if len(view.Records) > maxLoggedKeyCount/2 {
		*l = changeLog{startVersion: view.Version}
		return
	}
	if len(l.entries)+len(view.Records) > maxLoggedKeyCount {
		droppedCount := len(l.entries) - maxLoggedKeyCount/2
		l.startVersion, l.entries = l.entries[droppedCount-1].version, slices.Delete(l.entries, 0, droppedCount)
	}
	for index := range view.Records {
		l.entries = append(l.entries, loggedKey{view.Records[index].Key, view.Version})
	}
}

// listKeys returns, in order, at least the keys that have changed after version, which must not precede startVersion.
func (l *changeLog) listKeys(version wire.Version) (keys []string) {
	for _, entry := range l.entries[sort.Search(len(l.entries), func(index int) bool { return l.entries[index].version > version }):] {
		keys = append(keys, entry.key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// getChanges returns the view that brings a catalog at afterVersion up to date.
func (c *Catalog) getChanges(afterVersion wire.Version) *wire.View {
	view := &wire.View{Version: c.Version}
	if afterVersion < (catalogHistory{&c.records}).GetCompactionVersion() || c.Version.ReplacesCatalog(afterVersion) {
		afterVersion = 0
	}
	addRecord := func(record wire.Record) {
		if record.Version > afterVersion {
			view.Records = append(view.Records, record)
		}
	}
	if afterVersion < c.changes.startVersion {
		c.visitRecords("", addRecord)
		return view
	}
	for _, key := range c.changes.listKeys(afterVersion) {
		record, _ := c.records.Get(key)
		addRecord(record)
	}
	return view
}
