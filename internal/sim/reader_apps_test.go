package sim_test

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/hedging"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

const appTimeout = 2 * time.Second

var errHedgeDeclined = errors.New("the node has declined a hedge")

// readerApp is an independent client with the production policy and an address of its own.
type readerApp struct {
	address      uint64
	selector     *hedging.Selector
	class        hedging.Class
	attemptCount int
}

func (f *fixture) createReaderApps() []readerApp {
	var names []string
	for _, node := range f.ListNodes() {
		names = append(names, fmt.Sprintf("%04d", node))
	}
	apps := make([]readerApp, 64*len(names))
	for index := range apps {
		apps[index] = readerApp{address: uint64(index), selector: hedging.NewSelector(names, f.Random), class: hedging.NewReadClass()}
	}
	return apps
}

// appRead is a read of key.
type appRead struct {
	key string
	// onAttempt, unless nil, returns the function that receives the attempt's outcome, also after the read has ended.
	onAttempt func(wire.NodeID) func(api.ReadResult, error)
	// frontend, unless nil, carries the attempts.
	frontend *hostFrontend
}

// readFunction is an attempt, which runs on the event loop of a node.
type readFunction = func(operations api.Operations, done func(api.ReadResult, error))

func (f *fixture) startAppRead(app *readerApp, key history.KeyIndex, done func(time.Duration)) {
	f.sendAppRead(app, appRead{key: sim.GetKeyName(key)}, done)
}

// sendAppRead passes done the latency, which is appTimeout for a miss.
func (f *fixture) sendAppRead(app *readerApp, read appRead, done func(time.Duration)) {
	startedAt, attemptCount, isDone := f.Now(), 0, false
	call := hedging.NewCall(app.selector, &app.class, 0, startedAt)
	finish := func() {
		isDone = true
		call.Finish(f.Now())
		done(f.Now() - startedAt)
	}
	var startAttempts, handleTimer func()
	startAttempts = func() {
		for name, isDue := call.StartAttempt(f.Now()); isDue; name, isDue = call.StartAttempt(f.Now()) {
			node, _ := strconv.ParseUint(name, 10, 16)
			index := attemptCount
			attemptCount++
			app.attemptCount++
			recordOutcome := func(api.ReadResult, error) {}
			if read.onAttempt != nil {
				recordOutcome = read.onAttempt(wire.NodeID(node))
			}
			kind, sentAt := call.GetKind(index), f.Now()
			sendRead := func(operations api.Operations, done func(api.ReadResult, error)) {
				if kind == hedging.EarlyHedge && operations.ShouldDeclineHedge() {
					done(api.ReadResult{}, errHedgeDeclined)
					return
				}
				operations.Read(api.ReadRequest{Key: read.key, Origin: api.Origin{Client: app.address, IsRepeat: kind != hedging.FirstAttempt}}, done)
			}
			handleResponse := func(result api.ReadResult, err error) {
				recordOutcome(result, err)
				switch {
				case isDone && read.frontend != nil && err == nil:
					app.selector.RecordLateAnswer(name, &app.class, sentAt, f.Now())
				case isDone && read.frontend != nil && !errors.Is(err, sim.ErrConnectionLost):
					app.selector.RecordLateContact(name, &app.class, f.Now())
				case isDone:
				case err == nil:
					call.RecordAnswer(index, f.Now())
					finish()
				case errors.Is(err, errHedgeDeclined):
					call.RecordDecline(index, f.Now())
				case errors.Is(err, errClusterOverloaded):
					call.RecordClusterOverload(index, f.Now(), time.Second)
					startAttempts()
				case errors.Is(err, api.ErrOverloaded):
					call.RecordRefusal(index, f.Now(), time.Second)
					startAttempts()
				case errors.Is(err, sim.ErrConnectionLost):
					call.RecordConnectionFailure(index, f.Now())
					startAttempts()
				default:
					call.RecordError(index, f.Now(), 0)
					startAttempts()
				}
			}
			if read.frontend == nil {
				sim.StartCall(f.Cluster, wire.NodeID(node), sendRead, handleResponse)
			} else {
				read.frontend.sendAttempt(app, wire.NodeID(node), kind, &isDone, func() {
					if isDone {
						app.selector.RecordLateContact(name, &app.class, f.Now())
					} else {
						call.RecordConnection(index, name, f.Now())
					}
				}, sendRead, handleResponse)
			}
		}
	}
	handleTimer = func() {
		switch {
		case isDone:
		case f.Now() >= startedAt+appTimeout:
			finish()
		default:
			startAttempts()
			f.Schedule(min(call.GetWakeTime(f.Now()), startedAt+appTimeout)-f.Now(), handleTimer)
		}
	}
	handleTimer()
}

// appLoad holds the sorted latencies of the reads that a test counts.
type appLoad []time.Duration

func (l appLoad) countMisses() int {
	index, _ := slices.BinarySearch(l, appTimeout)
	return len(l) - index
}

func (l appLoad) getQuantile(quantile float64) time.Duration {
	return l[int(quantile*float64(len(l)-1))].Round(time.Millisecond)
}

func (l appLoad) String() string {
	return fmt.Sprintf("%d misses in %d reads, p99 %v, p99.9 %v, maximum %v", l.countMisses(), len(l), l.getQuantile(0.99), l.getQuantile(0.999), l.getQuantile(1))
}

// runAppReads sends ratePerNode reads a second for each node, and waits for those that drawKey marks as counted.
func (f *fixture) runAppReads(apps []readerApp, ratePerNode int, duration time.Duration, drawKey func() (key history.KeyIndex, isCounted bool)) (load appLoad) {
	expectedCount := 0
	for endsAt := f.Now() + duration; f.Now() < endsAt && f.GetFailure() == nil; f.RunFor(time.Second / time.Duration(ratePerNode*f.Config.NodeCount)) {
		key, isCounted := drawKey()
		if isCounted {
			expectedCount++
		}
		f.startAppRead(&apps[f.Random.IntN(len(apps))], key, func(latency time.Duration) {
			if isCounted {
				load = append(load, latency)
			}
		})
	}
	f.waitUntil("the last read", func() bool { return len(load) == expectedCount })
	slices.Sort(load)
	return load
}
