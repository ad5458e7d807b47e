// Package upgrade performs a rolling upgrade, a rollback and a finalization as an operator would, with the command line.
package upgrade

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/contract/publicapi"
	"github.com/jorvik-press/shiftkv/internal/lab/supervisor"
	"github.com/jorvik-press/shiftkv/internal/lab/timing"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

const (
	// reservation covers the stop of a batch. A killed command can leave one that only this time ends.
	reservation  = 10 * time.Second
	stopTimeout  = 20 * time.Second
	readyTimeout = time.Minute
	pollInterval = 100 * time.Millisecond
	// maxKillDelay is about as long as a command, a stop or a start takes under attack.
	maxKillDelay = 3 * time.Second
)

// Config describes the cluster and the programs.
type Config struct {
	// Nodes is indexed by ID.
	Nodes     []topology.Node
	Processes map[wire.NodeID]*supervisor.Process
	// Blocked has the nodes that the operator cannot reach before EndAttack.
	Blocked                []wire.NodeID
	EndAttack              func()
	OldProgram, NewProgram string
	// Command runs "shiftkv", given further arguments.
	Command []string
	Token   string
	// KillShare is the share of the commands and of the batches that are killed, in addition to the first of each step.
	KillShare float64
	Random    *rand.Rand
	// RecordRestart runs before nodes stop, and its result once they are ready.
	RecordRestart func(nodes []wire.NodeID, isKilled bool) (recordEnd func())
}

// stepCounts is what one step has done.
type stepCounts struct{ batchCount, restartCount, killedCommandCount, killedNodeCount, killedBatchCount int }

type operator struct {
	Config
	// serving has the nodes that are neither blocked, nor too old for the cluster.
	serving []wire.NodeID
	counts  stepCounts
}

// drawKill takes the count of the kills of this kind in the current step.
func (o *operator) drawKill(earlierCount int) bool {
	return o.KillShare > 0 && (earlierCount == 0 || o.Random.Float64() < o.KillShare)
}

func (o *operator) drawKillDelay() time.Duration {
	return time.Duration(o.Random.Int64N(int64(maxKillDelay)))
}

func (o *operator) drawServingNode() wire.NodeID { return o.serving[o.Random.IntN(len(o.serving))] }

// runCommand returns the standard output. The command knows via, another serving node, and any third.
func (o *operator) runCommand(ctx context.Context, via wire.NodeID, arguments ...string) (string, error) {
	adminURLs := []string{o.Nodes[via].GetAdminURL(), o.Nodes[o.drawServingNode()].GetAdminURL(), o.Nodes[o.Random.IntN(len(o.Nodes))].GetAdminURL()}
	command := exec.CommandContext(ctx, o.Command[0], slices.Concat(o.Command[1:], arguments, []string{"--admin-url", strings.Join(adminURLs, ",")})...)
	var errorOutput bytes.Buffer
	command.Env, command.Stderr = append(os.Environ(), "SHIFTKV_TOKEN="+o.Token), &errorOutput
	output, err := command.Output()
	if err != nil {
		lines := strings.Split(strings.TrimSpace(errorOutput.String()), "\n")
		return "", fmt.Errorf("%s %s: %w: %s", arguments[0], arguments[1], err, lines[len(lines)-1])
	}
	return string(output), nil
}

// runAction is runCommand for a command that changes the cluster. It may first run it to kill it at a random time, or just
// as it has ended, together with a node that it uses. No batch is down then, so the faults stay within the promises.
func (o *operator) runAction(ctx context.Context, arguments ...string) (string, error) {
	if o.drawKill(o.counts.killedNodeCount) {
		via := o.drawServingNode()
		killContext, cancel := context.WithTimeout(ctx, o.drawKillDelay())
		defer cancel()
		if _, err := o.runCommand(killContext, via, arguments...); err != nil && killContext.Err() != nil {
			o.counts.killedCommandCount++
		}
		o.counts.killedNodeCount++
		recordEnd := o.RecordRestart([]wire.NodeID{via}, true)
		err := errors.Join(o.Processes[via].Kill(), o.Processes[via].Start(), o.waitUntilReady(ctx, via))
		if recordEnd(); err != nil {
			return "", err
		}
	}
	return o.runCommand(ctx, o.drawServingNode(), arguments...)
}

// installProgram is the documented loop of a rolling restart.
func (o *operator) installProgram(ctx context.Context, program string, remaining []wire.NodeID) error {
	for len(remaining) > 0 {
		output, err := o.runAction(ctx, "node", "ok-to-stop", adminapi.FormatNodeIDs(remaining), "--batch", "--wait", "--reserve", reservation.String())
		if err != nil {
			return err
		}
		batch, err := adminapi.ParseNodeIDs(strings.Fields(output))
		if err != nil || len(batch) == 0 || len(subtractNodes(batch, remaining)) > 0 {
			return fmt.Errorf("ok-to-stop printed %q, expected some of %v", output, remaining)
		}
		if err := o.restartBatch(ctx, program, batch); err != nil {
			return err
		}
		remaining = subtractNodes(remaining, batch)
	}
	return nil
}

// restartBatch may kill each node during its stop, and again during its start.
func (o *operator) restartBatch(ctx context.Context, program string, batch []wire.NodeID) error {
	isKilled := o.drawKill(o.counts.killedBatchCount)
	if o.counts.batchCount, o.counts.restartCount = o.counts.batchCount+1, o.counts.restartCount+len(batch); isKilled {
		o.counts.killedBatchCount++
	}
	defer o.RecordRestart(batch, isKilled)()
	var restarts errgroup.Group
	for _, id := range batch {
		process, timeout, startKillDelay := o.Processes[id], stopTimeout, o.drawKillDelay()/4
		if isKilled {
			timeout = o.drawKillDelay() / 2
		}
		restarts.Go(func() error {
			stopErr := process.Terminate(timeout)
			if stopErr != nil && !isKilled {
				return fmt.Errorf("stop node %d: %w", id, stopErr)
			}
			process.SetProgram(program)
			err := process.Start()
			if isKilled {
				time.Sleep(startKillDelay)
				err = errors.Join(err, process.Kill(), process.Start())
			}
			return errors.Join(err, o.waitUntilReady(ctx, id))
		})
	}
	return restarts.Wait()
}

// pollUntil returns the last error of check, unless that succeeds within readyTimeout.
func pollUntil(ctx context.Context, check func() error) error {
	for deadline := time.Now().Add(readyTimeout); ; {
		if err := check(); err == nil || time.Now().After(deadline) || !timing.SleepUntil(ctx, time.Now().Add(pollInterval)) {
			return err
		}
	}
}

// requireResponse compares the status and the problem type of the answer to a GET at the public URL of id.
func (o *operator) requireResponse(id wire.NodeID, path string, status int, problemType string) error {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: 2 * time.Second}
	response, err := client.Get(o.Nodes[id].GetPublicURL() + path)
	if err != nil {
		return err
	}
	if actualType := response.Header.Get(publicapi.ProblemHeader); response.StatusCode != status || actualType != problemType {
		err = fmt.Errorf("%s of node %d returned %d %q, expected %d %q", path, id, response.StatusCode, actualType, status, problemType)
	}
	return errors.Join(err, response.Body.Close())
}

func (o *operator) waitUntilReady(ctx context.Context, id wire.NodeID) error {
	return pollUntil(ctx, func() error { return o.requireResponse(id, publicapi.ReadinessPath, http.StatusOK, "") })
}

func (o *operator) getStatus(ctx context.Context) (status adminapi.UpgradeStatus, _ error) {
	output, err := o.runCommand(ctx, o.drawServingNode(), "upgrade", "status", "--json")
	if err == nil {
		err = json.Unmarshal([]byte(output), &status)
	}
	return status, err
}

func subtractNodes(nodes, excluded []wire.NodeID) []wire.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(id wire.NodeID) bool { return slices.Contains(excluded, id) })
}
