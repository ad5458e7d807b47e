// Package followcheck checks what followers received against the history of the writes: the promises W1 to W3.
package followcheck

import (
	"bufio"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/jorvik-press/shiftkv/internal/lab/history"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// Follower is what one app saw of one watch. Its lists are in the order of time.
type Follower struct {
	Keys               []history.KeyIndex
	StartedAt, EndedAt history.Time
	Deliveries         []Delivery
	// CurrentAt has samples: at or after each instant, the app was told "current", and had only the deliveries until that instant.
	CurrentAt []history.Time
}

// Delivery is one change. Value and Version are zero for an absent key, and Value also for bytes that were never written to Key.
type Delivery struct {
	ReceivedAt history.Time
	Key        history.KeyIndex
	Value      history.ValueID
	Version    wire.Version
}

func (d Delivery) isAbsence() bool { return d.Version == 0 }

// WriteFile stores followers at path.
func WriteFile(path string, followers []Follower) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := gob.NewEncoder(writer)
	for index := 0; err == nil && index < len(followers); index++ {
		err = encoder.Encode(followers[index])
	}
	return errors.Join(err, writer.Flush(), file.Close())
}

// AddFile checks the followers that WriteFile has stored at path, one at a time.
func (c *Checker) AddFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // The file was only read.
	for decoder := gob.NewDecoder(file); ; {
		var follower Follower
		if err := decoder.Decode(&follower); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read the followers in %s: %w", path, err)
		}
		c.AddFollower(follower)
	}
}
