package runner

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/packetdelay"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
	"github.com/jorvik-press/shiftkv/internal/lab/report"
	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
)

// startZoneDelays delays each packet between two zones by half of their round trip, until the nodes have stopped.
// A release delivers its packets in the caller's thread, so each destination zone has a goroutine.
func (r *runner) startZoneDelays(context.Context) error {
	zones := r.Scenario.Zones
	if len(zones) == 0 {
		return nil
	}
	configs := make([]packetdelay.QueueDelays, len(zones))
	for destination, zone := range zones {
		configs[destination] = packetdelay.QueueDelays{}
		for source, roundTrip := range zone.RoundTrips {
			if roundTrip > 0 {
				configs[destination][uint16(destination*len(zones)+source)] = roundTrip / 2
			}
		}
	}
	process, err := packetdelay.StartProcess(r.DelayCommand, configs)
	if err != nil {
		return err
	}
	r.addCleanup(func() error {
		total, err := process.Stop()
		r.recordDelayStatistics(total)
		return errors.Join(err, r.saveRecord())
	})
	for destination, config := range configs {
		for queueNumber := range config {
			if err := r.firewall.QueueZoneTraffic(int(queueNumber)%len(zones), destination, queueNumber); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *runner) recordDelayStatistics(total packetdelay.Statistics) {
	if total.DroppedCount > 0 {
		r.reportProblem(fmt.Errorf("the delay between the zones dropped %d packets; raise net.core.rmem_max, or run as root", total.DroppedCount))
	}
	r.record.AddCount("packets delayed between zones", total.ReleasedCount)
	meanLateness := total.TotalLateness / time.Duration(max(total.ReleasedCount, 1))
	r.record.AccessRecord(func(record *recording.Record) {
		record.Input.Measurements = append(record.Input.Measurements,
			report.Measurement{Name: "mean excess delay between zones", Value: 1000 * meanLateness.Seconds(), Unit: "ms"},
			report.Measurement{Name: "greatest excess delay between zones", Value: 1000 * total.MaxLateness.Seconds(), Unit: "ms"})
	})
}

// describeZones returns what the report needs of the zones of s.
func describeZones(s scenario.Scenario) []report.Zone {
	var zones []report.Zone
	for index, zone := range s.Zones {
		zones = append(zones, report.Zone{
			Name: zone.Name, MajorityRoundTrip: s.GetMajorityRoundTrip(index), ClientRoundTrip: zone.RoundTrips[index] + s.Network.ClientRoundTrip,
		})
	}
	return zones
}
