// Package supervisor starts, kills and pauses one node process, and replaces its data directory.
package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// restartDelay follows an exit that the supervisor did not cause.
	restartDelay = time.Second
	stopTimeout  = 10 * time.Second
)

// Config describes a process.
type Config struct {
	// Command is the path of the program, followed by its arguments.
	Command     []string
	Environment []string
	// UnixGroupID, unless zero, is the group that the process runs as.
	UnixGroupID   uint32
	LogPath       string
	DataDirectory string
	// OnUnexpectedExit is called when the process exits by itself, or cannot be started again after that.
	OnUnexpectedExit func(error)
}

// Process is a program that runs unless a fault holds it down. Faults may overlap: each Kill needs its own
// Start, and each Pause its own Resume. It is safe for concurrent use, and signals only its own child.
type Process struct {
	config Config
	mutex  sync.Mutex
	// killCount and pauseCount count the faults in progress.
	killCount  int
	pauseCount int
	// child is nil while no process runs. exited is closed once child has been reaped.
	child  *os.Process
	exited chan struct{}
	// exitErr may be read once exited is closed, until the next start.
	exitErr error
}

// New returns a process that is down until the first Start.
func New(config Config) *Process { return &Process{config: config, killCount: 1} }

// Start ends one Kill, and starts the process if that was the last.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.killCount--
	return p.startIfDue()
}

func (p *Process) startIfDue() error {
	if p.killCount > 0 || p.child != nil {
		return nil
	}
	logFile, err := os.OpenFile(p.config.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = logFile.Close() }() // The child writes to its own descriptor.
	command := exec.Command(p.config.Command[0], p.config.Command[1:]...)
	command.Env = append(os.Environ(), p.config.Environment...)
	command.Stdout, command.Stderr = logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if p.config.UnixGroupID != 0 {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: uint32(os.Geteuid()), Gid: p.config.UnixGroupID, NoSetGroups: true}
	}
	if err := command.Start(); err != nil {
		return fmt.Errorf("start %v: %w", p.config.Command, err)
	}
	p.child, p.exited = command.Process, make(chan struct{})
	go p.watchExit(command, p.exited)
	if p.pauseCount > 0 {
		return p.signalChild(syscall.SIGSTOP)
	}
	return nil
}

func (p *Process) watchExit(command *exec.Cmd, exited chan<- struct{}) {
	p.exitErr = command.Wait()
	close(exited)
	p.mutex.Lock()
	isUnexpected := p.child == command.Process
	if isUnexpected {
		p.child = nil
	}
	p.mutex.Unlock()
	if !isUnexpected {
		return
	}
	p.config.OnUnexpectedExit(fmt.Errorf("%v; see %s", command.ProcessState, p.config.LogPath))
	time.Sleep(restartDelay)
	p.mutex.Lock()
	err := p.startIfDue()
	p.mutex.Unlock()
	if err != nil {
		p.config.OnUnexpectedExit(err)
	}
}

// Kill sends SIGKILL, and returns once the process has exited.
func (p *Process) Kill() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.killCount++
	if p.child == nil {
		return nil
	}
	if err := p.signalChild(syscall.SIGKILL); err != nil {
		return err
	}
	<-p.exited
	p.child = nil
	return nil
}

// Terminate is Kill after a SIGTERM, and after up to timeout. It returns an error unless the process exits with 0 by then.
func (p *Process) Terminate(timeout time.Duration) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.killCount++
	if p.child == nil {
		return nil
	}
	err := p.signalChild(syscall.SIGTERM)
	select {
	case <-p.exited:
	case <-time.After(timeout):
		err = errors.Join(err, p.signalChild(syscall.SIGKILL))
		<-p.exited
	}
	p.child = nil
	return errors.Join(err, p.exitErr)
}

// SetProgram replaces the path of the program, from the next start on.
func (p *Process) SetProgram(path string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.config.Command = slices.Concat([]string{path}, p.config.Command[1:])
}

// Pause sends SIGSTOP.
func (p *Process) Pause() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pauseCount++
	return p.signalChild(syscall.SIGSTOP)
}

// Resume ends one Pause, and sends SIGCONT if that was the last.
func (p *Process) Resume() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.pauseCount--; p.pauseCount > 0 {
		return nil
	}
	return p.signalChild(syscall.SIGCONT)
}

// SendSignal has no effect while the process is down.
func (p *Process) SendSignal(signal syscall.Signal) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.signalChild(signal)
}

func (p *Process) signalChild(signal syscall.Signal) error {
	if p.child == nil {
		return nil
	}
	if err := p.child.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send %v to process %d: %w", signal, p.child.Pid, err)
	}
	return nil
}

// BackUpDisk copies the data directory to destination while the process is stopped, so that the copy is
// what a crash at this moment would leave.
func (p *Process) BackUpDisk(destination string) (err error) {
	defer func() { err = errors.Join(err, p.Resume()) }()
	if err := p.Pause(); err != nil {
		return err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for deadline := time.Now().Add(stopTimeout); p.hasRunningThread(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("process %d did not stop within %v", p.child.Pid, stopTimeout)
		}
	}
	return os.CopyFS(destination, os.DirFS(p.config.DataDirectory))
}

func (p *Process) hasRunningThread() bool {
	if p.child == nil {
		return false
	}
	threads, _ := procfs.AllThreads(p.child.Pid) // A process that has exited has no threads.
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		status, err := thread.Stat()
		return err == nil && status.State != "T" && status.State != "Z"
	})
}

// ReplaceDisk moves the directory backup to the data directory, or empties the data directory if backup is
// "". Call it between Kill and Start.
func (p *Process) ReplaceDisk(backup string) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.child != nil {
		return fmt.Errorf("replace %s: process %d is running", p.config.DataDirectory, p.child.Pid)
	}
	if err := os.RemoveAll(p.config.DataDirectory); err != nil {
		return err
	}
	if backup == "" {
		return os.Mkdir(p.config.DataDirectory, 0o700)
	}
	return os.Rename(backup, p.config.DataDirectory)
}
