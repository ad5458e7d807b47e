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

func (checkpoint *Checkpoint) checkInputPath(path string) error {
	state := &checkpoint.state
	if state.InputDigest == 0 && state.InputPath != "" && state.InputPath != strconv.Quote(path) {
		return checkpoint.newRefusal(fmt.Errorf("its import did not finish reading %s, which may differ from %q", state.InputPath, path))
	}
	state.InputPath = strconv.Quote(path)
	return nil
}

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
