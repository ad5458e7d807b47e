package config

import (
	"fmt"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// CheckZoneSpellings refuses a new zone of added that differs from another only in case or spaces. The cluster would take
// two copies in one site for copies in two zones. It accepts every spelling of existing, so that a node can be corrected.
func CheckZoneSpellings(existing, added []wire.Node) error {
	foldZone := func(zone string) string { return strings.ToLower(strings.Join(strings.Fields(zone), "")) }
	spellings, isKnown := map[string]string{}, map[string]bool{}
	for _, node := range existing {
		spellings[foldZone(node.Zone)], isKnown[node.Zone] = node.Zone, true
	}
	for _, node := range added {
		if other, exists := spellings[foldZone(node.Zone)]; exists && !isKnown[node.Zone] {
			return fmt.Errorf("the zone %q of %s differs from the zone %q only in case or spaces: use one spelling", node.Zone, node.Address, other)
		}
		spellings[foldZone(node.Zone)], isKnown[node.Zone] = node.Zone, true
	}
	return nil
}
