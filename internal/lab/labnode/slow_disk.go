package labnode

import (
	"errors"
	"io/fs"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// SignalReloadSyncDelay makes a node read the result of WriteSyncDelay. A process that is still starting ignores it, and reads that later.
const SignalReloadSyncDelay = syscall.SIGWINCH

func getSyncDelayPath(configPath string) string { return configPath + ".sync-delay" }

// WriteSyncDelay sets the time that is added to each sync of the node with that configuration file, also after a restart.
func WriteSyncDelay(configPath string, delay time.Duration) error {
	path := getSyncDelayPath(configPath)
	if err := os.WriteFile(path+".tmp", []byte(delay.String()), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}

// syncDelayer implements errorfs.Injector, and injects no error.
type syncDelayer struct {
	path  string
	delay atomic.Int64
}

// openSlowFileSystem returns the file system of the operating system with the delay of WriteSyncDelay. It sends at most one error to failures.
func openSlowFileSystem(configPath string, failures chan<- error) (vfs.FS, error) {
	delayer, signals := &syncDelayer{path: getSyncDelayPath(configPath)}, make(chan os.Signal, 1)
	signal.Notify(signals, SignalReloadSyncDelay)
	if err := delayer.loadDelay(); err != nil {
		return nil, err
	}
	go func() {
		for range signals {
			if err := delayer.loadDelay(); err != nil {
				failures <- err
				return
			}
		}
	}()
	return errorfs.Wrap(vfs.Default, delayer), nil
}

func (d *syncDelayer) loadDelay() error {
	content, err := os.ReadFile(d.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	delay, err := time.ParseDuration(string(content))
	d.delay.Store(int64(delay))
	return err
}

func (d *syncDelayer) String() string { return "sync delay" }

// MaybeError sleeps in a system call, which blocks a thread as a sync does. time.Sleep would release its processor at once.
func (d *syncDelayer) MaybeError(operation errorfs.Op) error {
	isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
	if delay := d.delay.Load(); isSync && delay > 0 {
		remaining := syscall.NsecToTimespec(delay)
		for errors.Is(syscall.Nanosleep(&remaining, &remaining), syscall.EINTR) {
			continue
		}
	}
	return nil
}
