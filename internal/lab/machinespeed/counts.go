package machinespeed

import (
	"errors"

	"github.com/prometheus/procfs"

	"github.com/jorvik-press/shiftkv/internal/lab/series"
)

// ReadCounts returns the cumulative CPU seconds of the machine, and the packets of its network namespace.
func ReadCounts() (series.Counts, error) {
	processor, processorErr := ReadCounters()
	process, err := procfs.Self()
	if err != nil {
		return nil, err
	}
	protocols, protocolErr := process.Snmp()
	devices, deviceErr := process.NetDev()
	counts := series.Counts{
		"machine.core_seconds": float64(processor.coreCount) * float64(processor.ReadAt.UnixMilli()) / 1000,
		"machine.idle_seconds": processor.getIdleSeconds(), "machine.stolen_seconds": processor.machine.Steal, "machine.harness_seconds": processor.process,
		"machine.user_seconds": processor.machine.User + processor.machine.Nice, "machine.system_seconds": processor.machine.System,
		"machine.interrupt_seconds": processor.machine.IRQ + processor.machine.SoftIRQ, "machine.disk_wait_seconds": processor.machine.Iowait,
		"machine.device_drops": float64(devices.Total().RxDropped + devices.Total().TxDropped),
	}
	for name, count := range map[string]*float64{
		"machine.tcp_in": protocols.InSegs, "machine.tcp_retransmits": protocols.RetransSegs, "machine.tcp_dials": protocols.ActiveOpens,
		"machine.udp_in": protocols.Udp.InDatagrams, "machine.udp_overflows": protocols.Udp.RcvbufErrors,
	} {
		if count != nil {
			counts[name] = *count
		}
	}
	return counts, errors.Join(processorErr, protocolErr, deviceErr)
}
