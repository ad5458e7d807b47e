package adminapi

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ParseNodeIDs accepts IDs and inclusive ranges such as 3-7, also in comma-separated lists.
func ParseNodeIDs(arguments []string) (ids []wire.NodeID, _ error) {
	for _, argument := range arguments {
		for text := range strings.SplitSeq(argument, ",") {
			firstText, lastText, isRange := strings.Cut(text, "-")
			if !isRange {
				lastText = firstText
			}
			first, firstErr := strconv.ParseUint(firstText, 10, 16)
			last, lastErr := strconv.ParseUint(lastText, 10, 16)
			if firstErr != nil || lastErr != nil || first > last {
				return nil, fmt.Errorf(`invalid node ID %q: expected a number from "shiftkv node list", or a range such as 3-7`, text)
			}
			for id := first; id <= last; id++ {
				ids = append(ids, wire.NodeID(id))
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// FormatNodeIDs returns a list that ParseNodeIDs accepts, or a dash for an empty one.
func FormatNodeIDs(ids []wire.NodeID) string {
	texts := make([]string, len(ids))
	for index, id := range ids {
		texts[index] = strconv.Itoa(int(id))
	}
	return cmp.Or(strings.Join(texts, ","), "-")
}
