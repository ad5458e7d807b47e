package data

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
	"github.com/jorvik-press/shiftkv/internal/server/safety"
)

func checkNodeFormats(status adminapi.ClusterStatus) error {
	if ids := status.SelectNodes(func(node adminapi.NodeHealth) bool { return node.HasFormatMismatch }); len(ids) > 0 {
		return fmt.Errorf("%s do not serve, because they need a program that runs format %d", adminapi.FormatNodeList(ids), status.ActiveFormat)
	}
	return nil
}

// listNodeFaults describes each kind of fault of a running node.
func listNodeFaults(status adminapi.ClusterStatus) (faults []string) {
	addFault := func(description string, hasFault func(adminapi.NodeHealth) bool) {
		if ids := status.SelectNodes(hasFault); len(ids) > 0 {
			faults = append(faults, adminapi.FormatNodeList(ids)+" "+description)
		}
	}
	if err := checkNodeFormats(status); err != nil {
		faults = append(faults, err.Error())
	}
	addFault("have a stalled disk", func(node adminapi.NodeHealth) bool { return node.IsDiskStalled })
	addFault("have a full disk", func(node adminapi.NodeHealth) bool { return node.IsDiskFull })
	addFault("have an expired TLS certificate", func(node adminapi.NodeHealth) bool { return node.IsCertificateExpired })
	addFault("cannot reach their peers over TCP", func(node adminapi.NodeHealth) bool { return node.AreStreamsBlocked })
	addFault("lose full-size datagrams: the path to their peers needs an MTU of 1,500", func(node adminapi.NodeHealth) bool { return node.AreFullDatagramsLost })
	addFault("have stopped at a command that their program cannot decode: upgrade them", func(node adminapi.NodeHealth) bool { return node.HasUnknownCommand })
	return append(faults, listPublicFaults(status.PublicAccess)...)
}

// checkNodesCanServe returns an error if a shard is full, or the nodes' faults leave no way to write, or no node that clients trust.
func checkNodesCanServe(status adminapi.ClusterStatus) error {
	for _, shard := range status.Shards {
		if shard.IsFull {
			return fmt.Errorf("shard %d is full, and refuses writes", shard.Shard)
		}
		if shard.ExpiresCurrentIDs {
			return fmt.Errorf("shard %d expires every current write ID, because most clocks were ahead: correct them and wait 20 minutes; if it lasts, wait for the time that they showed, or restore a new backup into a new cluster", shard.Shard)
		}
	}
	if err := checkPublicAccess(status.PublicAccess); err != nil {
		return err
	}
	// A chain may have an expired certificate that no client needs, which only a probe shows.
	trusted := status.SelectNodes(func(node adminapi.NodeHealth) bool { return node.IsReachable && !node.IsCertificateExpired })
	if len(status.NodeHealth) > 0 && len(trusted) == 0 && status.PublicAccess.ServingCount == 0 {
		return errors.New("every node that answered has an expired TLS certificate")
	}
	if err := errors.Join(safety.CheckDisksAcceptWrites(status), safety.CheckZonesAcceptWrites(status), safety.CheckGroupsConfirmWrites(status)); err != nil {
		return err
	}
	if !safety.CanPathsCarryWrites(status) {
		blockedIDs := status.SelectNodes(adminapi.NodeHealth.HasFaultyPeerPath)
		return fmt.Errorf("too few disks or zones can take a large value, because %s cannot reach their peers over TCP or with full-size datagrams", adminapi.FormatNodeList(blockedIDs))
	}
	return nil
}

func printNodeHealth(table io.Writer, status adminapi.ClusterStatus) {
	versionCounts := map[string]int{}
	var expiring adminapi.NodeHealth
	for _, node := range status.NodeHealth {
		if node.IsReachable {
			versionCounts[node.SoftwareVersion]++
		}
		if expiry := node.CertificateExpiresAt; !expiry.IsZero() && (expiring.CertificateExpiresAt.IsZero() || expiry.Before(expiring.CertificateExpiresAt)) {
			expiring = node
		}
	}
	for _, version := range slices.Sorted(maps.Keys(versionCounts)) {
		fmt.Fprintf(table, "Software:\t%q on %d of %d nodes\n", version, versionCounts[version], len(status.NodeHealth))
	}
	if upgrade := admin.DescribeUpgrade(status); upgrade.State != adminapi.UpgradeComplete {
		fmt.Fprintf(table, "Upgrade:\tto format %d is not complete: see \"shiftkv upgrade status\"\n", upgrade.TargetFormat)
	}
	if !expiring.CertificateExpiresAt.IsZero() {
		fmt.Fprintf(table, "Certificates:\tfirst expiry at %s, on node %d\n", expiring.CertificateExpiresAt.UTC().Format(time.RFC3339), expiring.ID)
	}
	if ids := status.SelectNodes(func(node adminapi.NodeHealth) bool { return !node.IsRunning() }); len(ids) > 0 {
		fmt.Fprintf(table, "Unreachable:\t%s\n", adminapi.FormatNodeList(ids))
		if status.ActiveFormat == 0 {
			fmt.Fprintf(table, "\tthe node that answered has a format before %d, and cannot reach an upgraded node: upgrade all nodes at once\n", wire.FirstRollingFormat)
		}
	}
	printPublicAccess(table, status.PublicAccess)
	for _, fault := range listNodeFaults(status) {
		fmt.Fprintf(table, "Fault:\t%s\n", fault)
	}
}
