package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/procfs"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

type shiftkvStore struct {
	cluster client.ClusterFile
	client  *client.Client
}

// NewShiftkvStore returns a Store that uses the Go client, with its hedging.
func NewShiftkvStore(cluster client.ClusterFile) (Store, error) {
	for _, node := range cluster.Nodes {
		if err := checkNodeProcess(node); err != nil {
			return nil, err
		}
	}
	storeClient, err := client.New(client.Config{Endpoints: cluster.GetEndpoints(), Token: cluster.Token})
	if err != nil {
		return nil, err
	}
	return &shiftkvStore{cluster: cluster, client: storeClient}, nil
}

// checkNodeProcess refuses a stale cluster file, whose PID may now belong to an unrelated process.
func checkNodeProcess(node client.ClusterNode) error {
	process, err := procfs.NewProc(node.PID)
	if err != nil {
		return fmt.Errorf("node %d with PID %d is not running: %w", node.ID, node.PID, err)
	}
	if command, err := process.CmdLine(); err != nil || !slices.Equal(command, node.Command) {
		return errors.Join(fmt.Errorf("PID %d does not run the command of node %d, %q", node.PID, node.ID, node.Command), err)
	}
	return nil
}

func (s *shiftkvStore) GetName() string { return "shiftkv" }

func (s *shiftkvStore) GetProcessIDs() (processIDs []int) {
	for _, node := range s.cluster.Nodes {
		processIDs = append(processIDs, node.PID)
	}
	return processIDs
}

func (s *shiftkvStore) Read(ctx context.Context, key string, isHead bool) (ReadReply, error) {
	var item client.Item
	var err error
	if isHead {
		var metadata client.Metadata
		metadata, err = s.client.Head(ctx, key)
		item.Version = metadata.Version
	} else {
		item, err = s.client.Get(ctx, key)
	}
	if errors.Is(err, client.ErrNotFound) {
		return ReadReply{}, nil
	}
	return ReadReply{Version: wire.Version(item.Version), Value: item.Value}, err
}

func (s *shiftkvStore) Write(ctx context.Context, request WriteRequest) (WriteReply, error) {
	var result client.WriteResult
	var err error
	switch {
	case request.Value == nil:
		result, err = s.client.Delete(ctx, request.Key)
	case request.Condition == history.ConditionIfVersion:
		result, err = s.client.Put(ctx, request.Key, request.Value, client.IfVersion(uint64(request.ExpectedVersion)))
	case request.Condition == history.ConditionIfAbsent:
		result, err = s.client.Put(ctx, request.Key, request.Value, client.IfAbsent())
	default:
		result, err = s.client.Put(ctx, request.Key, request.Value)
	}
	switch {
	case result.Outcome == client.OutcomeSaved:
		return WriteReply{Outcome: history.OutcomeSaved, Version: wire.Version(result.Version)}, nil
	case result.Outcome != client.OutcomeFailed:
		return WriteReply{Outcome: history.OutcomeUnknown}, err
	case errors.Is(err, client.ErrConflict):
		return WriteReply{Outcome: history.OutcomeConflict}, nil
	default:
		return WriteReply{Outcome: history.OutcomeFailed}, err
	}
}

func (s *shiftkvStore) GetRequestCount() uint64 { return s.client.GetCounters().Attempts }

// PrepareLeaderPause tells the client nothing: it has to detect the paused node by itself.
func (s *shiftkvStore) PrepareLeaderPause(ctx context.Context, key string) (int, func(), error) {
	admin := adminapi.NewClient(s.cluster.Nodes[0].AdminURL, s.cluster.Token)
	defer admin.Close()
	status, err := admin.GetStatus(ctx)
	if err != nil {
		return 0, nil, err
	}
	shard := status.Shards[wire.GetShard(key, status.ShardCount)]
	index := slices.IndexFunc(s.cluster.Nodes, func(node client.ClusterNode) bool { return node.ID == int(shard.Leader) })
	if !shard.HasLeader || index < 0 {
		return 0, nil, fmt.Errorf("no node of the cluster file leads shard %d", shard.Shard)
	}
	return s.cluster.Nodes[index].PID, func() {}, nil
}

func (s *shiftkvStore) Close() { s.client.Close() }
