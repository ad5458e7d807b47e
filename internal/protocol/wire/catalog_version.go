package wire

// A catalog version starts with the system shard's ShardMetadata.DivergedEpoch. A copy of the catalog from before a
// divergence may hold lost changes, so it is replaced and not updated.
const catalogEpochShift = 32

// GetFirstCatalogVersion returns the catalog version after a divergence of the system shard in epoch e.
func (e Epoch) GetFirstCatalogVersion() Version { return Version(e) << catalogEpochShift }

// GetCatalogEpoch returns the epoch of the last divergence before the catalog version v.
func (v Version) GetCatalogEpoch() Epoch { return Epoch(v >> catalogEpochShift) }

// ReplacesCatalog reports whether a divergence lies between the catalog versions earlier and v.
func (v Version) ReplacesCatalog(earlier Version) bool {
	return v.GetCatalogEpoch() > earlier.GetCatalogEpoch()
}
