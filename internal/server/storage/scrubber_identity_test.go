package storage

import (
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/knownbug"
)

func TestScrubFindsADamagedIdentity(t *testing.T) {
	store := createPopulatedStore(t)
	// The mutex keeps the inventory's check from seeing the temporary modification time.
	store.identityFile.mutex.Lock()
	err := damageSilently(store.identityFile.path)
	store.identityFile.mutex.Unlock()
	requireNoError(t, err)
	finished := make(chan struct{})
	store.loop.Run(func() { store.ScrubIfSmall(func() { close(finished) }) })
	select {
	case <-finished:
	case <-store.Failed():
	}
	var violation error
	if store.Close() == nil {
		if reopened, err := openAt(nil, store.directory, testOwner); err != nil {
			violation = fmt.Errorf("the scrub passed, but the next start failed: %w", err)
		} else {
			requireNoError(t, reopened.Close())
		}
	}
	knownbug.ExpectFailure(t, "bug-scrubber-omits-small-files", violation)
}
