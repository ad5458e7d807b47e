package publicapi

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// CompactEndpointsQuery makes GET /v1/endpoints return an EndpointList.
	CompactEndpointsQuery = "format=compact"
	endpointListFormat    = 1
	// maxEndpointCount is the number of node IDs.
	maxEndpointCount = 1 << 16
	maxPatternSize   = 1024
)

var (
	numberPattern = regexp.MustCompile(`\d{1,9}`)
	rangePattern  = regexp.MustCompile(`^([^{}]*)\{(\d{1,9})\.\.(\d{1,9})\}([^{}]*)$`)
)

// EndpointList is the public URL of every node, in the form that an app ships with.
type EndpointList struct {
	Format    int    `json:"format"`
	ClusterID string `json:"cluster_id"`
	// Version orders the lists of one cluster.
	Version uint64 `json:"version,string"`
	// Digest is the list's entity tag. Unlike Version, it changes only with the URLs, their zones and Predecessors.
	Digest uint64 `json:"digest,string"`
	// Patterns are URLs with at most one range, such as {01..16}. Its numbers are padded to the length of the first.
	Patterns []string `json:"urls"`
	// Zones repeats the patterns of each zone, if there are several.
	Zones [][]string `json:"zones,omitempty"`
	// Predecessors are the IDs of the clusters whose clients move to this one.
	Predecessors []string `json:"predecessors,omitempty"`
}

// WithPredecessors returns the list with ids. It changes Digest, so a list may get them only once.
func (list EndpointList) WithPredecessors(ids []string) EndpointList {
	if len(ids) > 0 {
		list.Predecessors, list.Digest = ids, xxhash.Sum64String(fmt.Sprint(list.Digest, ids))|1
	}
	return list
}

// CheckURLs refuses a list whose URLs a client would refuse.
func (list EndpointList) CheckURLs() error {
	urls, err := list.ExpandURLs()
	urlsByZone, zoneErr := list.ExpandZones()
	if err = cmp.Or(err, zoneErr); err == nil && len(urls) == 0 {
		err = errors.New("the list has no URL")
	}
	for _, url := range append(urls, slices.Concat(urlsByZone...)...) {
		if err == nil {
			_, err = ParseBaseURL(url)
		}
	}
	return err
}

// NewEndpointList merges the URLs that differ only in consecutive numbers. urlsByZone may be nil.
func NewEndpointList(clusterID string, version uint64, urls []string, urlsByZone [][]string) EndpointList {
	list := EndpointList{Format: endpointListFormat, ClusterID: clusterID, Version: version, Patterns: mergeURLs(urls)}
	content := clusterID + strings.Join(sortURLs(urls), " ")
	if len(urlsByZone) > 1 {
		for _, zoneURLs := range urlsByZone {
			list.Zones = append(list.Zones, mergeURLs(zoneURLs))
		}
		slices.SortFunc(list.Zones, slices.Compare)
		content += fmt.Sprint(list.Zones)
	}
	list.Digest = xxhash.Sum64String(content) | 1
	return list
}

// NewRosterList returns the list of nodes, and its URLs.
func NewRosterList(clusterID string, catalogVersion wire.Version, nodes []wire.Node) (_ EndpointList, urls []string) {
	isListed, urlsByZone := map[string]bool{}, map[string][]string{}
	for _, node := range nodes {
		// A replacement may have the URL of the node that it replaces.
		if !isListed[node.PublicURL] {
			isListed[node.PublicURL], urls = true, append(urls, node.PublicURL)
			urlsByZone[node.Zone] = append(urlsByZone[node.Zone], node.PublicURL)
		}
	}
	return NewEndpointList(clusterID, uint64(catalogVersion), urls, slices.Collect(maps.Values(urlsByZone))), urls
}

func sortURLs(urls []string) []string {
	return slices.SortedFunc(slices.Values(urls), func(first, second string) int {
		return cmp.Or(len(first)-len(second), strings.Compare(first, second))
	})
}

func mergeURLs(urls []string) (patterns []string) {
	urls = sortURLs(urls)
	isRemaining := make(map[string]bool, len(urls))
	for _, url := range urls {
		isRemaining[url] = true
	}
	for _, url := range urls {
		if isRemaining[url] {
			pattern, members := findLongestRange(url, isRemaining)
			patterns = append(patterns, pattern)
			for _, member := range members {
				delete(isRemaining, member)
			}
		}
	}
	return patterns
}

func findLongestRange(url string, isRemaining map[string]bool) (pattern string, members []string) {
	pattern, members = url, []string{url}
	for _, span := range numberPattern.FindAllStringIndex(url, -1) {
		prefix, digits, suffix := url[:span[0]], url[span[0]:span[1]], url[span[1]:]
		first, _ := strconv.Atoi(digits) // Nine digits always fit.
		var run []string
		for member := url; isRemaining[member]; member = formatRangeMember(prefix, len(digits), first+len(run), suffix) {
			run = append(run, member)
		}
		if candidate := fmt.Sprintf("%s{%s..%0*d}%s", prefix, digits, len(digits), first+len(run)-1, suffix); len(run) > len(members) && rangePattern.MatchString(candidate) {
			pattern, members = candidate, run
		}
	}
	return pattern, members
}

func formatRangeMember(prefix string, width, number int, suffix string) string {
	return fmt.Sprintf("%s%0*d%s", prefix, width, number, suffix)
}

// ExpandURLs checks the format and the ranges, but not the URLs.
func (list EndpointList) ExpandURLs() ([]string, error) {
	if list.Format != endpointListFormat {
		return nil, fmt.Errorf(`format is %d, expected %d: create the list with "shiftkv endpoints export"`, list.Format, endpointListFormat)
	}
	return expandPatterns(list.Patterns, maxEndpointCount)
}

// ExpandZones is ExpandURLs for each zone.
func (list EndpointList) ExpandZones() (urlsByZone [][]string, err error) {
	remainingCount := maxEndpointCount
	for _, patterns := range list.Zones {
		urls, err := expandPatterns(patterns, remainingCount)
		if err != nil {
			return nil, err
		}
		urlsByZone, remainingCount = append(urlsByZone, urls), remainingCount-len(urls)
	}
	return urlsByZone, nil
}

func expandPatterns(patterns []string, maxCount int) (urls []string, err error) {
	for _, pattern := range patterns {
		match := rangePattern.FindStringSubmatch(pattern)
		if len(pattern) > maxPatternSize || match == nil && strings.ContainsAny(pattern, "{}") {
			return nil, fmt.Errorf("URL %.100q must have at most %d bytes, and at most one range such as {1..9}", pattern, maxPatternSize)
		}
		if match == nil {
			urls = append(urls, pattern)
		} else {
			first, _ := strconv.Atoi(match[2])
			last, _ := strconv.Atoi(match[3])
			if last < first {
				return nil, fmt.Errorf("the range in URL %.100q must ascend", pattern)
			}
			for number := first; number <= last && len(urls) <= maxCount; number++ {
				urls = append(urls, formatRangeMember(match[1], len(match[2]), number, match[4]))
			}
		}
		if len(urls) > maxCount {
			return nil, errors.New("the list has more than 65,536 URLs")
		}
	}
	return urls, nil
}
