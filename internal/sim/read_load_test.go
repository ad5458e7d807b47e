package sim_test

import (
	"cmp"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/keyspace"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const (
	designReadsPerNode = 36.6
	readsPerWrite      = 30
	loadWindowSeconds  = 10
)

// readProfile is an open-loop load at the design rate, on a cluster with the default tuning.
type readProfile struct {
	nodeCount, shardCount int
	// The storedKeyCount most popular of keyCount keys have a value of 1 KiB.
	keyCount, storedKeyCount int
	// A zipfExponent of zero draws keys uniformly.
	zipfExponent float64
	hasWrites    bool
	// blockedShare of the nodes are blocked from the start of the measurement.
	blockedShare float64
	roundTrip    time.Duration
	seconds      int
	// siteRoundTrips, unless nil, are the pairs of sim.NewRoundTripMatrix for three sites. Node i is at site siteIndexes[i mod
	// its length], or else i mod 3. Each site is a zone, unless hasNoZones is set.
	siteRoundTrips []time.Duration
	siteIndexes    []int
	hasNoZones     bool
	// blocksOneSite takes all blocked nodes from site 0.
	blocksOneSite bool
}

const profileSiteCount = 3

func (p readProfile) applySites(config *sim.Config) {
	if p.siteRoundTrips == nil {
		return
	}
	config.RoundTrips, config.SiteIndexes = sim.NewRoundTripMatrix(profileSiteCount, p.siteRoundTrips...), p.siteIndexes
	if config.SiteIndexes == nil {
		config.SiteIndexes = []int{0, 1, 2}
	}
	if !p.hasNoZones {
		config.ZoneIndexes = config.SiteIndexes
	}
}

type readMeasurement struct {
	errorCount                                      int
	median, p90, p99, p999                          time.Duration
	requestsPerRead, readRequestsPerRead, loadRatio float64
	relayedShare                                    float64
	// siteMedians is indexed by the coordinator's site.
	siteMedians           []time.Duration
	writeMedian, writeP99 time.Duration
}

func (m readMeasurement) String() string {
	return fmt.Sprintf("errors=%d p50=%.1fms p90=%.0fms p99=%.0fms p99.9=%.0fms requests=%.2f read_requests=%.2f load_ratio=%.2f relayed=%.2f site_p50=%v write_p50=%v write_p99=%v", m.errorCount,
		m.median.Seconds()*1000, m.p90.Seconds()*1000, m.p99.Seconds()*1000, m.p999.Seconds()*1000, m.requestsPerRead, m.readRequestsPerRead, m.loadRatio, m.relayedShare,
		m.siteMedians, m.writeMedian.Round(time.Millisecond), m.writeP99.Round(time.Millisecond))
}

// readRun sends the load of a profile. It records no history, which would take most of the time.
type readRun struct {
	*fixture
	profile        readProfile
	zipf           keyspace.Zipf
	nodes          []wire.NodeID
	latencies      []time.Duration
	errorCount     int
	siteLatencies  [profileSiteCount][]time.Duration
	writeLatencies []time.Duration
	// onRead, unless nil, receives each read that counts.
	onRead func(via wire.NodeID, key history.KeyIndex, latency time.Duration)
}

func startProfileFixture(t *testing.T, profile readProfile, seed uint64) *fixture {
	t.Helper()
	config := sim.Config{
		Seed: seed, NodeCount: profile.nodeCount, ShardCount: cmp.Or(profile.shardCount, placement.GetShardCount(profile.nodeCount)),
		CacheSize: 16 << 20, Settings: wire.Settings{EpochDuration: time.Minute, RelocationPeriod: 24 * time.Hour},
	}
	profile.applySites(&config)
	f := &fixture{t: t, Cluster: sim.NewCluster(config)}
	f.MaxEventCount *= 1 + profile.nodeCount/256
	roundTrip := cmp.Or(profile.roundTrip, time.Millisecond)
	jitter := min(roundTrip/4, time.Millisecond)
	f.Network.Conditions.Latency = simenv.Latency{Min: roundTrip/2 - jitter, Max: roundTrip/2 + jitter}
	f.RunFor(12 * time.Second)
	keys := make([]history.KeyIndex, profile.storedKeyCount)
	for index := range keys {
		keys[index] = history.KeyIndex(index)
	}
	getShard := func(key history.KeyIndex) wire.ShardID {
		return wire.GetShard(sim.GetKeyName(key), f.Config.ShardCount)
	}
	slices.SortStableFunc(keys, func(first, second history.KeyIndex) int { return cmp.Compare(getShard(first), getShard(second)) })
	for batch := range slices.Chunk(keys, 500) {
		_, err := f.Import(0, batch, 1<<10)
		f.require(err == nil, "Import: %v", err)
	}
	return f
}

func startReadRun(t *testing.T, profile readProfile, seed uint64) *readRun {
	t.Helper()
	f := startProfileFixture(t, profile, seed)
	run := &readRun{fixture: f, profile: profile, zipf: keyspace.NewZipf(profile.keyCount, profile.zipfExponent), nodes: f.ListNodes()}
	run.startOperation()
	f.RunFor(3 * time.Second)
	return run
}

func (r *readRun) startOperation() {
	via, key := r.nodes[r.Random.IntN(len(r.nodes))], history.KeyIndex(r.zipf.DrawRank(r.Random))
	startedAt := r.Now()
	sim.StartCall(r.Cluster, via, func(operations api.Operations, done func(api.ReadResult, error)) {
		operations.Read(api.ReadRequest{Key: sim.GetKeyName(key)}, done)
	}, func(_ api.ReadResult, err error) {
		if _, isUnblocked := slices.BinarySearch(r.nodes, via); !isUnblocked {
			return
		}
		if r.onRead != nil {
			r.onRead(via, key, r.Now()-startedAt)
		}
		site := r.GetMachine(via).Site
		r.siteLatencies[site] = append(r.siteLatencies[site], r.Now()-startedAt)
		if r.latencies = append(r.latencies, r.Now()-startedAt); err != nil {
			if r.errorCount++; r.errorCount%100 == 1 {
				r.t.Logf("error %d at %v, after %v on node %d: %v", r.errorCount, r.Now(), r.Now()-startedAt, via, err)
			}
		}
	})
	if r.profile.hasWrites && r.Random.IntN(readsPerWrite) == 0 {
		r.StartAttempt(via, r.NewPut(history.KeyIndex(r.zipf.DrawRank(r.Random)), 1<<10), func(api.WriteResult, error) {
			r.writeLatencies = append(r.writeLatencies, r.Now()-startedAt)
		})
	}
	r.Schedule(time.Duration(r.Random.ExpFloat64()/designReadsPerNode/float64(r.profile.nodeCount)*float64(time.Second)), r.startOperation)
}

func (r *readRun) blockNodes() {
	isBlocked := make([]bool, len(r.nodes))
	candidates := r.Random.Perm(len(r.nodes))
	if r.profile.blocksOneSite {
		candidates = slices.DeleteFunc(candidates, func(node int) bool { return r.GetMachine(r.nodes[node]).Site != 0 })
	}
	for _, node := range candidates[:int(r.profile.blockedShare*float64(len(r.nodes)))] {
		isBlocked[node] = true
	}
	r.nodes = slices.DeleteFunc(r.nodes, func(node wire.NodeID) bool { return isBlocked[node] })
	r.Network.Filter = func(sent simenv.Message) simenv.Verdict {
		if isBlocked[sent.From] || isBlocked[sent.To] {
			return simenv.Drop
		}
		return simenv.Deliver
	}
}

func (r *readRun) sampleRequestCounts() (counts []int) {
	for _, node := range r.nodes {
		counts = append(counts, int(r.GetNode(node).GetNodeStatus().Counters.PeerRequests))
	}
	return counts
}

// measureReads returns the load ratio of the worst window, and the p99.9 of the worst 5 s.
func (r *readRun) measureReads() (result readMeasurement) {
	r.blockNodes()
	r.latencies, r.siteLatencies, r.writeLatencies, r.errorCount = nil, [profileSiteCount][]time.Duration{}, nil, 0
	readRequestCount, relayedCount := r.countPeerReadRequests(), r.GetCounters().RelayedReads
	requestCounts, readCounts := [][]int{r.sampleRequestCounts()}, []int{0}
	getRequestCounts := func(from, to int) (maxCount, totalCount int) {
		for index, count := range requestCounts[to] {
			count -= requestCounts[from][index]
			maxCount, totalCount = max(maxCount, count), totalCount+count
		}
		return maxCount, totalCount
	}
	getQuantile := func(latencies []time.Duration, quantile float64) time.Duration {
		return slices.Sorted(slices.Values(latencies))[int(quantile*float64(len(latencies)))]
	}
	for second := 1; second <= r.profile.seconds; second++ {
		r.RunFor(time.Second)
		r.require(r.GetFailure() == nil, "the cluster failed: %v", r.GetFailure())
		requestCounts, readCounts = append(requestCounts, r.sampleRequestCounts()), append(readCounts, len(r.latencies))
		if second >= 5 {
			result.p999 = max(result.p999, getQuantile(r.latencies[readCounts[second-5]:], 0.999))
		}
		if from := second - loadWindowSeconds; from >= 0 {
			maxCount, totalCount := getRequestCounts(from, second)
			clientCount := readCounts[second] - readCounts[from]
			result.loadRatio = max(result.loadRatio, float64(maxCount*len(r.nodes)+clientCount)/float64(totalCount+clientCount))
		}
	}
	readCount := float64(len(r.latencies))
	_, requestCount := getRequestCounts(0, r.profile.seconds)
	result.errorCount, result.median = r.errorCount, getQuantile(r.latencies, 0.5)
	result.p90, result.p99 = getQuantile(r.latencies, 0.9), getQuantile(r.latencies, 0.99)
	result.requestsPerRead, result.readRequestsPerRead = float64(requestCount)/readCount, float64(r.countPeerReadRequests()-readRequestCount)/readCount
	result.relayedShare = float64(r.GetCounters().RelayedReads-relayedCount) / readCount
	for _, latencies := range r.siteLatencies {
		if len(latencies) > 0 {
			result.siteMedians = append(result.siteMedians, getQuantile(latencies, 0.5).Round(100*time.Microsecond))
		}
	}
	if len(r.writeLatencies) > 0 {
		result.writeMedian, result.writeP99 = getQuantile(r.writeLatencies, 0.5), getQuantile(r.writeLatencies, 0.99)
	}
	return result
}

var (
	flagProfile     readProfile
	profileSeedFlag = flag.Uint64("reads.seed", 1, "seed of TestMeasureReads")
)

func init() {
	flag.IntVar(&flagProfile.nodeCount, "reads.nodes", 0, "run TestMeasureReads with this node count")
	flag.IntVar(&flagProfile.shardCount, "reads.shards", 0, "shard count, or 0 for the default")
	flag.IntVar(&flagProfile.keyCount, "reads.keys", 100_000, "number of keys that are read")
	flag.IntVar(&flagProfile.storedKeyCount, "reads.stored", 20_000, "number of keys that are imported first")
	flag.Float64Var(&flagProfile.zipfExponent, "reads.zipf", 0.99, "Zipf exponent")
	flag.BoolVar(&flagProfile.hasWrites, "reads.writes", true, "send one write for 30 reads")
	flag.Float64Var(&flagProfile.blockedShare, "reads.blocked", 0, "share of the nodes that is blocked")
	flag.DurationVar(&flagProfile.roundTrip, "reads.round-trip", time.Millisecond, "round trip between nodes")
	flag.Func("reads.site-round-trip", "round trip between two of three sites; repeat it for unequal pairs", func(text string) error {
		roundTrip, err := time.ParseDuration(text)
		flagProfile.siteRoundTrips = append(flagProfile.siteRoundTrips, roundTrip)
		return err
	})
	flag.Func("reads.sites", "the sites of consecutive nodes, such as 0012", func(digits string) error {
		for _, digit := range digits {
			flagProfile.siteIndexes = append(flagProfile.siteIndexes, int(digit-'0'))
		}
		return nil
	})
	flag.BoolVar(&flagProfile.hasNoZones, "reads.no-zones", false, "name no zone for the sites")
	flag.BoolVar(&flagProfile.blocksOneSite, "reads.block-one-site", false, "take all blocked nodes from site 0")
	flag.IntVar(&flagProfile.seconds, "reads.seconds", 30, "virtual seconds to measure")
}

// TestMeasureReads prints the simulated figures of journal/read-path.md.
func TestMeasureReads(t *testing.T) {
	if flagProfile.nodeCount == 0 {
		t.Skip("needs -reads.nodes")
	}
	t.Log(startReadRun(t, flagProfile, *profileSeedFlag).measureReads())
}
