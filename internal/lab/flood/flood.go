// Package flood sends the attacker's requests to the nodes of a run. It does not use the Go client: it ignores
// refusals and Retry-After, and never hedges or backs off.
package flood

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/dialing"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
)

// Config describes one machine's part of the floods.
type Config struct {
	Scenario   scenario.Scenario
	ShardCount int
	// TLSConfig is nil if the nodes serve plain HTTP.
	TLSConfig       *tls.Config
	SourceAddresses []netip.Addr
	// This machine is number Index of the Count that send floods.
	Index, Count int
	// Recorder receives the answered reads. The others constrain no history, so they are only counted.
	Recorder *history.Recorder
}

// Sender is safe for concurrent use.
type Sender struct {
	config                Config
	keys                  keyspace.Keyspace
	ranking               keyspace.Zipf
	shardKeys             []history.KeyIndex
	clientHello           []byte
	httpDialer, tcpDialer *dialing.Dialer

	// A request is answered, refused with an HTTP status, or fails by a timeout or a closed connection.
	AnsweredCount, RefusedCount, FailedCount atomic.Int64
}

// NewSender prepares the requests of the scenario's floods.
func NewSender(config Config) *Sender {
	keys := config.Scenario.Keys
	s := &Sender{
		config:     config,
		keys:       keyspace.Keyspace{Seed: config.Scenario.Seed, PreloadedCount: keys.Count},
		ranking:    keyspace.NewZipf(keys.Count, config.Scenario.Workload.ZipfExponent),
		httpDialer: &dialing.Dialer{SourceAddresses: config.SourceAddresses, TLSConfig: config.TLSConfig},
		tcpDialer:  &dialing.Dialer{SourceAddresses: config.SourceAddresses},
	}
	for _, attack := range config.Scenario.Attacks {
		switch attack.Requests {
		case scenario.RequestsOneShard:
			s.shardKeys = s.keys.FindKeysOfHottestShard(0, keys.Count, config.ShardCount)
		case scenario.RequestsHandshakes:
			s.clientHello = buildClientHello(config.TLSConfig)
		}
	}
	return s
}

// FloodNode sends this machine's part of flood to node, until ctx ends.
func (s *Sender) FloodNode(ctx context.Context, node topology.Node, flood scenario.Flood) {
	if !flood.IsUnlimited && flood.ReadsPerNode == 0 {
		return
	}
	var meanInterval time.Duration
	if !flood.IsUnlimited {
		meanInterval = time.Duration(float64(flood.ConnectionCount) / flood.ReadsPerNode * float64(time.Second))
	}
	var streams sync.WaitGroup
	// The node's ID spreads the remainder of the division over the machines.
	for index := (s.config.Index + int(node.ID)) % s.config.Count; index < flood.ConnectionCount; index += s.config.Count {
		stream := &stream{
			sender: s, address: node.Public.String(), requests: flood.Requests, meanInterval: meanInterval,
			random: rand.New(rand.NewPCG(^s.config.Scenario.Seed, uint64(node.ID)<<32|uint64(index))),
		}
		streams.Go(func() { stream.sendRequests(ctx) })
	}
	streams.Wait()
}

func (s *Sender) drawKey(requests scenario.FloodRequests, random *rand.Rand) history.KeyIndex {
	switch keys := s.config.Scenario.Keys; requests {
	case scenario.RequestsDistinct:
		return history.KeyIndex(random.IntN(keys.Count - keys.LargeCount))
	case scenario.RequestsAbsent:
		return s.keys.GetAbsentKey(random.IntN(keyspace.AbsentKeyCount))
	case scenario.RequestsOneShard:
		return s.shardKeys[random.IntN(len(s.shardKeys))]
	case scenario.RequestsLarge:
		return history.KeyIndex(keys.Count - 1 - random.IntN(keys.LargeCount))
	default:
		return history.KeyIndex(s.ranking.DrawRank(random))
	}
}
