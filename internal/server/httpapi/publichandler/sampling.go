package publichandler

import (
	"bytes"

	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/auth"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/traffic"
)

// sampleRequest parses a sampled request by itself, because a route parses nothing of one that it refuses.
func sampleRequest(request *listener.Request) {
	monitor := request.Connection.GetTrafficMonitor()
	weight := monitor.DrawWeight(request.GetReadTime())
	if weight == 0 {
		return
	}
	sample := traffic.Sample{Weight: weight, Client: request.Connection.Client.String(), Keys: listRequestKeys(request)}
	if header, isPresent := request.Headers.GetHeader("Authorization"); isPresent {
		if hash, err := auth.ParseBearer(header); err == nil {
			sample.TokenID = wire.GetTokenID(hash)
		}
	}
	monitor.AddSample(sample)
}

// listRequestKeys returns the keys of a read, a write, a batch or a watch, and nothing if its target is invalid.
func listRequestKeys(request *listener.Request) (keys []string) {
	path, query := listener.SplitTarget(request.Target)
	if suffix, isKeyPath := cutKeyPath(path); isKeyPath {
		if key, problem := parseKey(suffix, query); problem == nil {
			keys = append(keys, key)
		}
	} else if string(path) == publicapi.BatchPath {
		reads, _ := parseBatchQuery(query, request.CountKeys())
		for index := range reads {
			keys = append(keys, reads[index].key)
		}
	} else if string(path) == publicapi.WatchPath {
		watch, _ := parseWatchQuery(query, request.CountKeys())
		for _, watched := range watch.Keys {
			keys = append(keys, watched.Key)
		}
	}
	return keys
}

// cutKeyPath returns the pathSuffix for parseKey, if path is that of a key.
func cutKeyPath(path []byte) (suffix []byte, isKeyPath bool) {
	suffix, hasPrefix := bytes.CutPrefix(path, []byte(publicapi.KeyValuePath))
	return suffix, hasPrefix && (len(suffix) == 0 || suffix[0] == '/')
}
