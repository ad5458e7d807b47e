package runner

import (
	"sync"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/following"
	"github.com/jorvik-press/shiftkv/internal/lab/recording"
)

// followerProcesses is empty in a scenario without followers.
type followerProcesses []*following.Process

func (r *runner) startFollowers() (processes followerProcesses) {
	followerCount := r.Scenario.GetFollowerCount()
	r.record.AccessRecord(func(record *recording.Record) { record.Input.FollowerCount = followerCount })
	processCount := following.GetProcessCount(followerCount)
	for index := range processCount {
		config := following.Config{Cluster: r.cluster, Index: index, Count: processCount, OutputPath: r.Output.GetFollowerPath(index)}
		process, err := following.StartProcess(r.FollowerCommand, config)
		if r.reportProblem(err); err == nil {
			processes = append(processes, process)
		}
	}
	return processes
}

func (processes followerProcesses) setAttackStart(start time.Time) {
	for _, process := range processes {
		process.SetAttackStart(start)
	}
}

func (r *runner) stopFollowers(processes followerProcesses) {
	var group sync.WaitGroup
	for _, process := range processes {
		group.Go(func() {
			counts, err := process.Stop()
			r.reportProblem(err)
			for name, count := range counts {
				r.record.AddCount(name, count)
			}
		})
	}
	group.Wait()
}
