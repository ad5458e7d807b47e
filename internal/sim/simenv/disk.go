package simenv

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ErrReadFailed is the result of a read that DiskConditions.ReadErrorRate selects.
var ErrReadFailed = errors.New("simulated read error")

// DiskConditions apply to each read and sync independently.
type DiskConditions struct {
	ReadLatency   Latency
	SyncLatency   Latency
	ReadErrorRate float64
}

type pendingWrite struct {
	mutations []env.Mutation
	onDurable func()
}

// Disk is the storage of a Machine: a durable image, and the writes that are not durable yet. One sync
// runs at a time, and covers the writes that preceded its start.
type Disk struct {
	Conditions DiskConditions
	// SyncDelay is added to Conditions.SyncLatency.
	SyncDelay time.Duration
	// IsOverloaded is the result of env.Disk.IsOverloaded.
	IsOverloaded bool
	// MaxPendingWriteCount, unless zero, is the number of pending writes above which env.Disk.IsQueueFull is true during a sync.
	MaxPendingWriteCount int
	// SpaceLevel is the result of env.Disk.GetSpaceLevel. Low space also overloads the disk.
	SpaceLevel env.SpaceLevel
	// HasNoFreeBytes makes env.Disk.FitsInFreeSpace false while SpaceLevel is SpaceExhausted.
	HasNoFreeBytes bool
	// IsNearlyFull is the result of env.Disk.IsNearlyFull while SpaceLevel is SpaceSufficient.
	IsNearlyFull bool
	// ShouldFailSync makes the next sync fail, which crashes the process and resets the field.
	ShouldFailSync bool
	// FailedSyncCount counts the syncs that have failed.
	FailedSyncCount int
	// SyncCount counts the syncs that have started.
	SyncCount int

	machine   *Machine
	durable   Image
	pending   []pendingWrite
	isSyncing bool
}

func newDisk(machine *Machine, id wire.DiskID) *Disk {
	return &Disk{
		Conditions: DiskConditions{
			ReadLatency: Latency{Min: 20 * time.Microsecond, Max: 500 * time.Microsecond},
			SyncLatency: Latency{Min: 200 * time.Microsecond, Max: 3 * time.Millisecond},
		},
		machine: machine,
		durable: NewEmptyImage(id),
	}
}

// CountPendingWrites returns the number of writes that are not durable yet.
func (d *Disk) CountPendingWrites() int { return len(d.pending) }

// SaveImage returns the durable content in constant time.
func (d *Disk) SaveImage() Image { return d.durable.clone() }

// RestoreImage replaces the content and the disk ID of a stopped machine.
func (d *Disk) RestoreImage(image Image) {
	if d.machine.IsRunning() {
		panic(fmt.Sprintf("simenv: RestoreImage was called on node %d, which is running", d.machine.ID))
	}
	d.durable = image.clone()
}

// ApplyDurably changes the durable content at once.
func (d *Disk) ApplyDurably(mutations []env.Mutation) { d.durable.apply(mutations) }

// FlipBit inverts a random bit of the durable value of key. It returns false if there is no such bit.
// As in production, the read of such a copy fails with env.ErrDamaged until the disk has repaired its checksums.
// That repair never restores the bit, which is the worst case.
func (d *Disk) FlipBit(key string) bool {
	value, _ := d.durable.Get(key)
	if len(value) == 0 {
		return false
	}
	bitIndex := d.machine.world.Random.IntN(8 * len(value))
	damaged := bytes.Clone(value)
	damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
	d.durable.entries.Set(key, damaged)
	if strings.HasPrefix(key, env.CopyKeyPrefix) {
		d.durable.damagedKeys.Insert(key)
	}
	return true
}

func (d *Disk) dropPendingWrites(keptCount int) {
	for _, write := range d.pending[:min(keptCount, len(d.pending))] {
		d.durable.apply(write.mutations)
	}
	d.pending = nil
	d.isSyncing = false
}

func (d *Disk) startSync(process *Process) {
	d.isSyncing = true
	d.SyncCount++
	writeCount := len(d.pending)
	process.world.Schedule(d.SyncDelay+d.Conditions.SyncLatency.Draw(process.world.Random), func() {
		if !process.isStopped {
			d.finishSync(process, writeCount)
		}
	})
}

func (d *Disk) finishSync(process *Process, writeCount int) {
	if d.ShouldFailSync {
		d.ShouldFailSync = false
		d.FailedSyncCount++
		process.world.Logger.Info("sync failed", "node", d.machine.ID)
		d.machine.Crash()
		return
	}
	for _, write := range d.pending[:writeCount] {
		d.durable.apply(process.world.diskValues.shareValues(write.mutations))
		if write.onDurable != nil {
			process.RunAfter(0, write.onDurable)
		}
	}
	d.pending = slices.Clone(d.pending[writeCount:])
	d.isSyncing = false
	if slices.ContainsFunc(d.pending, func(write pendingWrite) bool { return write.onDurable != nil }) {
		d.startSync(process)
	}
}

// lookUp returns the value of key after the first visibleCount pending writes.
func (d *Disk) lookUp(key []byte, visibleCount int) ([]byte, bool) {
	for _, write := range slices.Backward(d.pending[:visibleCount]) {
		for _, mutation := range slices.Backward(write.mutations) {
			if affectsKey(mutation, key) {
				return mutation.Value, mutation.Kind == env.MutationSet
			}
		}
	}
	return d.durable.Get(string(key))
}

// diskHandle implements env.Disk for one process.
type diskHandle struct {
	disk        *Disk
	process     *Process
	onDamage    func(firstKey, lastKey []byte)
	isVerifying bool
}

// repairDelay is the time from a start or a failed read until the disk reports its damage.
const repairDelay = 50 * time.Millisecond

func (h *diskHandle) SetDamageHandler(onDamage func(firstKey, lastKey []byte)) {
	h.onDamage = onDamage
	h.startRepair()
}

func (h *diskHandle) IsVerifying() bool { return h.isVerifying }

func (h *diskHandle) startRepair() {
	damagedKeys := h.disk.durable.damagedKeys
	if h.isVerifying || h.onDamage == nil || damagedKeys.Len() == 0 {
		return
	}
	h.isVerifying = true
	keys := damagedKeys.Keys()
	h.process.RunAfter(repairDelay, func() {
		h.onDamage([]byte(keys[0]), []byte(keys[len(keys)-1]))
		h.Write(nil, func() {
			h.isVerifying = false
			for _, key := range keys {
				damagedKeys.Delete(key)
			}
		})
	})
}

func (h *diskHandle) GetID() wire.DiskID { return h.disk.durable.id }

func (h *diskHandle) IsOverloaded() bool {
	return h.disk.IsOverloaded || h.disk.SpaceLevel != env.SpaceSufficient
}

func (h *diskHandle) IsQueueFull() bool {
	return h.disk.MaxPendingWriteCount > 0 && len(h.disk.pending) > h.disk.MaxPendingWriteCount && h.disk.isSyncing
}

func (h *diskHandle) GetSpaceLevel() env.SpaceLevel { return h.disk.SpaceLevel }

func (h *diskHandle) HasSpaceFor(int) bool { return h.disk.SpaceLevel != env.SpaceExhausted }

func (h *diskHandle) FitsInFreeSpace(byteCount int) bool {
	return h.HasSpaceFor(byteCount) || !h.disk.HasNoFreeBytes
}

func (h *diskHandle) IsNearlyFull() bool {
	return h.disk.IsNearlyFull || h.disk.SpaceLevel != env.SpaceSufficient
}

func (h *diskHandle) Write(mutations []env.Mutation, onDurable func()) {
	if h.process.isStopped {
		return
	}
	h.disk.pending = append(h.disk.pending, pendingWrite{mutations, onDurable})
	if onDurable != nil && !h.disk.isSyncing {
		h.disk.startSync(h.process)
	}
}

// Read sees a random prefix of the pending writes, since the contract promises none and forbids none.
func (h *diskHandle) Read(key []byte, done func(value []byte, err error)) {
	random := h.process.world.Random
	value, isFound := h.disk.lookUp(key, random.IntN(len(h.disk.pending)+1))
	isFailed := DrawBool(random, h.disk.Conditions.ReadErrorRate)
	h.process.RunAfter(h.disk.Conditions.ReadLatency.Draw(random), func() {
		switch {
		case isFailed:
			done(nil, ErrReadFailed)
		case h.disk.durable.damagedKeys.Contains(string(key)):
			h.startRepair()
			done(nil, env.ErrDamaged)
		case !isFound:
			done(nil, env.ErrNotFound)
		default:
			done(bytes.Clone(value), nil)
		}
	})
}

func (h *diskHandle) Scan(prefix []byte, visit func(key, value []byte) error) error {
	image := h.disk.SaveImage()
	for _, write := range h.disk.pending {
		image.apply(write.mutations)
	}
	for _, key := range image.ListKeys(string(prefix)) {
		value, _ := image.Get(key)
		if err := visit([]byte(key), bytes.Clone(value)); err != nil {
			return err
		}
	}
	return nil
}
