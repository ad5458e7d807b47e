package watch

import (
	"encoding/binary"

	"github.com/jorvik-press/shiftkv/internal/protocol/directory"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/readserver"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	shortHashSize = 4
	// maxListedChanges keeps one shard's list within the datagrams of a message.
	maxListedChanges = 12_000
	// A relay filters a list that has over maxSurplusCount more changes than its poller has keys. An import would otherwise
	// send every node the hash of every key. A complete list is worth some bytes, because followers can resume from it.
	maxSurplusCount = 64
)

// shortHash is an element of wire.ChangedKeys.Hashes. A collision costs only a read.
type shortHash uint32

// getShortHash avoids the lower bits, which select the shard.
func getShortHash(hash wire.KeyHash) shortHash { return shortHash(hash >> 32) }

func appendHash(encoded []byte, hash shortHash) []byte {
	return binary.LittleEndian.AppendUint32(encoded, uint32(hash))
}

func decodeHashes(encoded []byte) []shortHash {
	hashes := make([]shortHash, len(encoded)/shortHashSize)
	for position := range hashes {
		hashes[position] = shortHash(binary.LittleEndian.Uint32(encoded[position*shortHashSize:]))
	}
	return hashes
}

// selectHashes returns the part of changes.Hashes after since. isComplete is false if changes does not reach back that far.
// The part is empty if since is later than changes.Position. Of a filtered list, it may have earlier changes too.
func selectHashes(changes *wire.ChangedKeys, since wire.ChangePosition) (hashes []byte, isComplete bool) {
	if since.Generation == 0 || since.Generation != changes.Position.Generation {
		return nil, false
	}
	count, listedCount := changes.Position.Sequence-min(since.Sequence, changes.Position.Sequence), uint64(len(changes.Hashes)/shortHashSize)
	if changes.Form == wire.ListFiltered && count > 0 {
		return changes.Hashes, changes.AfterSequence <= since.Sequence
	}
	if count > listedCount {
		return nil, false
	}
	return changes.Hashes[(listedCount-count)*shortHashSize : listedCount*shortHashSize], true
}

// shardResult is a member's answer to a relay.
type shardResult struct {
	changes *wire.ChangedKeys
	// lastSequences has the last change of each hash, once a filter has needed that.
	lastSequences map[shortHash]uint64
}

// selectChanges returns what one poller gets.
func (r *shardResult) selectChanges(polled *wire.PolledShard) wire.ChangedKeys {
	hashes, _ := selectHashes(r.changes, polled.Position)
	selected := wire.ChangedKeys{Shard: polled.Shard, Position: r.changes.Position}
	switch {
	case len(hashes)/shortHashSize <= int(polled.KeyCount)+maxSurplusCount:
		selected.Hashes = hashes
	case len(polled.Filter) == 0:
		selected.Form = wire.ListWithheld
	default:
		selected.Form, selected.AfterSequence = wire.ListFiltered, polled.Position.Sequence
		for _, hash := range decodeHashes(polled.Filter) {
			if r.getLastSequence(hash) > selected.AfterSequence {
				selected.Hashes = appendHash(selected.Hashes, hash)
			}
		}
	}
	return selected
}

// getLastSequence returns zero for a hash that is not listed.
func (r *shardResult) getLastSequence(hash shortHash) uint64 {
	if r.lastSequences == nil {
		hashes := decodeHashes(r.changes.Hashes)
		r.lastSequences = make(map[shortHash]uint64, len(hashes))
		for position, listed := range hashes {
			r.lastSequences[listed] = r.changes.Position.Sequence - uint64(len(hashes)-1-position)
		}
	}
	return r.lastSequences[hash]
}

// serveChangedKeys answers relays as a member, from memory.
func serveChangedKeys(endpoint *rpc.Endpoint, shards *directory.Directory, readServer *readserver.Server) {
	rpc.Handle(endpoint, func(caller rpc.Caller, request *wire.ChangedKeysRequest) {
		if shard := request.Group.Shard; shards.HasShard(shard) && shard != wire.SystemShard {
			readServer.PassShardBarrier(caller, request.Group, func(state *index.State) { caller.Reply(listChangedKeys(state, request)) })
		}
	})
}

func listChangedKeys(state *index.State, request *wire.ChangedKeysRequest) *wire.ChangedKeys {
	changes := &wire.ChangedKeys{Shard: request.Group.Shard, Position: state.GetChangePosition()}
	appendChange := func(hash wire.KeyHash) { changes.Hashes = appendHash(changes.Hashes, getShortHash(hash)) }
	for _, since := range request.Since {
		if changes.Position.Sequence-since.Sequence <= maxListedChanges && state.VisitChangedKeys(since, appendChange) {
			break
		}
	}
	return changes
}
