package client

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
)

// EndpointList is a cluster's ID and the public URLs of its nodes. It is immutable, so any number of clients can share it.
type EndpointList struct {
	clusterID       string
	version, digest uint64
	predecessors    []string
	// urls is sorted, distinct and not empty.
	urls []string
	// urlsByZone partitions urls into such slices. It is nil for a list with one zone.
	urlsByZone [][]string
	// isCombined is set if the list has both a client's fixed URLs and others.
	isCombined bool
	// plaintextError is not nil if some URL would carry a token over a network in plain text.
	plaintextError error
}

// NewEndpointList checks urls. clusterID may be empty.
func NewEndpointList(clusterID string, urls []string) (list *EndpointList, err error) {
	if len(urls) == 0 {
		return nil, errors.New("the list of endpoints is empty")
	}
	if list = new(EndpointList); clusterID != "" {
		if list.clusterID, err = publicapi.ParseClusterID(clusterID); err != nil {
			return nil, err
		}
	}
	for _, text := range urls {
		base, err := publicapi.ParseBaseURL(text)
		if err != nil {
			return nil, fmt.Errorf("invalid endpoint: %w", err)
		}
		if list.urls = append(list.urls, base.String()); list.plaintextError == nil {
			list.plaintextError = publicapi.CheckTokenTransport(base)
		}
	}
	slices.Sort(list.urls)
	list.urls = slices.Compact(list.urls)
	return list, nil
}

// NewZonedEndpointList is NewEndpointList for the URLs of each zone. A client prefers the zones that are near to it.
func NewZonedEndpointList(clusterID string, urlsByZone [][]string) (*EndpointList, error) {
	list, err := NewEndpointList(clusterID, slices.Concat(urlsByZone...))
	if err != nil {
		return nil, err
	}
	return list, list.assignZones(urlsByZone)
}

// assignZones ignores a URL that is not in the list. The URLs of no zone form another.
func (list *EndpointList) assignZones(urlsByZone [][]string) error {
	zoneNumbers := map[string]int{}
	for index, urls := range urlsByZone {
		for _, text := range urls {
			base, err := publicapi.ParseBaseURL(text)
			if err != nil {
				return fmt.Errorf("invalid endpoint in zone %d: %w", index, err)
			}
			zoneNumbers[base.String()] = index + 1
		}
	}
	zones := make([][]string, len(urlsByZone)+1)
	for _, url := range list.urls {
		zones[zoneNumbers[url]] = append(zones[zoneNumbers[url]], url)
	}
	if zones = slices.DeleteFunc(zones, func(urls []string) bool { return urls == nil }); len(zones) > 1 {
		list.urlsByZone = zones
	}
	return nil
}

// replaceURLs returns a list of the same cluster with the URLs of configured.
func (list *EndpointList) replaceURLs(configured *EndpointList) *EndpointList {
	replaced := *configured
	replaced.clusterID, replaced.predecessors, replaced.version, replaced.digest = list.clusterID, list.predecessors, list.version, 0
	return &replaced
}

// addURLs returns the list with the URLs of configured too. They form a zone, so a call soon tries one, however many
// other URLs are unreachable.
func (list *EndpointList) addURLs(configured *EndpointList) *EndpointList {
	combined := list.replaceURLs(configured)
	if others := slices.DeleteFunc(list.GetURLs(), configured.hasURL); len(others) > 0 {
		combined.urls, combined.urlsByZone = slices.Sorted(slices.Values(slices.Concat(configured.urls, others))), [][]string{configured.urls, others}
		combined.isCombined, combined.plaintextError = true, cmp.Or(list.plaintextError, configured.plaintextError)
	}
	return combined
}

func (list *EndpointList) hasURL(url string) bool {
	_, isListed := slices.BinarySearch(list.urls, url)
	return isListed
}

// ParseEndpointList decodes the output of "shiftkv endpoints export", or of MarshalJSON.
func ParseEndpointList(content []byte) (*EndpointList, error) {
	var document publicapi.EndpointList
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err = cmp.Or(err, json.Unmarshal(content, &document)); err != nil {
		return nil, fmt.Errorf("the endpoint list is not the JSON of \"shiftkv endpoints export\": %w", err)
	}
	urls, err := document.ExpandURLs()
	if err != nil {
		return nil, err
	}
	if document.ClusterID == "" {
		return nil, errors.New("the endpoint list has no cluster_id")
	}
	urlsByZone, err := document.ExpandZones()
	if err != nil {
		return nil, err
	}
	list, err := NewEndpointList(document.ClusterID, urls)
	if err == nil {
		err = list.assignZones(urlsByZone)
	}
	if err == nil {
		list.predecessors, err = publicapi.ParseClusterIDs(document.Predecessors)
	}
	if err != nil {
		return nil, err
	}
	list.version, list.digest = document.Version, document.Digest
	return list, nil
}

// GetClusterID returns 32 hexadecimal digits, or "" if the list names no cluster.
func (list *EndpointList) GetClusterID() string { return list.clusterID }

// GetURLs returns the URLs in ascending order.
func (list *EndpointList) GetURLs() []string { return slices.Clone(list.urls) }

// MarshalJSON implements json.Marshaler.
func (list *EndpointList) MarshalJSON() ([]byte, error) {
	return json.Marshal(publicapi.NewEndpointList(list.clusterID, list.version, list.urls, list.urlsByZone).WithPredecessors(list.predecessors))
}
