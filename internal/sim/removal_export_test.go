package sim

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/admin"
)

// RemoveDrainedNode performs adminapi.RemoveNodes on node via. It must be called in a synctest bubble.
func (c *Cluster) RemoveDrainedNode(via, id wire.NodeID) error {
	_, err := callAdmin(c, via, (*admin.Service).RemoveNodes, adminapi.NodeSelection{IDs: []wire.NodeID{id}})
	return err
}

// DrainNode performs adminapi.DrainNodes on node via. It must be called in a synctest bubble.
func (c *Cluster) DrainNode(via, id wire.NodeID) error {
	_, err := callAdmin(c, via, (*admin.Service).DrainNodes, adminapi.NodeSelection{IDs: []wire.NodeID{id}})
	return err
}

// ReserveStop performs adminapi.ReserveStops on node via. It must be called in a synctest bubble.
func (c *Cluster) ReserveStop(via, id wire.NodeID, checkedVersion wire.Version, duration time.Duration) error {
	request := adminapi.StopReservationRequest{IDs: []wire.NodeID{id}, CheckedVersion: checkedVersion, DurationMilliseconds: duration.Milliseconds()}
	_, err := callAdmin(c, via, (*admin.Service).ReserveStops, request)
	return err
}

// ReplaceNodeAtAddress performs adminapi.AddNodes on node via, with a new key for id. It must be called in a synctest bubble.
func (c *Cluster) ReplaceNodeAtAddress(via, id wire.NodeID, checkedVersion wire.Version) error {
	entry := createRosterEntry(id, c.Genesis.Nodes[id].Zone)
	entry.PublicKeys[0][0]++
	request := adminapi.AddNodesRequest{Nodes: admin.DescribeNodes([]wire.Node{entry}), Replaces: []wire.NodeID{id}, CheckedVersion: &checkedVersion}
	request.Nodes[0].PublicURL = "http://" + entry.Address
	_, err := callAdmin(c, via, (*admin.Service).AddNodes, request)
	return err
}

// ApproveStopBatch does what "node ok-to-stop --batch --wait" does in one poll, on node via. It must be called in a synctest
// bubble. Unlike admin.Service.CheckStop, it keeps the order of candidates, so that a seed replays.
func (c *Cluster) ApproveStopBatch(via wire.NodeID, candidates []wire.NodeID) (adminapi.StopVerdict, error) {
	verdict, err := callAdmin(c, via, (*admin.Service).EvaluateStop, adminapi.StopCheck{IDs: candidates, SelectsBatch: true})
	if err != nil || verdict.Obstacle != "" {
		return verdict, err
	}
	request := adminapi.StopReservationRequest{IDs: verdict.IDs, CheckedVersion: verdict.StopVersion, DurationMilliseconds: time.Minute.Milliseconds()}
	_, err = callAdmin(c, via, (*admin.Service).ReserveStops, request)
	return verdict, err
}
