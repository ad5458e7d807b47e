package runner

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/clocksync"
	"github.com/jorvik-press/shiftkv/internal/lab/provision"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

const clockMeasurementInterval = 5 * time.Second

// openRecord continues the record in the output directory if it is from this run, and otherwise starts one.
func (r *runner) openRecord(context.Context) error {
	runID, err := r.ComputeRunID()
	if err != nil {
		return err
	}
	r.cluster = provision.Cluster{
		Directory: filepath.Join(r.DataDirectory, fmt.Sprintf("shiftkv-lab-data-%d", r.Topology.MachineIndex)),
		RunID:     runID, CreatedAt: r.StartTime, Scenario: r.Scenario, Topology: r.Topology,
	}
	for _, path := range slices.Compact([]string{string(r.Output), r.DataDirectory}) {
		if err := r.lockDirectory(path); err != nil {
			return err
		}
	}
	record, err := r.Output.ReadRecord()
	if record.RunID == runID {
		r.scheduleStart.Store(record.ScheduleStart)
	}
	switch {
	case err != nil && !errors.Is(err, os.ErrNotExist):
		return err
	case record.RunID == runID && record.MachineIndex != r.Topology.MachineIndex:
		return fmt.Errorf("%s is the output directory of machine %d", r.Output, record.MachineIndex)
	case record.RunID == runID && record.HasEnded():
		return fmt.Errorf("the run in %s is already complete", r.Output)
	case r.Topology.IsMultiMachine() && time.Now().After(r.getScheduleEnd()):
		return fmt.Errorf("the schedule ended at %s", r.getScheduleEnd().Format(time.RFC3339))
	case record.RunID == runID:
		r.recordPowerLoss(&record)
	default:
		record = r.newRecord(runID)
		if err := r.Output.Reset(); err != nil {
			return err
		}
	}
	r.record, r.restartCount = recording.NewWriter(r.Output, record), record.RestartCount
	return nil
}

// ComputeRunID hashes everything that the machines of a run must agree on.
func (o Options) ComputeRunID() (string, error) {
	encoded, err := json.Marshal([]any{o.Scenario, o.Topology.Machines, o.Topology.Nodes, o.StartTime.UnixNano()})
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:16]), err
}

// lockDirectory creates path, and keeps other runs out of it until this one ends.
func (r *runner) lockDirectory(path string) error {
	if err := os.MkdirAll(path, 0o750); err != nil {
		return err
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	r.addCleanup(directory.Close)
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("lock %s, which another run may be using: %w", path, err)
	}
	return nil
}

func (r *runner) newRecord(runID string) recording.Record {
	s, machineCount := r.Scenario, max(len(r.Topology.Machines), 1)
	readRate := fmt.Sprintf("%.0f", s.Workload.ReadsPerNode*float64(s.NodeCount))
	if s.Workload.CapacityShare > 0 {
		readRate = fmt.Sprintf("%v of the capacity", s.Workload.CapacityShare)
	}
	return recording.Record{
		RunID: runID, MachineIndex: r.Topology.MachineIndex, MachineCount: machineCount,
		Input: report.Input{
			Scenario: s.Name, Seed: s.Seed, NodeCount: s.NodeCount, IsControl: s.Cluster.IsLayoutFrozen, Epoch: s.Cluster.Epoch,
			Gates: s.Gates.Promises, MinSuccessShare: s.Gates.MinSuccessShare, MaxResidentBytes: s.Gates.MaxResidentMiB << 20,
			MinTimelyReadShare: s.Gates.MinTimelyReadShare, MinTimelyColdReadShare: s.Gates.MinTimelyColdReadShare,
			PreloadedKeyCount: s.Keys.GetPregeneratedCount(), IgnoresUntargetedReads: s.Gates.IgnoresUntargetedReads,
			WriteTimeout: s.Workload.WriteTimeout,
			Zones:        describeZones(s), MaxMedianRoundTrips: s.Gates.MaxMedianRoundTrips, MaxWriteStall: s.Gates.MaxWriteStall,
			Parameters: map[string]string{
				"peer_loss_percent": strconv.Itoa(s.Network.PeerLossPercent),
				"client_round_trip": s.Network.ClientRoundTrip.String(),
				"machines":          strconv.Itoa(machineCount),
				"duration":          s.Duration.String(),
				"epoch":             s.Cluster.Epoch.String(),
				"relocation_period": s.Cluster.RelocationPeriod.String(),
				"gomaxprocs":        strconv.Itoa(s.Cluster.GOMAXPROCS),
				"keys":              strconv.Itoa(s.Keys.Count),
				"mean_value_size":   strconv.Itoa(s.Keys.MeanValueSize),
				"zipf_exponent":     fmt.Sprint(s.Workload.ZipfExponent),
				"reads_per_second":  readRate,
				"writes_per_second": fmt.Sprintf("%.0f", s.Workload.WritesPerNode*float64(s.NodeCount)),
			},
		},
	}
}

// recordPowerLoss ends the faults that the previous process left open, and adds the outage as a fault.
func (r *runner) recordPowerLoss(record *recording.Record) {
	now := timing.GetHistoryTime()
	r.logger.Printf("rejoining the run after an outage of %v", now.Sub(record.SavedAt).Round(time.Second))
	record.RestartCount++
	for index := range record.Input.Faults {
		if fault := &record.Input.Faults[index]; fault.End == 0 {
			fault.End = now
		}
	}
	outage := report.Fault{Kind: report.FaultPowerLoss, Interval: report.Interval{Start: record.SavedAt, End: now}}
	for _, node := range r.localNodes {
		outage.Nodes = append(outage.Nodes, node.ID)
	}
	if len(outage.Nodes) > 0 {
		record.Input.Faults = append(record.Input.Faults, outage)
	}
}

// recordFault records the start of a fault, and returns the function that records its end.
func (r *runner) recordFault(fault report.Fault) (recordEnd func()) {
	fault.Start = timing.GetHistoryTime()
	var index int
	r.record.AccessRecord(func(record *recording.Record) {
		index = len(record.Input.Faults)
		record.Input.Faults = append(record.Input.Faults, fault)
	})
	return func() {
		r.record.AccessRecord(func(record *recording.Record) { record.Input.Faults[index].End = timing.GetHistoryTime() })
	}
}

// startClockMeasurement makes every machine tell the time, and compare its clock with that of machine 0.
func (r *runner) startClockMeasurement(ctx context.Context) error {
	if !r.Topology.IsMultiMachine() {
		return nil
	}
	addresses := r.Topology.ListMachineAddresses()
	connection, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addresses[r.Topology.MachineIndex]))
	if err != nil {
		return fmt.Errorf("listen on the address of machine %d: %w", r.Topology.MachineIndex, err)
	}
	r.addCleanup(connection.Close)
	go clocksync.ServeTime(connection)
	if r.Topology.MachineIndex == 0 {
		return nil
	}
	r.repeatInBackground(ctx, clockMeasurementInterval, func() {
		// Machine 0 may be down. The merge fails a run that has no measurement at all.
		if measurement, err := clocksync.MeasureOffset(ctx, addresses[0]); err == nil {
			r.record.AccessRecord(func(record *recording.Record) {
				record.ClockError = max(record.ClockError, measurement.GetMaxError())
				record.ClockSampleCount++
			})
		}
	})
	return nil
}
