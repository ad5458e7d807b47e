package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/jorvik-press/shiftkv/internal/contract/release"
	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/core"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/audit"
	"github.com/jorvik-press/shiftkv/internal/server/config"
	"github.com/jorvik-press/shiftkv/internal/server/eventloop"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi"
	"github.com/jorvik-press/shiftkv/internal/server/httpapi/listener"
	"github.com/jorvik-press/shiftkv/internal/server/storage"
	"github.com/jorvik-press/shiftkv/internal/server/transport"
)

// counterFileName is storage.Options.CounterFile, beside the key file.
const counterFileName = "data.counter"

// Node is a running node. Its methods are goroutine-safe.
type Node struct {
	logger        *slog.Logger
	loop          *eventloop.Loop
	store         *storage.Store
	transport     *transport.Transport
	network       batchedNetwork
	core          *core.Node
	served        servedOperations
	server        *httpapi.Server
	resources     resources
	publicMonitor publicMonitor

	shutdownDelay time.Duration
	// isListening is set after server. Peers can ask for a report before that.
	isListening atomic.Bool
	// stopAgent returns once the rosterAgent has ended.
	stopAgent  func()
	cacheCheck cacheCheck
}

var _ api.Backend = (*Node)(nil)

// Start opens the data directory and the listeners. The caller must then call Wait. An error that a restart
// cannot fix has an ExitCode method that returns storage.ExitCodePermanent. Start also sets the
// processor count, the memory limit and the timer slack for the whole process.
func Start(configuration config.Node, logger *slog.Logger) (*Node, error) {
	return StartOnFileSystem(configuration, logger, vfs.Default)
}

// StartOnFileSystem is Start with the data directory on fileSystem, so that the harness can delay syncs.
func StartOnFileSystem(configuration config.Node, logger *slog.Logger, fileSystem vfs.FS) (*Node, error) {
	// This precedes the opening of the data directory, after which an earlier release would refuse it.
	if err := configuration.CheckPlaintextListeners(); err != nil {
		return nil, &ConfigurationError{Cause: err}
	}
	loaded, err := loadIdentity(configuration)
	if err != nil {
		return nil, &ConfigurationError{Cause: err}
	}
	if err := checkSingleNodeUpgrade(configuration, loaded.genesis, fileSystem); err != nil {
		return nil, &ConfigurationError{Cause: err}
	}
	divided, err := getResources(configuration, len(config.GetLatestRoster(loaded.genesis)))
	if err != nil {
		return nil, &ConfigurationError{Cause: err}
	}
	limitProcessors(configuration, loaded.self, loaded.addresses.ApplyToRoster(config.GetLatestRoster(loaded.genesis)))
	limitRuntimeMemory(divided.memoryLimit)
	raiseTimerSlack()
	n := &Node{logger: logger.With("node", loaded.self.ID), resources: divided, shutdownDelay: configuration.ShutdownDelay}
	n.network.resumption = newResumptionDetector(getGenerationReader())
	if n.loop, err = eventloop.NewWithSystemTimer(eventloop.Hooks{EndBatch: n.endBatch, Flush: n.flushBatch}); err != nil {
		return nil, err
	}
	if err := n.startComponents(configuration, loaded, fileSystem); err != nil {
		if closeErr := n.closeComponents(); closeErr != nil && !errors.Is(err, closeErr) {
			err = errors.Join(err, closeErr)
		}
		return nil, err
	}
	n.logger.Info("node started", "peer_address", loaded.self.Address, "public_listen", configuration.PublicListen,
		"admin_listen", configuration.AdminListen, "data_directory", configuration.DataDirectory,
		"memory_limit_mib", divided.memoryLimit>>20, "max_connections", divided.maxConnections, "processor_count", runtime.GOMAXPROCS(0))
	return n, nil
}

func (n *Node) startComponents(configuration config.Node, loaded identity, fileSystem vfs.FS) (err error) {
	n.store, err = storage.Open(storage.Options{
		Directory: configuration.DataDirectory,
		Owner: storage.Owner{
			ClusterID: loaded.genesis.ClusterID, NodeID: loaded.self.ID, PublicKey: config.GetPublicKey(loaded.privateKey),
			RetiredKeys: listRetiredPublicKeys(configuration.KeyFile),
		},
		CounterFile:         filepath.Join(filepath.Dir(configuration.KeyFile), counterFileName),
		RefilledKey:         core.RefilledKey,
		FileSystem:          fileSystem,
		Loop:                n.loop,
		CacheSize:           n.resources.storageCacheSize,
		MaxQueuedWriteBytes: n.resources.maxQueuedWriteBytes,
		MaxOpenFiles:        n.resources.maxStorageFiles,
		Logger:              n.logger,
	})
	if err != nil {
		return err
	}
	n.transport, err = transport.Listen(transport.Config{
		ClusterID:     loaded.genesis.ClusterID,
		NodeID:        loaded.self.ID,
		PrivateKey:    loaded.privateKey,
		MemoryLimit:   n.resources.memoryLimit,
		ListenAddress: cmp.Or(configuration.PeerListen, loaded.self.Address),
		Logger:        n.logger,
		OnBeacon:      n.handleBeacon,
		BeaconKey:     getBeaconKey(loaded.genesis),
	})
	if err != nil {
		return err
	}
	n.served.store = n.store
	network := &readdressedNetwork{Network: n.transport, addresses: loaded.addresses}
	if len(configuration.PeerAddresses) == 0 && len(loaded.addresses) > 0 {
		loaded.moves.resetAddresses = func() { n.loop.Run(network.resetAddresses) }
		loaded.moves.redrawAddresses = func() { n.loop.Run(func() { network.redrawAddresses(loaded.addresses, n.transport.HasSession) }) }
	}
	n.network.runOnLoop = func(task func()) { n.loop.Run(task) }
	n.network.Network, configuration.PeerAddresses = network, loaded.addresses
	if err := n.startCore(configuration, loaded); err != nil {
		return err
	}
	n.transport.Start(n.deliverMessages)
	service := &admin.Service{Backend: n, Genesis: loaded.genesis}
	n.server, err = httpapi.Start(httpapi.Config{
		Genesis:              loaded.genesis,
		DataDirectory:        configuration.DataDirectory,
		AuditLog:             audit.NewLog(configuration.AuditFile),
		Backend:              n,
		PublicListen:         configuration.PublicListen,
		AdminListen:          configuration.AdminListen,
		PublicTLS:            listener.TLSFiles(configuration.PublicTLS),
		AdminTLS:             listener.TLSFiles(configuration.AdminTLS),
		AllowPlaintextTokens: configuration.AllowPlaintextTokens,
		MemoryLimit:          n.resources.memoryLimit,
		MaxConnections:       n.resources.maxConnections,
		Registry:             n.newRegistry(service),
		Logger:               n.logger,
	})
	if err == nil {
		n.isListening.Store(true)
		n.startAgent(loaded.self.ID, &rosterAgent{
			service: service, configuration: configuration, logger: n.logger, moves: loaded.moves, keyTasks: make(chan func(), 1),
			keyFiles: &keyFiles{
				path: configuration.KeyFile, logger: n.logger, privateKey: loaded.privateKey,
				setPrivateKey: n.transport.SetPrivateKey, setRetiredKeys: n.transport.SetRetiredKeys,
			},
		})
	}
	return err
}

func (n *Node) startAgent(self wire.NodeID, agent *rosterAgent) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { agent.run(ctx) })
	n.publicMonitor.logger = n.logger
	running.Go(func() { n.publicMonitor.run(ctx, agent.service.GetNodeStatus) })
	running.Go(func() { n.reportRefusedKey(ctx, agent.service.GetNodeStatus) })
	running.Go(func() { n.sendBeacons(ctx, agent.service.Genesis, self) })
	n.loop.Run(func() { n.core.StartNodeSteps(stepHost{n, agent}) })
	n.stopAgent = func() {
		cancel()
		if n.store.GetFailure() == nil { // After a failure, the agent may be blocked on the event loop.
			running.Wait()
		}
	}
}

func (n *Node) startCore(configuration config.Node, loaded identity) error {
	environment := env.Env{Clock: n.loop, Network: &n.network, Disk: n.store, Random: rand.New(&systemSource{}), Logger: n.logger}
	results := make(chan error, 1)
	// core.New scans the store, and can block forever if Pebble fails in the background meanwhile.
	go n.loop.Run(func() {
		var err error
		n.core, err = core.New(environment, core.Config{
			NodeID: loaded.self.ID, Genesis: loaded.genesis, CacheSize: n.resources.cacheSize, MemoryLimit: n.resources.memoryLimit, SoftwareVersion: release.GetVersion(),
			MaxFollowers: n.resources.getMaxFollowers(), OnDiskInUse: n.store.RetireEarlierDisk,
		})
		if n.served.Node = n.core; err == nil {
			n.core.AddReporter(n.served.reportReadiness)
			n.core.AddReporter(n.reportProcess)
			n.core.SetTrafficReporter(n.getTrafficReport)
			n.core.AddProbe(n.probeDisk)
			n.core.AddProbe(n.probeTables)
			n.core.AddProbe(n.probeCertificates)
		}
		results <- err
	})
	select {
	case err := <-results:
		if err == nil {
			return nil
		}
		kind := storage.KindDamaged
		if _, isTooNew := errors.AsType[*wire.FormatError](err); isTooNew {
			kind = storage.KindRefused
		}
		return cmp.Or[error](n.store.GetFailure(), &storage.Error{Kind: kind, Directory: configuration.DataDirectory, Cause: err})
	case <-n.store.Failed():
		return n.store.GetFailure()
	}
}

func (n *Node) endBatch() {
	n.network.releaseMessages()
	n.resizeCache()
}

func (n *Node) flushBatch() {
	n.store.Flush()
	n.transport.Flush()
}

func (n *Node) deliverMessages(batch []transport.Message) {
	// The transport reuses batch, and the task may run after this call has returned.
	messages, byteCount := slices.Clone(batch), 0
	for _, message := range messages {
		byteCount += len(message.Payload)
	}
	n.loop.RunWithSize(byteCount, func() {
		for _, message := range messages {
			n.core.HandleMessage(message.From, message.Payload)
		}
	})
}

// Submit implements api.Backend. Code on the event loop must not call it. A node that has stopped discards task.
func (n *Node) Submit(task func(api.Operations)) {
	n.loop.Run(func() { task(&n.served) })
}

// SetLayoutFrozen stops or resumes rotation and relocation on this node. A frozen layout removes the
// protection against an insider, so it exists only for the harness's control run.
func (n *Node) SetLayoutFrozen(isFrozen bool) {
	n.loop.Run(func() { n.core.SetLayoutFrozen(isFrozen) })
}

// ObserveRequests passes every later read and write to an observer, in the event loop. It makes replies larger, so it exists only for the harness.
func (n *Node) ObserveRequests(observeRead api.ReadObserver, observeWrite api.WriteObserver) {
	n.loop.Run(func() { n.core.ObserveRequests(observeRead, observeWrite) })
}

// GetClientRequestCount returns the number of requests that the public listener has received.
func (n *Node) GetClientRequestCount() uint64 { return n.server.GetClientRequestCount() }

// GetTransportCounters returns the totals of the peer transport.
func (n *Node) GetTransportCounters() transport.Counters { return n.transport.GetCounters() }

// GetSentDatagramCounts returns the totals by kind.
func (n *Node) GetSentDatagramCounts() map[string]uint64 { return n.transport.GetSentDatagramCounts() }

// Wait blocks until ctx ends, the store or the transport fails, or ErrResumed occurs, and then stops the node.
// When ctx ends, the node fails /readyz but serves for its shutdown delay, the requests in progress then get
// DrainTimeout while its peers take over its work, and the result is nil. Wait must be called exactly once.
func (n *Node) Wait(ctx context.Context) error {
	drainTimeout, waitForHandover := DrainTimeout, func() {}
	var failure error
	select {
	case failure = <-n.network.resumption.failures:
		drainTimeout = 0
	case failure = <-n.transport.Failures():
		drainTimeout = 0
	case <-ctx.Done():
		n.logger.Info("node is stopping")
		n.served.isStopping.Store(true)
		time.Sleep(n.shutdownDelay)
		waitForHandover = n.startHandover()
	case <-n.store.Failed():
		drainTimeout = 0
	}
	n.stopAgent()
	drainContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTimeout)
	defer cancel()
	if err := n.server.Shutdown(drainContext); err != nil && drainTimeout > 0 {
		n.logger.Warn("requests were still in progress when the node stopped", "error", err)
	}
	waitForHandover()
	return cmp.Or(n.closeComponents(), failure)
}

// closeComponents closes what Start has opened, other than the HTTP listeners.
func (n *Node) closeComponents() error {
	if n.store == nil {
		n.loop.Close()
		return nil
	}
	loopClosed := make(chan struct{})
	go func() {
		n.loop.Close()
		close(loopClosed)
	}()
	select {
	case <-loopClosed:
	case <-n.store.Failed():
	}
	var transportErr error
	if n.transport != nil {
		transportErr = n.transport.Close()
	}
	return cmp.Or(n.store.Close(), transportErr)
}
