package data

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"

	"github.com/spf13/cobra"
)

func TestReadOfIdleInputEndsWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		reader, writer := io.Pipe()
		defer func() { _ = writer.Close() }() // It never fails.
		command := &cobra.Command{}
		command.SetIn(reader)
		command.SetErr(io.Discard)
		var err error
		go func() {
			err = readInput(ctx, command, "-", func(input io.Reader) error {
				_, err := io.ReadAll(input)
				return err
			})
		}()
		synctest.Wait()
		cancel()
		if synctest.Wait(); !errors.Is(err, context.Canceled) {
			t.Errorf("readInput is blocked or returned %v, expected %v", err, context.Canceled)
		}
	})
}
