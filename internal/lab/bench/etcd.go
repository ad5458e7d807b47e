package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// etcdRetryInterval separates the attempts of a read, which etcd fails when its leader changes.
const etcdRetryInterval = 5 * time.Millisecond

// EtcdConfig describes a running etcd cluster without TLS or authentication.
type EtcdConfig struct {
	// Endpoints holds HOST:PORT of each member's client listener, and ProcessIDs their PIDs in the same order.
	Endpoints            []string
	ProcessIDs           []int
	ConnectionsPerMember int
}

type etcdMember struct {
	connections []*grpc.ClientConn
	// pauseMutex is held for reading by each request, and for writing while the member is paused.
	pauseMutex sync.RWMutex
}

type etcdStore struct {
	config       EtcdConfig
	members      []*etcdMember
	requestCount atomic.Uint64
	nextSlot     atomic.Uint64
}

// NewEtcdStore returns a Store that spreads its gRPC requests evenly over all members and connections. A
// version is etcd's modification revision.
func NewEtcdStore(config EtcdConfig) (Store, error) {
	if len(config.Endpoints) == 0 || len(config.Endpoints) != len(config.ProcessIDs) {
		return nil, fmt.Errorf("etcd has %d endpoints and %d PIDs, and needs one PID for each endpoint", len(config.Endpoints), len(config.ProcessIDs))
	}
	if config.ConnectionsPerMember <= 0 {
		return nil, fmt.Errorf("the connection count for each etcd member is %d, and must be positive", config.ConnectionsPerMember)
	}
	store := &etcdStore{config: config}
	for _, endpoint := range config.Endpoints {
		member := &etcdMember{}
		store.members = append(store.members, member)
		for range config.ConnectionsPerMember {
			connection, err := grpc.NewClient("passthrough:///"+endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
			if err != nil {
				store.Close()
				return nil, fmt.Errorf("etcd endpoint %q: %w", endpoint, err)
			}
			member.connections = append(member.connections, connection)
		}
	}
	return store, nil
}

func (s *etcdStore) GetName() string         { return "etcd" }
func (s *etcdStore) GetProcessIDs() []int    { return s.config.ProcessIDs }
func (s *etcdStore) GetRequestCount() uint64 { return s.requestCount.Load() }

// acquireClient picks a connection round-robin, and skips a paused member unless it is the only one. The
// caller read-unlocks the member's pauseMutex after its request.
func (s *etcdStore) acquireClient() (etcdserverpb.KVClient, *etcdMember) {
	s.requestCount.Add(1)
	for {
		slot := int(s.nextSlot.Add(1))
		member := s.members[slot%len(s.members)]
		if len(s.members) == 1 {
			member.pauseMutex.RLock()
		} else if !member.pauseMutex.TryRLock() {
			continue
		}
		return etcdserverpb.NewKVClient(member.connections[slot/len(s.members)%len(member.connections)]), member
	}
}

func (s *etcdStore) Read(ctx context.Context, key string, isHead bool) (reply ReadReply, err error) {
	request := &etcdserverpb.RangeRequest{Key: []byte(key), KeysOnly: isHead}
	err = timing.RetryUntilSuccess(ctx, etcdRetryInterval, func() error {
		client, member := s.acquireClient()
		defer member.pauseMutex.RUnlock()
		response, err := client.Range(ctx, request)
		if pairs := response.GetKvs(); len(pairs) > 0 {
			reply = ReadReply{Version: wire.Version(pairs[0].ModRevision), Value: pairs[0].Value}
		}
		return err
	})
	return reply, err
}

// Write makes one attempt, because etcd would apply a repeated write twice.
func (s *etcdStore) Write(ctx context.Context, request WriteRequest) (WriteReply, error) {
	client, member := s.acquireClient()
	defer member.pauseMutex.RUnlock()
	reply := WriteReply{Outcome: history.OutcomeSaved}
	key := []byte(request.Key)
	put := &etcdserverpb.PutRequest{Key: key, Value: request.Value}
	var err error
	switch {
	case request.Value == nil:
		var response *etcdserverpb.DeleteRangeResponse
		// The delete of an absent key creates no revision.
		if response, err = client.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: key}); response.GetDeleted() > 0 {
			reply.Version = wire.Version(response.GetHeader().GetRevision())
		}
	case request.Condition == history.ConditionNone:
		var response *etcdserverpb.PutResponse
		response, err = client.Put(ctx, put)
		reply.Version = wire.Version(response.GetHeader().GetRevision())
	default:
		var response *etcdserverpb.TxnResponse
		if response, err = client.Txn(ctx, newConditionalPut(put, request.ExpectedVersion)); response.GetSucceeded() {
			reply.Version = wire.Version(response.GetHeader().GetRevision())
		} else {
			reply.Outcome = history.OutcomeConflict
		}
	}
	if err != nil {
		return WriteReply{Outcome: history.OutcomeUnknown}, err
	}
	return reply, nil
}

// newConditionalPut also serves ConditionIfAbsent: an absent key has the modification revision zero.
func newConditionalPut(put *etcdserverpb.PutRequest, expectedVersion wire.Version) *etcdserverpb.TxnRequest {
	return &etcdserverpb.TxnRequest{
		Compare: []*etcdserverpb.Compare{{
			Key: put.Key, Target: etcdserverpb.Compare_MOD, Result: etcdserverpb.Compare_EQUAL,
			TargetUnion: &etcdserverpb.Compare_ModRevision{ModRevision: int64(expectedVersion)},
		}},
		Success: []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: put}}},
	}
}

// PrepareLeaderPause drains the leader's requests and sends it no more until finishPause. This is etcd's best
// case: the measured stall is its election, and not a client's detection of the paused member.
func (s *etcdStore) PrepareLeaderPause(ctx context.Context, _ string) (int, func(), error) {
	for index, member := range s.members {
		status, err := etcdserverpb.NewMaintenanceClient(member.connections[0]).Status(ctx, &etcdserverpb.StatusRequest{})
		if err != nil {
			return 0, nil, fmt.Errorf("status of etcd endpoint %q: %w", s.config.Endpoints[index], err)
		}
		if status.GetLeader() == status.GetHeader().GetMemberId() {
			member.pauseMutex.Lock()
			return s.config.ProcessIDs[index], member.pauseMutex.Unlock, nil
		}
	}
	return 0, nil, errors.New("no etcd endpoint is the leader")
}

func (s *etcdStore) Close() {
	for _, member := range s.members {
		for _, connection := range member.connections {
			_ = connection.Close() // It fails only for a connection that is already closed.
		}
	}
}
