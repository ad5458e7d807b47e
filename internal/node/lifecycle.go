package node

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/storage"
)

// DrainTimeout is how long a node that is stopping waits for the requests in progress.
const DrainTimeout = 10 * time.Second

// ConfigurationError is an error in a node's configuration, key file or cluster file.
type ConfigurationError struct {
	Cause error
}

func (e *ConfigurationError) Error() string { return e.Cause.Error() }

func (e *ConfigurationError) Unwrap() error { return e.Cause }

// ExitCode tells a supervisor that a restart cannot help.
func (e *ConfigurationError) ExitCode() int { return storage.ExitCodePermanent }
