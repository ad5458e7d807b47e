// Package signals lets a command clean up before a signal ends it.
package signals

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

var stopSignals = []os.Signal{syscall.SIGINT, syscall.SIGTERM}

// NewStopContext ends at the first SIGINT or SIGTERM. A second one then terminates the process.
func NewStopContext(parent context.Context) (context.Context, context.CancelFunc) {
	return newContext(parent, stopSignals...)
}

// CommandSignals are the signals that stop a command. Under nohup, SIGHUP is not among them.
var CommandSignals = listCommandSignals()

func listCommandSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) {
		return stopSignals
	}
	return append([]os.Signal{syscall.SIGHUP}, stopSignals...)
}

// NewCommandContext is NewStopContext for CommandSignals.
func NewCommandContext(parent context.Context) (context.Context, context.CancelFunc) {
	// A closed terminal sends one SIGHUP through the shell and one from the kernel.
	defer Discard(syscall.SIGHUP)
	return newContext(parent, CommandSignals...)
}

// HoldFirst lets a short step complete despite one signal, so that it leaves no partial files.
func HoldFirst(parent context.Context) (release func()) {
	_, release = NewCommandContext(parent)
	return release
}

func newContext(parent context.Context, signals ...os.Signal) (context.Context, context.CancelFunc) {
	ctx, stop := signal.NotifyContext(parent, signals...)
	context.AfterFunc(ctx, stop)
	return ctx, stop
}

// Discard keeps discarded from terminating the process. Unlike with signal.Ignore, children do not inherit that.
func Discard(discarded os.Signal) { signal.Notify(make(chan os.Signal, 1), discarded) }
