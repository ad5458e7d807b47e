package packetdelay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// QueueDelays maps the number of each queue of one Delayer to its delay.
type QueueDelays map[uint16]time.Duration

// Serve reads a list of QueueDelays from input, and runs a Delayer for each until input ends. It writes their total
// Statistics to output twice: once the queues are bound, and at the end.
func Serve(input io.Reader, output io.Writer) (err error) {
	var configs []QueueDelays
	if err := json.NewDecoder(input).Decode(&configs); err != nil {
		return fmt.Errorf("read the delays of the queues: %w", err)
	}
	delayers, statistics := make([]Delayer, len(configs)), make([]Statistics, len(configs))
	for index, config := range configs {
		defer func() { err = errors.Join(err, delayers[index].Close()) }()
		for number, delay := range config {
			if err := delayers[index].AddQueue(number, delay); err != nil {
				return err
			}
		}
	}
	var total Statistics
	if err := json.NewEncoder(output).Encode(total); err != nil {
		return err
	}
	ctx, stop := context.WithCancel(context.Background())
	var running errgroup.Group
	for index := range delayers {
		running.Go(func() (err error) {
			statistics[index], err = delayers[index].Run(ctx)
			return err
		})
	}
	_, readErr := io.Copy(io.Discard, input)
	stop()
	runErr := running.Wait()
	for _, part := range statistics {
		total.Add(part)
	}
	return errors.Join(readErr, runErr, json.NewEncoder(output).Encode(total))
}

// Process is a child that calls Serve. In the generator's process, a Delayer would wait behind thousands of goroutines
// whenever reads are slow, and so make them slower.
type Process struct {
	command     *exec.Cmd
	input       io.WriteCloser
	output      *json.Decoder
	errorOutput bytes.Buffer
}

// StartProcess runs command, which is the path of a program and its arguments. It returns once the queues are bound.
func StartProcess(command []string, configs []QueueDelays) (*Process, error) {
	p := &Process{command: exec.Command(command[0], command[1:]...)}
	// A terminal's interrupt must not end the delays before the nodes have stopped.
	p.command.Stderr, p.command.SysProcAttr = &p.errorOutput, &syscall.SysProcAttr{Setpgid: true}
	input, inputErr := p.command.StdinPipe()
	output, outputErr := p.command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, p.command.Start()); err != nil {
		return nil, err
	}
	p.input, p.output = input, json.NewDecoder(output)
	if err := errors.Join(json.NewEncoder(input).Encode(configs), p.output.Decode(new(Statistics))); err != nil {
		_, stopErr := p.Stop()
		return nil, errors.Join(stopErr, err)
	}
	return p, nil
}

// Stop drops the packets that are still queued.
func (p *Process) Stop() (total Statistics, err error) {
	if err := errors.Join(p.input.Close(), p.output.Decode(&total), p.command.Wait()); err != nil {
		return total, fmt.Errorf("the process that delays packets failed: %w: %.2000s", err, p.errorOutput.Bytes())
	}
	return total, nil
}
