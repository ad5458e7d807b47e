package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim/simenv"
)

const (
	// importKeyStride makes every third key an import target, which is never deleted. These keys share
	// their pages with the others.
	importKeyStride = 3
	// maxActiveCount bounds the concurrency, and with it the cost of the linearizability search.
	maxActiveCount = 24
	// maxFollowUpCount bounds the retries and resolves of one write.
	maxFollowUpCount = 5
)

type workloadConfig struct {
	MeanInterval time.Duration
	KeyCount     int
	// HotKeyCount keys get HotRate of the operations.
	HotKeyCount int
	HotRate     float64
	// ValueSizes has sizes on both sides of the inline limit.
	ValueSizes []int
	// Weights is indexed like clientActions.
	Weights []int
	// DuplicateRate is the share of writes with an extra attempt or resolve, concurrent or much later.
	DuplicateRate float64
}

// clientActions lists what a client can start, and the weights that a seed chooses from.
var clientActions = actionTable[*workload]{
	{(*workload).startGet, []int{20, 40}},
	{(*workload).startGetBurst, []int{0, 2, 6}},
	{(*workload).startPut, []int{20, 40}},
	{(*workload).startRepeatedPut, []int{0, 4}},
	{(*workload).startDelete, []int{2, 10}},
	{(*workload).startConditionalWrite, []int{0, 5, 20}},
	{(*workload).startWriteBurst, []int{0, 2, 5}},
	{(*workload).startImport, []int{0, 1, 3}},
	{(*workload).startScan, []int{0, 1}},
}

func drawWorkloadConfig(random *rand.Rand, inlineValueSize int) workloadConfig {
	return workloadConfig{
		MeanInterval:  simenv.DrawDuration(random, 15*time.Millisecond, 50*time.Millisecond),
		KeyCount:      drawElement(random, 24, 48, 96),
		HotKeyCount:   1 + random.IntN(4),
		HotRate:       drawElement(random, 0.2, 0.5, 0.7),
		ValueSizes:    []int{history.MinValueSize, inlineValueSize, inlineValueSize + 1, 100 + random.IntN(400)},
		DuplicateRate: drawElement(random, 0.02, 0.1, 0.3),
		Weights:       clientActions.drawWeights(random),
	}
}

// workload starts random client operations at random times.
type workload struct {
	cluster *Cluster
	config  workloadConfig
	random  *rand.Rand

	isStopped   bool
	activeCount int
	// lastVersions holds the version of each key that a client saw last, for conditions.
	lastVersions []wire.Version
	// repeatablePut is a saved put that has not been repeated, or nil.
	repeatablePut *Write
	// isImported marks the keys of successful imports, which exist from then on.
	isImported []bool
}

func startWorkload(cluster *Cluster, config workloadConfig) *workload {
	w := &workload{
		cluster:      cluster,
		config:       config,
		random:       simenv.NewRandom(cluster.Config.Seed, workloadStream),
		lastVersions: make([]wire.Version, config.KeyCount),
		isImported:   make([]bool, config.KeyCount),
	}
	w.scheduleNextAction()
	return w
}

// schedule runs action after delay, unless the workload has stopped.
func (w *workload) schedule(delay time.Duration, action func()) {
	w.cluster.Schedule(delay, func() {
		if !w.isStopped {
			action()
		}
	})
}

func (w *workload) scheduleNextAction() {
	w.schedule(drawInterval(w.random, w.config.MeanInterval), func() {
		if w.activeCount < maxActiveCount {
			clientActions[drawWeightedIndex(w.random, w.config.Weights)].start(w)
		}
		w.scheduleNextAction()
	})
}

func (w *workload) drawNode() wire.NodeID { return w.cluster.drawRunningNode(w.random) }

func (w *workload) drawValueSize() int { return drawElement(w.random, w.config.ValueSizes...) }

func (w *workload) drawKey() history.KeyIndex { return w.drawKeyFrom(w.random) }

func (w *workload) drawKeyFrom(random *rand.Rand) history.KeyIndex {
	if simenv.DrawBool(random, w.config.HotRate) {
		// Hot keys are spread over the key range, so that they are in different pages.
		return history.KeyIndex(random.IntN(w.config.HotKeyCount) * 7)
	}
	return history.KeyIndex(random.IntN(w.config.KeyCount))
}

func isImportKey(key history.KeyIndex) bool { return key%importKeyStride == importKeyStride-1 }

func (w *workload) drawDeletableKey() history.KeyIndex {
	key := w.drawKey()
	if isImportKey(key) {
		return key - 1
	}
	return key
}

func (w *workload) startGet() { w.readKey(w.drawKey()) }

// startGetBurst makes reads overlap, so that they share barriers and relays.
func (w *workload) startGetBurst() {
	key := w.drawKey()
	for range 3 + w.random.IntN(6) {
		w.schedule(simenv.DrawDuration(w.random, 0, 10*time.Millisecond), func() { w.readKey(key) })
	}
	if simenv.DrawBool(w.random, 0.5) {
		w.startWrite(w.cluster.NewPut(key, w.drawValueSize()), nil)
	}
}

func (w *workload) readKey(key history.KeyIndex) {
	request := api.ReadRequest{OmitValue: simenv.DrawBool(w.random, 0.05)}
	if simenv.DrawBool(w.random, 0.1) {
		request.KnownVersion = w.lastVersions[key]
	}
	w.activeCount++
	w.cluster.StartGet(w.drawNode(), key, request, func(result api.ReadResult, err error) {
		w.activeCount--
		if err == nil && result.Version != 0 {
			w.lastVersions[key] = result.Version
		}
	})
}

func (w *workload) startPut() {
	write := w.cluster.NewPut(w.drawKey(), w.drawValueSize())
	w.startWrite(write, func() { w.repeatablePut = write })
}

func (w *workload) startRepeatedPut() {
	if original := w.repeatablePut; original != nil {
		w.repeatablePut = nil
		w.startWrite(w.cluster.NewRepeatedPut(original), nil)
	}
}

func (w *workload) startDelete() { w.startWrite(w.cluster.NewDelete(w.drawDeletableKey()), nil) }

func (w *workload) startConditionalWrite() {
	var write *Write
	if simenv.DrawBool(w.random, 0.2) {
		write = w.cluster.NewDelete(w.drawDeletableKey())
	} else {
		write = w.cluster.NewPut(w.drawKey(), w.drawValueSize())
	}
	w.addCondition(write)
	w.startWrite(write, nil)
}

// startWriteBurst makes writes of one key overlap, so that a relay merges them.
func (w *workload) startWriteBurst() {
	key := w.drawDeletableKey()
	for range 3 + w.random.IntN(2) {
		write := w.cluster.NewPut(key, w.drawValueSize())
		if simenv.DrawBool(w.random, 0.2) {
			write = w.cluster.NewDelete(key)
		}
		if simenv.DrawBool(w.random, 0.5) {
			w.addCondition(write)
		}
		w.startWrite(write, nil)
	}
}

func (w *workload) addCondition(write *Write) {
	if version := w.lastVersions[write.operation.Key]; version != 0 && simenv.DrawBool(w.random, 0.75) {
		write.RequireVersion(version)
	} else {
		write.RequireAbsence()
	}
}

// startWrite drives write until it is settled or expired, or the client gives up. onSaved may be nil.
func (w *workload) startWrite(write *Write, onSaved func()) {
	w.activeCount++
	followUpCount := 0
	var handleResult func(api.WriteResult, error)
	handleResult = func(result api.WriteResult, _ error) {
		if !write.IsSettled() && result.Outcome != api.OutcomeExpired && followUpCount < maxFollowUpCount {
			followUpCount++
			w.schedule(drawInterval(w.random, 300*time.Millisecond), func() { w.retryOrResolve(write, handleResult) })
			return
		}
		w.activeCount--
		if write.Result.Outcome == api.OutcomeSaved {
			w.handleSavedWrite(write, onSaved)
		}
	}
	w.cluster.StartAttempt(w.drawNode(), write, handleResult)
	if simenv.DrawBool(w.random, w.config.DuplicateRate) {
		maxDelay := drawElement(w.random, 5*time.Millisecond, 200*time.Millisecond, 8*time.Second)
		w.schedule(simenv.DrawDuration(w.random, 0, maxDelay), func() {
			w.retryOrResolve(write, func(api.WriteResult, error) {})
		})
	}
}

// handleSavedWrite often reads the key at once, which is when a stale read is most likely.
func (w *workload) handleSavedWrite(write *Write, onSaved func()) {
	w.lastVersions[write.operation.Key] = write.Result.Version
	if onSaved != nil {
		onSaved()
	}
	if simenv.DrawBool(w.random, 0.25) {
		w.schedule(0, func() { w.readKey(write.operation.Key) })
	}
}

func (w *workload) retryOrResolve(write *Write, done func(api.WriteResult, error)) {
	if simenv.DrawBool(w.random, 0.6) {
		w.cluster.StartAttempt(w.drawNode(), write, done)
	} else {
		w.cluster.StartResolve(w.drawNode(), write, done)
	}
}

func (w *workload) startImport() {
	var keys []history.KeyIndex
	for range 1 + w.random.IntN(4) {
		key := history.KeyIndex(w.random.IntN(w.config.KeyCount/importKeyStride)*importKeyStride + importKeyStride - 1)
		if !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	w.activeCount++
	w.cluster.StartImport(w.drawNode(), keys, w.drawValueSize(), func(_ api.ImportResult, err error) {
		w.activeCount--
		for _, key := range keys {
			w.isImported[key] = w.isImported[key] || err == nil
		}
	})
}

func (w *workload) startScan() {
	shard := wire.ShardID(1 + w.random.IntN(w.cluster.Config.ShardCount))
	w.activeCount++
	w.cluster.StartScan(w.drawNode(), shard, w.drawKey(), 1+w.random.IntN(8), func(api.ScanResult, error) {
		w.activeCount--
	})
}
