package coordinator

import (
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/groupclient"
	"github.com/jorvik-press/shiftkv/internal/protocol/pstore"
	"github.com/jorvik-press/shiftkv/internal/protocol/rpc"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// maxScanBytes ends a scan step once its values reach that size.
	maxScanBytes    = 4 << 20
	scanParallelism = 16
)

func (c *Coordinator) isDataShard(shard wire.ShardID) bool {
	return shard != wire.SystemShard && c.directory.HasShard(shard)
}

// Scan implements api.Operations. One step reads one page, merged with its records in recent.
func (c *Coordinator) Scan(request api.ScanRequest, done func(api.ScanResult, error)) {
	if !c.isDataShard(request.Shard) {
		done(api.ScanResult{}, api.ErrUnknownShard)
		return
	}
	request.Start = max(request.Start, request.Prefix)
	operation := pstore.Operation{Shard: request.Shard, Class: wire.ClassMaintenance, Deadline: c.getDeadline(bulkTimeout - request.Origin.Age)}
	c.scanPage(operation, request, maxReadRestarts, done)
}

func (c *Coordinator) scanPage(operation pstore.Operation, request api.ScanRequest, restartCount int, done func(api.ScanResult, error)) {
	finish := func(result api.ScanResult, err error) {
		switch {
		case err == nil:
			done(result, nil)
		case restartCount > 0:
			c.scanPage(operation, request, restartCount-1, done)
		default:
			done(api.ScanResult{}, err)
		}
	}
	c.groups.GetView(request.Shard, request.Start, 0, operation.Deadline, func(view *wire.View, err error) {
		if err == nil && view.IsRestoring && !request.IsForRestore {
			err = api.ErrRestoring
		} else if err == nil && (view.IsRetired || view.IsDiverged && !request.IsForRestore) {
			err = api.ErrUnavailable
		}
		if err != nil {
			finish(api.ScanResult{}, err)
			return
		}
		if request.Limit == 0 {
			finish(api.ScanResult{Version: view.Version}, nil)
			return
		}
		c.objects.LoadView(operation, view, func(records []wire.Record, _ []*wire.Reference, err error) {
			if err != nil {
				finish(api.ScanResult{}, err)
				return
			}
			records, nextStart := selectRecords(request, records, view.End)
			result := api.ScanResult{Entries: describeRecords(records, view), NextStart: nextStart, Version: view.Version}
			rpc.RunParallel(len(records), scanParallelism, func(index int, done func(error)) {
				switch record := &records[index]; {
				case !request.IncludeValues:
					done(nil)
				case record.Value == nil:
					result.Entries[index].Value = record.Inline
					done(nil)
				default:
					c.objects.Get(operation, record.Value, func(value []byte, err error) {
						result.Entries[index].Value = value
						done(err)
					})
				}
			}, func(err error) { finish(result, err) })
		})
	})
}

// selectRecords returns the records that request asks for, and the key at which the scan continues.
func selectRecords(request api.ScanRequest, records []wire.Record, end string) (selected []wire.Record, nextStart string) {
	nextStart, byteCount := end, 0
	for _, record := range records {
		if record.Key < request.Start {
			continue
		}
		if !strings.HasPrefix(record.Key, request.Prefix) || len(selected) == request.Limit || request.IncludeValues && byteCount >= maxScanBytes {
			nextStart = record.Key
			break
		}
		selected, byteCount = append(selected, record), byteCount+record.GetValueSize()
	}
	if !strings.HasPrefix(nextStart, request.Prefix) {
		nextStart = ""
	}
	return selected, nextStart
}

func describeRecords(records []wire.Record, view *wire.View) []api.ScanEntry {
	isRecent := make(map[string]bool, len(view.Records))
	for _, record := range view.Records {
		isRecent[record.Key] = true
	}
	page := &view.Pages[0].Object
	pageHolders := page.Holders.GetNodes()
	entries := make([]api.ScanEntry, len(records))
	for index, record := range records {
		entry := api.ScanEntry{Key: record.Key, Version: record.Version, Size: record.GetValueSize()}
		if !isRecent[record.Key] {
			entry.PageHolders, entry.PlacedAt = pageHolders, page.PlacedAt
		}
		if value := record.Value; value != nil {
			entry.ValueHolders = value.Holders.GetNodes()
			if entry.PlacedAt == 0 || value.PlacedAt < entry.PlacedAt {
				entry.PlacedAt = value.PlacedAt
			}
		}
		entries[index] = entry
	}
	return entries
}

// GetShardStatus implements api.Operations.
func (c *Coordinator) GetShardStatus(shard wire.ShardID, done func(api.ShardStatus, error)) {
	if !c.directory.HasShard(shard) {
		done(api.ShardStatus{}, api.ErrUnknownShard)
		return
	}
	c.groups.CallMember(groupclient.MemberCall{
		Shard: shard, Class: wire.ClassMaintenance, Deadline: c.getDeadline(2 * ReadTimeout),
		BuildRequest: func(group wire.GroupAddress) wire.Value { return &wire.StatusRequest{Group: group} },
		Done: func(reply wire.Value) {
			if status, isStatus := reply.(*wire.ShardStatus); isStatus {
				done(*status, nil)
			} else {
				done(api.ShardStatus{}, api.ErrUnavailable)
			}
		},
	})
}
