package plan

import (
	"math"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/index"
	"github.com/jorvik-press/shiftkv/internal/protocol/placement"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// The assumptions of the model.
const (
	// pageFillShare is the mean, since a full page splits in two.
	pageFillShare = 0.75
	// copyOverhead is the storage key and the framing of one copy, in bytes.
	copyOverhead = 48
	// changeOverhead is what a change in the feed adds to its record, in bytes.
	changeOverhead = 16
	// messageOverhead is the payload of a request and its reply, apart from keys and values, in bytes.
	messageOverhead = 100
	// barrierMessagesPerRead is the mean number of peer requests that a read costs beyond its own three, in a group of the default size.
	barrierMessagesPerRead = 2
)

// Resources are means. The byte rates are the payload that one node receives, unless the name says otherwise.
type Resources struct {
	KeysPerShard float64 `json:"keys_per_shard"`
	// ShardStateBytes is what every member keeps in memory, and StateTransferBytes is its size on the network and on a disk.
	ShardStateBytes    float64 `json:"shard_state_bytes"`
	StateTransferBytes float64 `json:"state_transfer_bytes"`
	ShardReadRate      float64 `json:"shard_read_rate"`
	ShardWriteRate     float64 `json:"shard_write_rate"`
	MaxShardWriteRate  float64 `json:"max_shard_write_rate"`
	// MemberReadRatio is the rate of reads that one group's member serves, over the mean rate of a node.
	MemberReadRatio float64 `json:"member_read_ratio"`
	GroupsPerNode   float64 `json:"groups_per_node"`

	DiskBytes      float64 `json:"disk_bytes"`
	TotalDiskBytes float64 `json:"total_disk_bytes"`
	// FeedDiskBytes is for the default retention, if every write supersedes a value.
	FeedDiskBytes              float64 `json:"feed_disk_bytes"`
	ReadBytesPerSecond         float64 `json:"read_bytes_per_second"`
	WriteBytesPerSecond        float64 `json:"write_bytes_per_second"`
	RotationBytesPerSecond     float64 `json:"rotation_bytes_per_second"`
	FlushBytesPerSecond        float64 `json:"flush_bytes_per_second"`
	RelocationBytesPerSecond   float64 `json:"relocation_bytes_per_second"`
	MaintenanceBytesPerSecond  float64 `json:"maintenance_bytes_per_second"`
	ClientOutputBytesPerSecond float64 `json:"client_output_bytes_per_second"`
}

// encodedSizes are in bytes. valueObject is zero for a value that is stored inside its record.
type encodedSizes struct{ record, recordInPage, pageRow, writeResult, valueObject float64 }

// measureEncodings encodes typical values with the real codec.
func measureEncodings(input Input, copyCount int) (sizes, pieceSizes encodedSizes) {
	const typicalVersion, typicalEpoch, typicalTime = 1 << 24, 1 << 16, 1 << 41
	getSize := func(value wire.Value) float64 { return float64(len(wire.AppendValue(nil, value))) }
	holders := wire.NewHolders(slices.Repeat([]wire.NodeID{wire.NodeID(input.NodeCount - 1)}, copyCount))
	reference := wire.Reference{Size: index.DefaultPageSize, Holders: holders, Epoch: typicalEpoch, PlacedAt: typicalTime}
	record := wire.Record{Key: strings.Repeat("k", input.KeySize), Version: typicalVersion}
	// A page starts with a prefix of a key, whose length depends on the keys. The whole key is the upper bound.
	sizes = encodedSizes{
		pageRow:     getSize(&wire.Page{Start: record.Key, Object: reference, OldestEpoch: typicalEpoch, OldestPlacedAt: typicalTime}),
		writeResult: getSize(&wire.WriteRecord{Fingerprint: math.MaxUint64, Version: typicalVersion}),
	}
	if input.ValueSize <= index.DefaultInlineValueSize {
		record.Inline = make([]byte, input.ValueSize)
	} else {
		record.Value, sizes.valueObject = &reference, float64(input.ValueSize+copyOverhead)
	}
	sizes.record, sizes.recordInPage = getSize(&record), measureRecordInPage(record)
	return sizes, measurePieceSizes(record, reference)
}

func calculateResources(input Input, sizes Sizes) Resources {
	nodeCount, shardCount := float64(sizes.NodeCount), float64(sizes.ShardCount)
	groupSize, copyCount := float64(sizes.GroupSize), float64(sizes.CopyCount)
	encoded, inPiece := measureEncodings(input, sizes.CopyCount)
	result := Resources{
		KeysPerShard: float64(input.KeyCount) / shardCount, ShardReadRate: input.ReadRate / shardCount, ShardWriteRate: input.WriteRate / shardCount,
		MaxShardWriteRate: index.MaxResultCount / index.DefaultResultRetention.Seconds(),
		MemberReadRatio:   nodeCount / (shardCount * groupSize), GroupsPerNode: shardCount * groupSize / nodeCount,
	}
	pageCount := max(1, result.KeysPerShard*encoded.record/(pageFillShare*index.DefaultPageSize))
	resultCount := min(result.ShardWriteRate, result.MaxShardWriteRate) * index.DefaultResultRetention.Seconds()
	recentSize := index.GetBusyRecentBudget(pageCount, resultCount, index.MaxResultCount)
	result.StateTransferBytes = pageCount*inPiece.pageRow + recentSize/encoded.record*inPiece.record + resultCount*inPiece.writeResult
	result.ShardStateBytes = pageCount*encoded.pageRow + recentSize + resultCount*encoded.writeResult
	// A fresh value reaches every member, and a flush makes its copies. The model assumes that none is overwritten before.
	loggedValueSize, writtenCopySize, settledCopySize := 0.0, copyCount*encoded.valueObject, 0.0
	if sizes.GroupSize >= index.DefaultLargeGroupSize && encoded.valueObject > 0 && input.ValueSize <= index.DefaultFreshValueSize {
		loggedValueSize, writtenCopySize, settledCopySize = float64(input.ValueSize), 0, writtenCopySize
		result.StateTransferBytes += index.DefaultFreshBudget
		result.ShardStateBytes += index.DefaultFreshBudget
	} else if nodeCount > copyCount && input.ValueSize > index.DefaultFreshValueSize && input.ValueSize <= api.MaxAttachedValueSize {
		// A flush reads such a value, and copies it to the roots of its key.
		settledCopySize = writtenCopySize + encoded.valueObject
	}
	// The segments of a busy shard are larger, so this count is an upper bound.
	retention, segmentCopySize := wire.DefaultFeedRetention.Seconds(), min(copyCount, index.MaxFeedCopyCount)*(inPiece.record+changeOverhead)
	segmentCount := min(result.ShardWriteRate*retention*(encoded.record+changeOverhead)/index.DefaultSegmentSize, index.MaxSegmentCount)
	result.StateTransferBytes += segmentCount*inPiece.pageRow + index.DefaultSegmentSize
	result.ShardStateBytes += segmentCount*encoded.pageRow + index.DefaultSegmentSize
	result.FeedDiskBytes = input.WriteRate * retention * (copyCount*encoded.valueObject + segmentCopySize) / nodeCount
	dataSize := float64(input.KeyCount) * (encoded.recordInPage + encoded.valueObject)
	result.TotalDiskBytes = dataSize*copyCount + shardCount*groupSize*result.StateTransferBytes
	result.DiskBytes = result.TotalDiskBytes / nodeCount

	// A value travels from a holder to a member, and from there to the coordinator.
	barrierMessageCount := barrierMessagesPerRead * groupSize / float64(placement.GetGroupSize(sizes.NodeCount, sizes.ShardCount))
	readSize := encoded.valueObject + float64(input.ValueSize+3*input.KeySize) + encoded.record + (3+barrierMessageCount)*messageOverhead
	result.ReadBytesPerSecond = input.ReadRate * readSize / nodeCount
	result.ClientOutputBytesPerSecond = input.ReadRate * float64(input.ValueSize) / nodeCount
	writeSize := float64(input.ValueSize) + writtenCopySize + groupSize*(loggedValueSize+encoded.record+messageOverhead)
	result.WriteBytesPerSecond = input.WriteRate * writeSize / nodeCount

	// A page that is flushed at k records holds (k-1)/2 of them on average. See journal/maintenance-bytes.md.
	recordsPerFlush := 2*recentSize/encoded.record/pageCount + 1
	result.FlushBytesPerSecond = input.WriteRate / recordsPerFlush * ((copyCount+1)*result.KeysPerShard/pageCount*encoded.recordInPage + groupSize*encoded.pageRow) / nodeCount
	result.FlushBytesPerSecond += input.WriteRate * (settledCopySize + segmentCopySize) / nodeCount
	result.RotationBytesPerSecond = result.GroupsPerNode * result.StateTransferBytes / input.EpochDuration.Seconds()
	result.RelocationBytesPerSecond = dataSize * (copyCount + 1) / input.RelocationPeriod.Seconds() / nodeCount
	result.MaintenanceBytesPerSecond = result.FlushBytesPerSecond + result.RotationBytesPerSecond + result.RelocationBytesPerSecond
	return result
}
