package tstore

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// needsLaterVoters reports that this group could not be reset after the loss of its members, because too few nodes have been
// voters since it was drawn, and that a successor would have more.
func (g *group) needsLaterVoters() bool {
	catalog, minVoterCount := g.directory.Catalog, 2*(len(g.nodes)+getRollbackLimit(g.directory.Catalog.Roster))+1
	// CompareRoster reads the whole roster. One that has doubled requests a rotation itself.
	if g.address.Shard == wire.SystemShard || catalog.RosterVersion <= g.descriptor.CatalogVersion || len(catalog.Roster.Order) > 2*minVoterCount {
		return false
	}
	retained, _ := catalog.CompareRoster(g.descriptor.CatalogVersion)
	return len(retained) < min(minVoterCount, len(catalog.ListVoters()))
}
