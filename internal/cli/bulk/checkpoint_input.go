package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"github.com/jorvik-press/shiftkv/internal/cli/jsonlines"
)

// A checkpoint is valid for one input. For another, its key counts would skip the wrong keys, and its start would skip
// those that were written since.

// headSize is the number of leading bytes that identify an input until it has been read.
const headSize = 4 << 10

// checkInputSource takes a Job.Source, which identifies a file until its head has been read.
func (checkpoint *Checkpoint) checkInputSource(path string, source uint64) error {
	switch state := &checkpoint.state; {
	case state.InputDigest != 0 || state.InputPath == "":
	case state.InputPath != strconv.Quote(path):
		return checkpoint.newRefusal(fmt.Errorf("its import did not finish reading %s, which may differ from %q", state.InputPath, path))
	case state.HeadDigest == 0 && state.InputSource != source:
		return checkpoint.newRefusal(fmt.Errorf("its import did not finish reading %s, which has been created or changed since", state.InputPath))
	}
	checkpoint.state.InputPath, checkpoint.state.InputSource = strconv.Quote(path), source
	return nil
}

// GetInputDigest returns that of the last successful CheckInput.
func (checkpoint *Checkpoint) GetInputDigest() uint64 { return checkpoint.state.InputDigest }

// CheckInput passes input to read, which returns the digest of its entries. It fails if an earlier process had another input.
func (checkpoint *Checkpoint) CheckInput(input io.Reader, read func(io.Reader) (uint64, error)) error {
	head, err := io.ReadAll(io.LimitReader(input, headSize))
	if err != nil {
		return err
	}
	// A shorter head may be that of a truncated input, and the head of an unfinished export will change.
	if len(head) == headSize {
		if input = io.MultiReader(bytes.NewReader(head), input); !jsonlines.IsUnfinishedFile(head) {
			err = checkpoint.checkInputHead(head)
		}
	} else {
		input = bytes.NewReader(head)
	}
	if err != nil {
		return err
	}
	digest, err := read(input)
	if err != nil {
		return err
	}
	state := &checkpoint.state
	if digest = max(1, digest); state.InputDigest != 0 && state.InputDigest != digest {
		return fmt.Errorf("the checkpoint %q is for input %016x, and this is input %016x; remove it to start again", checkpoint.path, state.InputDigest, digest)
	}
	if len(head) < headSize {
		if err := checkpoint.checkInputHead(head); err != nil {
			return err
		}
	}
	state.InputDigest = digest
	return checkpoint.saveState()
}

func (checkpoint *Checkpoint) checkInputHead(head []byte) error {
	switch state, digest := &checkpoint.state, xxhash.Sum64(head); {
	case state.InputDigest != 0 || state.HeadDigest == digest:
		return nil
	case state.HeadDigest != 0:
		return checkpoint.newRefusal(errors.New("its import began to read another input"))
	default:
		state.HeadDigest = digest
		return checkpoint.saveState()
	}
}
