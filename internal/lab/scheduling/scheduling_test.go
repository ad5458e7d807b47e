package scheduling

import (
	"os"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestSetCoresAppliesToEveryThread(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("a split needs 2 cores")
	}
	first, others, err := SplitCores(1)
	if err != nil || len(others) != runtime.NumCPU()-1 || slices.Contains(others, first[0]) {
		t.Fatalf("SplitCores(1) = %v, %v, %v", first, others, err)
	}
	for _, cores := range [][]int{first, others, slices.Concat(first, others)} {
		if err := SetCores(cores); err != nil {
			t.Fatal(err)
		}
		threads, err := procfs.AllThreads(os.Getpid())
		if err != nil {
			t.Fatal(err)
		}
		for _, thread := range threads {
			var set unix.CPUSet
			if err := unix.SchedGetaffinity(thread.PID, &set); err != nil || set.Count() != len(cores) || !set.IsSet(cores[0]) {
				t.Errorf("thread %d has %d cores and error %v, expected %v", thread.PID, set.Count(), err, cores)
			}
		}
	}
}

func TestSplitCoresLeavesNeitherPartEmpty(t *testing.T) {
	for _, count := range []int{-1, 0, runtime.NumCPU()} {
		if _, _, err := SplitCores(count); err == nil {
			t.Errorf("SplitCores(%d) returned no error", count)
		}
	}
}
