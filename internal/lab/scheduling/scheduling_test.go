package scheduling

import (
	"os"
	"runtime"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func TestSetCoresAppliesToEveryThread(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("a split needs 2 cores")
	}
	allCores, err := ListCores()
	if err != nil || len(allCores) != runtime.NumCPU() {
		t.Fatalf("ListCores() = %v, %v", allCores, err)
	}
	for _, cores := range [][]int{allCores[:1], allCores[1:], allCores} {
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
