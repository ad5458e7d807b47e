package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// ExitCodePermanent is EX_CONFIG of sysexits.h. It tells a supervisor that a restart cannot help.
const ExitCodePermanent = 78

// ErrorKind says what an operator has to do about an Error.
type ErrorKind uint8

// The kinds of Error.
const (
	// KindDamaged means that the contents of the directory are unreadable.
	KindDamaged ErrorKind = iota
	// KindRefused means that the directory is intact, but belongs to another node or to a newer program.
	KindRefused
	// KindFull means that the file system has no free space.
	KindFull
	// KindUnavailable means that an operation failed for a reason that says nothing about the contents.
	KindUnavailable
)

// Error is a failure that stops a node.
type Error struct {
	Kind      ErrorKind
	Directory string
	Cause     error
}

func (e *Error) Error() string {
	switch e.Kind {
	case KindDamaged:
		return fmt.Sprintf("data directory %s is damaged or unreadable: %v. Move the directory aside and start the node again: "+
			"it refills from its peers. Keep the old directory until the cluster is healthy", e.Directory, e.Cause)
	case KindFull:
		return fmt.Sprintf("the file system of data directory %s is full: %v. Free some space and start the node again: "+
			"no acknowledged write is lost", e.Directory, e.Cause)
	default:
		return fmt.Sprintf("cannot use data directory %s: %v", e.Directory, e.Cause)
	}
}

func (e *Error) Unwrap() error { return e.Cause }

// ExitCode returns the exit code of a process that stops because of e.
func (e *Error) ExitCode() int {
	if e.Kind == KindDamaged || e.Kind == KindRefused {
		return ExitCodePermanent
	}
	return 1
}

func isAnyError(err error, targets ...error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}

func isReadError(err error) bool {
	pathError, isPathError := errors.AsType[*fs.PathError](err)
	return isPathError && pathError.Op == "read"
}

// describeRuntimeError classifies an error of an open database. It needs evidence to report damage.
func describeRuntimeError(err error) *Error {
	if described, isDescribed := errors.AsType[*Error](err); isDescribed {
		return &Error{Kind: described.Kind, Cause: described.Cause}
	}
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		return &Error{Kind: KindDamaged, Cause: info.Details}
	}
	switch {
	case isAnyError(err, syscall.ENOSPC, syscall.EDQUOT):
		return &Error{Kind: KindFull, Cause: err}
	case pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist) || isReadError(err):
		return &Error{Kind: KindDamaged, Cause: err}
	default:
		return &Error{Kind: KindUnavailable, Cause: err}
	}
}

// describeOpenError classifies an error at start-up. Pebble does not mark every kind of damage that it finds
// then, so an error means damage unless the operating system names another cause.
func describeOpenError(err error) *Error {
	described := describeRuntimeError(err)
	_, wasDescribed := errors.AsType[*Error](err)
	_, isSystemError := errors.AsType[syscall.Errno](err)
	if !wasDescribed && !isSystemError {
		described.Kind = KindDamaged
	}
	return described
}

// failureState holds the first failure of a store.
type failureState struct {
	directory string
	once      sync.Once
	// err is set before failed is closed.
	err    *Error
	failed chan struct{}
}

func newFailureState(directory string) *failureState {
	return &failureState{directory: directory, failed: make(chan struct{})}
}

func (f *failureState) fail(err *Error) {
	f.once.Do(func() {
		err.Directory = f.directory
		f.err = err
		close(f.failed)
	})
}

// failAndBlock records a failure and never returns. It is for callbacks after which Pebble must not continue.
func (f *failureState) failAndBlock(err error) {
	f.fail(describeRuntimeError(err))
	select {}
}

// blockOnError returns nil if err is nil, and otherwise never returns.
func (f *failureState) blockOnError(err error) error {
	if err != nil {
		f.failAndBlock(err)
	}
	return nil
}

func (f *failureState) getError() error {
	select {
	case <-f.failed:
		return f.err
	default:
		return nil
	}
}

// runGuarded runs operation on another goroutine, and returns when it has finished or the store has failed.
// An error or a panic of operation is a failure of the store.
func (f *failureState) runGuarded(describe func(error) *Error, operation func() error) error {
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		if err := callRecovering(operation); err != nil {
			f.fail(describe(err))
		}
	}()
	select {
	case <-finished:
	case <-f.failed:
	}
	return f.getError()
}

// callRecovering turns a panic of operation into an error. Pebble panics on some kinds of damage.
func callRecovering(operation func() error) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case error:
			err = recovered
		default:
			err = fmt.Errorf("%v", recovered)
		}
	}()
	return operation()
}
