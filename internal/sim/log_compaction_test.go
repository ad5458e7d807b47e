package sim_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/sim"
)

func TestSlowMemberThatServesAHotKeyCompactsItsLog(t *testing.T) {
	t.Parallel()
	const compactionBytes, requestRate, duration = 128 << 10, 500, 6 * time.Second
	config := newConfig()
	config.Tuning.CompactionBytes = compactionBytes
	f := startFixture(t, config)
	slowMember := f.getFollowers()[0]
	f.GetMachine(slowMember).Disk.SyncDelay = 100 * time.Millisecond
	// Half of the writes have key 0, whose reads make the slow member apply entries before their sync.
	f.scheduleWrites(requestRate, duration, func() *sim.Write { return f.NewPut(history.KeyIndex(max(0, f.Random.IntN(4000)-2000)), 400) })
	for offset := time.Duration(0); offset < duration; offset += time.Second / requestRate {
		f.Schedule(offset, func() { f.startGet(slowMember, 0) })
	}
	entryPrefix := string(binary.BigEndian.AppendUint64([]byte{'g', 0, byte(dataShard)}, uint64(f.getEpoch()))) + "e"
	f.RunFor(duration)
	image, logBytes := f.SaveDiskImage(slowMember), 0
	for _, key := range image.ListKeys(entryPrefix) {
		value, _ := image.Get(key)
		logBytes += len(value)
	}
	f.RunFor(time.Second)
	if logBytes > 3*compactionBytes {
		t.Errorf("the log of the slow member has %d bytes, with a compaction threshold of %d", logBytes, compactionBytes)
	}
}
