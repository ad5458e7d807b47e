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
)

// shortHash is an element of wire.ChangedKeys.Hashes. A collision costs only a read.
type shortHash uint32

// getShortHash avoids the lower bits, which select the shard.
func getShortHash(hash wire.KeyHash) shortHash { return shortHash(hash >> 32) }

func decodeHashes(encoded []byte) []shortHash {
	hashes := make([]shortHash, len(encoded)/shortHashSize)
	for position := range hashes {
		hashes[position] = shortHash(binary.LittleEndian.Uint32(encoded[position*shortHashSize:]))
	}
	return hashes
}

// selectHashes returns the part of changes.Hashes after since. isComplete is false if changes does not reach back that far.
// The part is empty if since is later than changes.Position.
func selectHashes(changes *wire.ChangedKeys, since wire.ChangePosition) (hashes []byte, isComplete bool) {
	if since.Generation == 0 || since.Generation != changes.Position.Generation {
		return nil, false
	}
	count, listedCount := changes.Position.Sequence-min(since.Sequence, changes.Position.Sequence), uint64(len(changes.Hashes)/shortHashSize)
	if count > listedCount {
		return nil, false
	}
	return changes.Hashes[(listedCount-count)*shortHashSize : listedCount*shortHashSize], true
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
	appendHash := func(hash wire.KeyHash) {
		changes.Hashes = binary.LittleEndian.AppendUint32(changes.Hashes, uint32(getShortHash(hash)))
	}
	for _, since := range request.Since {
		if changes.Position.Sequence-since.Sequence <= maxListedChanges && state.VisitChangedKeys(since, appendHash) {
			break
		}
	}
	return changes
}
