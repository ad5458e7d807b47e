package workload

import (
	"runtime"
	"runtime/debug"
	"testing"
)

func TestHeapReserveHoldsABurstWithoutACollection(t *testing.T) {
	const size = 20_000 * burstBytesPerRead
	generator, _ := createGenerator(t, "{reads_per_node: 1000, bursts: [{start: 10s, duration: 10s, read_factor: 2}]}", "http://127.0.0.1:1")
	previousLimit := debug.SetMemoryLimit(-1)
	reserve, err := generator.ReserveHeap()
	if err != nil {
		t.Fatal(err)
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	runtime.KeepAlive(make([]byte, size))
	runtime.ReadMemStats(&after)
	reserve.Release()
	if mapped := before.HeapSys - before.HeapReleased; mapped < size-2*refillChunkSize || after.NextGC < after.HeapAlloc || after.NumGC != before.NumGC {
		t.Errorf("%d of %d bytes were mapped, the heap goal is %d, and %d collections ran", mapped, size, after.NextGC, after.NumGC-before.NumGC)
	}
	if limit := debug.SetMemoryLimit(-1); limit != previousLimit {
		t.Errorf("the memory limit after Release is %d, expected %d", limit, previousLimit)
	}
}
