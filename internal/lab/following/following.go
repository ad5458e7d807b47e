// Package following runs the followers of a scenario through the Go client, and records what each of them sees.
package following

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/lab/dialing"
	"github.com/jorvik-press/shiftkv/internal/lab/followcheck"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// The status of a follower without updates is sampled after one to two times minSampleInterval.
	minSampleInterval = 2 * time.Second
	// maxSampleLag is the lateness from which a sample shows that the process is too busy.
	maxSampleLag = 50 * time.Millisecond
	// randomStream keeps the draws of the followers apart from those of the load.
	randomStream = 0x666f6c6c << 32
)

// population is the followers of one process.
type population struct {
	config   Config
	settings scenario.Followers
	keys     keyspace.Keyspace
	ranking  keyspace.Zipf
	// dialers is indexed by zone.
	dialers   []*dialing.Dialer
	template  client.Config
	followers []*follower

	disconnectionCount, idleSampleCount, lateSampleCount atomic.Int64
}

// follower is one app, with its own client.
type follower struct {
	record followcheck.Follower
	// reconnectionDraw, from 0 to 1, decides which reconnections include the follower.
	reconnectionDraw float64

	mutex       sync.Mutex
	connections []net.Conn
}

func newPopulation(config Config) (*population, error) {
	s, layout := config.Cluster.Scenario, config.Cluster.Topology
	p := &population{
		config: config, settings: *s.Followers,
		keys: keyspace.Keyspace{Seed: s.Seed, PreloadedCount: s.Keys.Count}, ranking: keyspace.NewZipf(s.Keys.Count, s.Followers.ZipfExponent),
	}
	for _, addresses := range layout.GetClientAddresses() {
		p.dialers = append(p.dialers, &dialing.Dialer{SourceAddresses: addresses, RoundTrip: s.Network.ClientRoundTrip})
	}
	list, err := client.NewEndpointList(fmt.Sprintf("%x", config.Cluster.GetClusterID()), layout.GetPublicURLs())
	if p.template = (client.Config{EndpointList: list, DisableEndpointRefresh: true}); err == nil && s.Cluster.UsesTLS {
		p.template.TLSConfig, err = config.Cluster.GetClientTLSConfig()
	}
	return p, err
}

// startFollowers adds the followers of this process to group. They start evenly during the ramp, and end with ctx.
func (p *population) startFollowers(ctx context.Context, group *sync.WaitGroup, onError func(error)) {
	totalCount, startedAt := p.config.Cluster.Scenario.GetFollowerCount(), time.Now()
	for index := p.config.Index; index < totalCount; index += p.config.Count {
		random := rand.New(rand.NewPCG(p.config.Cluster.Scenario.Seed, randomStream|uint64(index)))
		f := &follower{record: followcheck.Follower{Keys: p.drawKeys(random)}, reconnectionDraw: random.Float64()}
		p.followers = append(p.followers, f)
		dialer := p.dialers[random.IntN(len(p.dialers))]
		group.Go(func() {
			timing.SleepUntil(ctx, startedAt.Add(time.Duration(float64(p.settings.RampUp)*float64(index)/float64(totalCount))))
			if err := p.runFollower(ctx, f, dialer); err != nil {
				onError(err)
			}
		})
	}
}

func (p *population) drawKeys(random *rand.Rand) (keys []history.KeyIndex) {
	if random.Float64() < p.settings.HotShare {
		keys = append(keys, p.keys.GetHotKey())
	}
	for len(keys) < p.settings.KeyCount {
		key := history.KeyIndex(p.ranking.DrawRank(random))
		for slices.Contains(keys, key) {
			key = (key + 1) % history.KeyIndex(p.keys.PreloadedCount)
		}
		keys = append(keys, key)
	}
	return keys
}

func (p *population) runFollower(ctx context.Context, f *follower, dialer *dialing.Dialer) error {
	config := p.template
	config.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dialer.DialContext(ctx, network, address)
		if err == nil {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.connections = append(f.connections, connection)
		}
		return connection, err
	}
	app, err := client.New(config)
	if err != nil {
		return err
	}
	defer app.Close()
	var names []string
	for _, key := range f.record.Keys {
		names = append(names, p.keys.GetName(key))
	}
	f.record.StartedAt = timing.GetHistoryTime()
	watch, err := app.Watch(names, nil)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, watch.Close)()
	for wasCurrent := false; ; {
		update, err := p.waitForUpdate(watch)
		now := timing.GetHistoryTime()
		if errors.Is(err, client.ErrClosed) {
			return nil
		}
		for _, change := range update.Changes {
			key, _ := p.keys.ParseName(change.Key)
			value, _ := history.VerifyValue(key, change.Value)
			f.record.Deliveries = append(f.record.Deliveries, followcheck.Delivery{ReceivedAt: now, Key: key, Value: value, Version: wire.Version(change.Version)})
		}
		// update.Status is from before now, so a busy process would look like a false claim.
		isCurrent := watch.GetStatus() == client.StatusCurrent
		if isCurrent {
			f.record.CurrentAt = append(f.record.CurrentAt, now)
		} else if wasCurrent && ctx.Err() == nil {
			p.disconnectionCount.Add(1)
		}
		wasCurrent = isCurrent
	}
}

// waitForUpdate returns an error if the next sample is due first.
func (p *population) waitForUpdate(watch *client.Watch) (client.Update, error) {
	deadline := time.Now().Add(minSampleInterval + rand.N(minSampleInterval))
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	update, err := watch.Next(ctx)
	if errors.Is(err, context.DeadlineExceeded) {
		if p.idleSampleCount.Add(1); time.Since(deadline) > maxSampleLag {
			p.lateSampleCount.Add(1)
		}
	}
	return update, err
}

// resetConnections breaks the streams of share of the followers.
func (p *population) resetConnections(share float64) {
	var group sync.WaitGroup
	for _, f := range p.followers {
		if f.reconnectionDraw < share {
			group.Go(func() {
				f.mutex.Lock()
				defer f.mutex.Unlock()
				for _, connection := range f.connections {
					_ = connection.Close() // The client has already closed all but the last.
				}
				f.connections = nil
			})
		}
	}
	group.Wait()
}

func (p *population) getCounts() map[string]int {
	counts := map[string]int{
		"follower disconnections":                int(p.disconnectionCount.Load()),
		"follower idle samples":                  int(p.idleSampleCount.Load()),
		"follower idle samples, over 50 ms late": int(p.lateSampleCount.Load()),
	}
	for _, dialer := range p.dialers {
		counts["follower attempts"] += int(dialer.AttemptCount.Load())
		counts["follower attempts that the descriptor limit prevented"] += int(dialer.FileLimitCount.Load())
	}
	return counts
}
