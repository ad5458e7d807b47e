package following

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/dialing"
	"github.com/jorvik-press/shiftkv/internal/lab/followcheck"
	"github.com/jorvik-press/shiftkv/internal/lab/provision"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
)

// maxFollowersPerProcess need a fraction of one core, and leave descriptors for hedges under a limit of 20,000.
const maxFollowersPerProcess = 4000

// With more processors, a process would spend a third of its time waking them. Each collection scans every follower's stacks.
var processEnvironment = []string{"GOMAXPROCS=1", "GOGC=400"}

// Config describes process number Index of Count.
type Config struct {
	Cluster      provision.Cluster
	Index, Count int
	OutputPath   string
}

// GetProcessCount returns the number of processes that followerCount followers need.
func GetProcessCount(followerCount int) int {
	return (followerCount + maxFollowersPerProcess - 1) / maxFollowersPerProcess
}

// Run is the main function of a process. input has JSON values: the Config, and later the start of the attack phase.
// At the end of input, Run writes the followers to Config.OutputPath, and their counts to output.
func Run(input io.Reader, output io.Writer) error {
	var config Config
	decoder := json.NewDecoder(input)
	if err := errors.Join(decoder.Decode(&config), dialing.GrowDescriptorTable()); err != nil {
		return err
	}
	p, err := newPopulation(config)
	if err != nil {
		return err
	}
	var group sync.WaitGroup
	ctx, stop := context.WithCancelCause(context.Background())
	p.startFollowers(ctx, &group, stop)
	for attackStart := (time.Time{}); decoder.Decode(&attackStart) == nil; {
		for _, reconnection := range p.settings.Reconnections {
			instant := attackStart.Add(reconnection.Start)
			group.Go(func() {
				if timing.SleepUntil(ctx, instant) {
					p.resetConnections(reconnection.Share)
				}
			})
		}
	}
	endedAt, err := timing.GetHistoryTime(), context.Cause(ctx)
	stop(nil)
	group.Wait()
	records := make([]followcheck.Follower, len(p.followers))
	for index, f := range p.followers {
		records[index], records[index].EndedAt = f.record, endedAt
	}
	return errors.Join(err, followcheck.WriteFile(config.OutputPath, records), json.NewEncoder(output).Encode(p.getCounts()))
}

// Process is a child that calls Run.
type Process struct {
	command             *exec.Cmd
	input               io.WriteCloser
	output, errorOutput bytes.Buffer
}

// StartProcess runs command, which is the path of a program and its arguments.
func StartProcess(command []string, config Config) (_ *Process, err error) {
	p := &Process{command: exec.Command(command[0], command[1:]...)}
	p.command.Env = append(p.command.Environ(), processEnvironment...)
	p.command.Stdout, p.command.Stderr = &p.output, &p.errorOutput
	p.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if p.input, err = p.command.StdinPipe(); err != nil {
		return nil, err
	}
	if err := p.command.Start(); err != nil {
		return nil, err
	}
	p.sendValue(config)
	return p, nil
}

// SetAttackStart schedules the scenario's reconnections.
func (p *Process) SetAttackStart(start time.Time) { p.sendValue(start) }

func (p *Process) sendValue(value any) {
	_ = json.NewEncoder(p.input).Encode(value) // Stop reports a process that has exited.
}

// Stop waits until the process has written its followers, and returns their counts.
func (p *Process) Stop() (counts map[string]int, err error) {
	if err := errors.Join(p.input.Close(), p.command.Wait()); err != nil {
		return nil, fmt.Errorf("a process of the followers failed: %w: %.2000s", err, p.errorOutput.Bytes())
	}
	counts = map[string]int{}
	state := p.command.ProcessState
	counts["follower CPU seconds"] = int((state.UserTime() + state.SystemTime()).Seconds())
	return counts, json.Unmarshal(p.output.Bytes(), &counts)
}
