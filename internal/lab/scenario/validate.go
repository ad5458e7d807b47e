package scenario

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v4"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/probing"
	"github.com/jorvik-press/shiftkv/internal/lab/slowdown"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	maxNodeCount = 16384
	maxKeyCount  = 1_000_000_000
	maxRate      = 1e6
	// minRepeatPeriod bounds the number of events that one attack or fault expands to.
	minRepeatPeriod = 50 * time.Millisecond
	// These bound the rate of signals to a slow machine.
	minMaxPause    = 10 * time.Millisecond
	maxPausedShare = 0.9
)

var promisePattern = regexp.MustCompile(`^(S[1-5]|A[1-9]|A10|W[1-3])$`)

// validator collects the mistakes in the YAML mapping at path, such as "attacks.0.".
type validator struct {
	root     *yaml.Node
	path     string
	mistakes *[]error
}

func validate(s *Scenario, root *yaml.Node) error {
	v := validator{root: root, mistakes: new([]error)}
	requireRange(v, "nodes", s.NodeCount, 1, maxNodeCount)
	v.requireDuration("duration", s.Duration, time.Second)
	v.enter("cluster").validateCluster(s.Cluster)
	requireRange(v, "network.peer_loss_percent", s.Network.PeerLossPercent, 0, 99)
	v.requireDuration("network.client_round_trip", s.Network.ClientRoundTrip, 0)
	if links := s.Network.Links; links != nil {
		v.enter("network").enter("links").validateLinks(*links, s.NodeCount)
	}
	v.validateZones(s)
	v.validateUpgrade(s)
	v.validateFollowers(s)
	v.validateMirror(s)
	v.enter("schedule").validateSchedule(s.Schedule)
	v.enter("keys").validateKeys(s.Keys)
	v.enter("workload").validateWorkload(s.Workload)
	for index, attack := range s.Attacks {
		v.enterItem("attacks", index).validateAttack(attack, s.NodeCount)
		v.enterItem("attacks", index).validateFlood(attack, s)
	}
	for index, fault := range s.Faults {
		v.enterItem("faults", index).validateFault(fault)
		v.enterItem("faults", index).validateSlowdown(fault)
	}
	if s.Probing != nil {
		v.enter("probing").validateProbing(*s.Probing, s.NodeCount)
		v.require(len(s.Attacks) == 0, "attacks", "not empty", "no attack in a scenario with probing")
		v.require(!slices.ContainsFunc(s.Faults, Fault.IsZoneFault), "faults", "a list with a fault of a zone", "no such fault in a scenario with probing")
	}
	v.require(!s.HasStolenSecrets || s.NodeCount >= 3, "stolen_secrets", true,
		"false with fewer than 3 nodes, because the positive control kills one")
	for index, promise := range s.Gates.Promises {
		v.require(promisePattern.MatchString(promise), "gates.promises."+strconv.Itoa(index), promise, "S1 to S5, A1 to A10 or W1 to W3")
	}
	v.requireShare("gates.min_success_share", s.Gates.MinSuccessShare)
	v.requireShare("gates.min_timely_read_share", s.Gates.MinTimelyReadShare)
	v.requireShare("gates.min_timely_cold_read_share", s.Gates.MinTimelyColdReadShare)
	v.require(!s.Gates.HasHealthCheck || !s.Cluster.UsesTLS, "gates.health_check", true, "false with cluster.tls, whose certificate names no node")
	v.require(!s.Cluster.IsLayoutFrozen || len(s.Faults) == 0, "cluster.frozen_layout", true,
		"false in a scenario with faults, because a restarted node would not be frozen")
	v.require(!s.Cluster.IsLayoutFrozen || !s.Schedule.WaitForExposure, "schedule.wait_for_exposure", true,
		"false while the layout is frozen")
	if len(*v.mistakes) == 0 {
		err := s.GetDimensions().CheckFaults(s.Cluster.GetFaults())
		v.require(err == nil, "cluster", "sized for "+s.Cluster.GetFaults().String(), fmt.Sprintf("other faults, because %v", err))
	}
	return errors.Join(*v.mistakes...)
}

func (v validator) validateCluster(cluster Cluster) {
	v.requireDuration("epoch", cluster.Epoch, time.Second)
	v.requireDuration("relocation_period", cluster.RelocationPeriod, time.Second)
	requireRange(v, "shards", cluster.ShardCount, 0, 16384)
	requireRange(v, "gomaxprocs", cluster.GOMAXPROCS, 1, 1024)
	requireRange(v, "cores", cluster.CoreCount, 0, 1024)
	requireRange(v, "profiled_nodes", cluster.ProfiledNodeCount, 0, maxNodeCount)
}

func (v validator) validateSchedule(schedule Schedule) {
	v.requireDuration("startup", schedule.Startup, time.Second)
	v.requireDuration("preload", schedule.Preload, time.Second)
	v.requireDuration("snapshot", schedule.Snapshot, time.Second)
	v.requireDuration("calibration", schedule.Calibration, time.Second)
	v.requireDuration("rotation", schedule.Rotation, time.Second)
	v.requireDuration("baseline", schedule.Baseline, 0)
	v.requireDuration("recovery", schedule.Recovery, 0)
	v.requireDuration("final_read", schedule.FinalRead, time.Second)
}

func (v validator) validateKeys(keys Keys) {
	requireRange(v, "count", keys.Count, 1, maxKeyCount)
	requireRange(v, "mean_value_size", keys.MeanValueSize, history.MinValueSize, wire.MaxValueSize)
	requireRange(v, "snapshot_count", keys.SnapshotCount, 0, maxKeyCount)
	v.require(!keys.IsPregenerated || keys.LargeCount == 0, "large_count", keys.LargeCount, "0 with keys.pregenerate")
	v.require(keys.IsPregenerated || !keys.HasFullWriteBuffers, "full_write_buffers", keys.HasFullWriteBuffers, "false without keys.pregenerate")
	requireRange(v, "large_count", keys.LargeCount, 0, max(0, keys.Count-1))
	requireRange(v, "sweep_count", keys.SweepCount, 0, maxKeyCount)
}

func (v validator) validateWorkload(workload Workload) {
	v.requireRate("reads_per_node", workload.ReadsPerNode)
	v.requireRate("writes_per_node", workload.WritesPerNode)
	v.requireShare("capacity_share", workload.CapacityShare)
	v.requireRate("hottest_key_writes", workload.HottestKeyWrites)
	requireRange(v, "zipf_exponent", workload.ZipfExponent, 0, 10)
	v.requireDuration("ranking_shift_period", workload.RankingShiftPeriod, 0)
	v.requireShare("absent_read_share", workload.AbsentReadShare)
	v.requireShare("delete_share", workload.DeleteShare)
	v.requireShare("conditional_share", workload.ConditionalShare)
	v.requireShare("cold_client_share", workload.ColdClientShare)
	v.requireShare("new_connection_share", workload.NewConnectionShare)
	v.requireDuration("ramp_up", workload.RampUp, 0)
	v.requireDuration("write_timeout", workload.WriteTimeout, 5*time.Second)
	for index, burst := range workload.Bursts {
		item := v.enterItem("bursts", index)
		item.validateWindow(burst.Window)
		requireRange(item, "read_factor", burst.ReadFactor, 0.01, 1000)
	}
	if workload.HotKey != nil {
		v.enter("hot_key").validateHotKey(*workload.HotKey)
	}
	if flood := workload.ShardFlood; flood != nil {
		section := v.enter("shard_flood")
		section.validateWindow(flood.Window)
		requireRange(section, "reads_per_node", flood.ReadsPerNode, 0.01, maxRate)
		section.requireShare("absent_share", flood.AbsentShare)
	}
}

func (v validator) validateHotKey(hotKey HotKey) {
	v.require(len(hotKey.Stages) > 0, "stages", "empty", "at least one stage")
	v.requireDuration("first_write", hotKey.FirstWrite, 0)
	requireRange(v, "writers", hotKey.WriterCount, 0, 1000)
	v.requireRate("writes_per_writer", hotKey.WritesPerWriter)
	for index, stage := range hotKey.Stages {
		item := v.enterItem("stages", index)
		item.validateWindow(stage.Window)
		item.requireShare("read_share", stage.ReadShare)
	}
}

func (v validator) validateAttack(attack Attack, nodeCount int) {
	v.validateWindow(attack.Window)
	requireOneOf(v, "mode", attack.Mode, ModeBlock, ModeBlockInbound, ModeBlockPeers, ModeFlood, ModeFloodInbound)
	requireOneOf(v, "target", attack.Target,
		TargetHottest, TargetGroups, TargetCopies, TargetPrefixes, TargetEndpoints, TargetRandom)
	v.requireShare("share", attack.Share)
	v.require(attack.GetNodeCount(nodeCount) != 0, "share", attack.Share,
		fmt.Sprintf("a share that selects at least one of %d nodes", nodeCount))
	v.require((attack.Target == TargetPrefixes) == (len(attack.Prefixes) > 0), "prefixes", attack.Prefixes,
		"a list if and only if target is prefixes")
	v.requireDuration("off_time", attack.OffTime, 0)
	if attack.OnTime != 0 || attack.OffTime != 0 || attack.IsMoving {
		v.requireDuration("on_time", attack.OnTime, minRepeatPeriod)
	}
}

func (v validator) validateFlood(attack Attack, s *Scenario) {
	flood := attack.Flood
	if !attack.Mode.IsFlood() {
		v.require(flood == Flood{}, "mode", attack.Mode, "a flood, because the attack has a flood's fields")
		return
	}
	requireOneOf(v, "flood_requests", flood.Requests,
		RequestsPopular, RequestsDistinct, RequestsAbsent, RequestsOneShard, RequestsLarge, RequestsHandshakes, RequestsWatches)
	v.require(flood.Requests != RequestsLarge || s.Keys.LargeCount > 0, "flood_requests", flood.Requests, "another value without keys.large_count")
	v.require(flood.Requests != RequestsHandshakes || s.Cluster.UsesTLS, "flood_requests", flood.Requests, "another value without cluster.tls")
	v.requireRate("flood_reads_per_node", flood.ReadsPerNode)
	v.require(!flood.IsUnlimited || flood.ReadsPerNode == 0, "flood_reads_per_node", flood.ReadsPerNode, "no value with flood_unlimited")
	requireRange(v, "flood_connections", flood.ConnectionCount, 1, 100_000)
	v.requireShare("lossless_share", flood.LosslessShare)
}

func (v validator) validateProbing(settings Probing, nodeCount int) {
	blockedCount := settings.GetNodeCount(nodeCount)
	v.require(0 < blockedCount && blockedCount < nodeCount, "share", settings.Share,
		fmt.Sprintf("a share that selects at least one of %d nodes, but not all", nodeCount))
	v.requireDuration("trial_time", settings.TrialTime, probing.SlotDuration)
	v.requireDuration("search_time", settings.SearchTime, probing.SlotDuration)
	v.requireDuration("best_set_time", settings.BestSetTime, probing.SlotDuration)
	v.requireDuration("observation_window", settings.ObservationWindow, probing.SlotDuration)
}

func (v validator) validateFault(fault Fault) {
	v.validateWindow(fault.Window)
	requireOneOf(v, "kind", fault.Kind,
		FaultRollingCrash, FaultKill, FaultPause, FaultWipe, FaultOldDisk, FaultKillAll, FaultKillMachine, FaultLoseWriteReplies, FaultSlowMachine, FaultIsolateZone, FaultBlockZone)
	v.requireShare("share", fault.Share)
	switch fault.Kind {
	case FaultLoseWriteReplies:
		v.require(fault.Share > 0, "share", fault.Share, "a positive share of the writes")
	case FaultSlowMachine:
		v.require(fault.Downtime == 0, "downtime", fault.Downtime, "no value, because this fault lasts for its window")
	default:
		v.requireDuration("downtime", fault.Downtime, minRepeatPeriod)
	}
	if fault.Kind == FaultLoseWriteReplies || fault.Kind == FaultRollingCrash || fault.Kind == FaultSlowMachine {
		v.require(fault.Period == 0, "period", fault.Period, "no value, because this fault is continuous")
	} else if fault.Period != 0 {
		v.requireDuration("period", fault.Period, minRepeatPeriod)
	}
	if fault.Kind == FaultOldDisk {
		v.require(fault.BackupAge > 0 && fault.BackupAge <= fault.Start, "backup_age", fault.BackupAge,
			fmt.Sprintf("a positive duration of at most start (%v)", fault.Start))
	} else {
		v.require(fault.BackupAge == 0, "backup_age", fault.BackupAge, "no value unless kind is old_disk")
	}
}

func (v validator) validateSlowdown(fault Fault) {
	if fault.Kind != FaultSlowMachine {
		v.require(fault.Slowdown == slowdown.Slowdown{}, "kind", fault.Kind, "slow_machine, because the fault has its fields")
		return
	}
	requireRange(v, "paused_share", fault.PausedShare, 0, maxPausedShare)
	v.requireDuration("sync_delay", fault.SyncDelay, 0)
	if fault.PausedShare > 0 {
		v.requireDuration("max_pause", fault.MaxPause, minMaxPause)
	} else {
		v.require(fault.MaxPause == 0, "max_pause", fault.MaxPause, "no value without paused_share")
		v.require(fault.SyncDelay != 0, "sync_delay", fault.SyncDelay, "a positive duration without paused_share")
	}
}

func (v validator) validateWindow(window Window) {
	v.requireDuration("start", window.Start, 0)
	v.requireDuration("duration", window.Duration, 0)
}

func (v validator) enter(field string) validator {
	v.path += field + "."
	return v
}

func (v validator) enterItem(field string, index int) validator {
	return v.enter(field).enter(strconv.Itoa(index))
}

func (v validator) require(isValid bool, field string, value any, expected string) {
	if !isValid {
		path := v.path + field
		*v.mistakes = append(*v.mistakes, fmt.Errorf("line %d: %s is %v, expected %s", findLine(v.root, path), path, value, expected))
	}
}

func (v validator) requireShare(field string, value float64) { requireRange(v, field, value, 0, 1) }

func (v validator) requireRate(field string, value float64) {
	requireRange(v, field, value, 0, maxRate)
}

func (v validator) requireDuration(field string, value, minimum time.Duration) {
	v.require(value >= minimum, field, value, fmt.Sprintf("at least %v", minimum))
}

func requireRange[Number int | float64](v validator, field string, value, minimum, maximum Number) {
	v.require(minimum <= value && value <= maximum, field, value, fmt.Sprintf("%v to %v", minimum, maximum))
}

func requireOneOf[Name ~string](v validator, field string, value Name, allowed ...Name) {
	v.require(slices.Contains(allowed, value), field, strconv.Quote(string(value)), fmt.Sprintf("one of %v", allowed))
}

// findLine returns the line of the value at the dotted path, or of its nearest ancestor that exists.
func findLine(node *yaml.Node, path string) int {
	line := node.Line
	for segment := range strings.SplitSeq(path, ".") {
		for index, child := range node.Content {
			if node.Kind == yaml.SequenceNode && strconv.Itoa(index) == segment {
				node, line = child, child.Line
				break
			}
			if node.Kind == yaml.MappingNode && index%2 == 0 && child.Value == segment {
				node, line = node.Content[index+1], child.Line
				break
			}
			if index == len(node.Content)-1 {
				return line
			}
		}
	}
	return line
}
