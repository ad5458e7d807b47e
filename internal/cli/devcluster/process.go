package devcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jorvik-press/shiftkv/internal/server/node"
)

const (
	logFileName = "node.log"
	// stopTimeout is the time between SIGTERM and SIGKILL.
	stopTimeout = node.DrainTimeout + 5*time.Second
	// logTailLineCount is how much of a node's log an error quotes.
	logTailLineCount = 5
)

type nodeProcess struct {
	layout  NodeLayout
	command *exec.Cmd
	logPath string
}

type processGroup struct {
	processes []*nodeProcess
	// exits receives each process once it has been reaped, and has room for all of them.
	exits   chan *nodeProcess
	running sync.WaitGroup
}

// startProcesses returns the processes that it has started, also after an error.
func startProcesses(layout *Layout, executable string) (*processGroup, error) {
	group := &processGroup{exits: make(chan *nodeProcess, len(layout.Nodes))}
	for _, nodeLayout := range layout.Nodes {
		if err := group.startProcess(nodeLayout, executable); err != nil {
			return group, fmt.Errorf("start node %d: %w", nodeLayout.ID, err)
		}
	}
	return group, nil
}

func (g *processGroup) startProcess(layout NodeLayout, executable string) (err error) {
	process := &nodeProcess{
		layout:  layout,
		command: exec.Command(executable, "serve", "--config", layout.ConfigFile),
		logPath: filepath.Join(layout.Directory, logFileName),
	}
	logFile, err := os.OpenFile(process.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, logFile.Close()) }()
	process.command.Stdout, process.command.Stderr = logFile, logFile
	// In its own process group a node gets only the one signal from stopAll, and not the terminal's as well.
	process.command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	setParentDeathSignal(process.command.SysProcAttr)
	if err := process.command.Start(); err != nil {
		return err
	}
	g.processes = append(g.processes, process)
	g.running.Go(func() {
		_ = process.command.Wait() // The receiver reads ProcessState.
		g.exits <- process
	})
	return nil
}

// stopAll returns once every process has exited.
func (g *processGroup) stopAll() {
	g.signalAll(syscall.SIGTERM)
	// A paused process handles SIGTERM only after SIGCONT.
	g.signalAll(syscall.SIGCONT)
	killTimer := time.AfterFunc(stopTimeout, func() { g.signalAll(syscall.SIGKILL) })
	defer killTimer.Stop()
	g.running.Wait()
}

func (g *processGroup) signalAll(signal os.Signal) {
	for _, process := range g.processes {
		_ = process.command.Process.Signal(signal) // It fails only for a process that has exited.
	}
}

func (p *nodeProcess) describeLog() string {
	content, err := os.ReadFile(p.logPath)
	if err != nil {
		return fmt.Sprintf("Its log is unreadable: %v", err)
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return fmt.Sprintf("The end of %s:\n%s", p.logPath, strings.Join(lines[max(0, len(lines)-logTailLineCount):], "\n"))
}
