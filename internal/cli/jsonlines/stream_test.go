package jsonlines

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func TestStreamIsMalformedUntilFinished(t *testing.T) {
	const line = `{"key":"a","value":"1"}` + "\n"
	var output bytes.Buffer
	stream := Stream{Output: &output}
	for index := range 2 {
		if err := stream.WriteLines([]byte(line)); err != nil {
			t.Fatal(err)
		}
		if _, err := Parse(output.Bytes()[index*len(line):]); err == nil {
			t.Errorf("the unfinished output %q ends with a valid line", output.String())
		}
	}
	if err := stream.Finish(); err != nil || output.String() != line+line {
		t.Errorf("output = %q with error %v, expected two lines", output.String(), err)
	}
}

func endsWithValidLine(output []byte) bool {
	output = bytes.TrimSuffix(output, []byte("\n"))
	_, err := Parse(output[bytes.LastIndexByte(output, '\n')+1:])
	return err == nil
}

func repeatLine(valueSize int) []byte {
	return bytes.Repeat([]byte(`{"key":"a","value":"`+strings.Repeat("v", valueSize)+`"}`+"\n"), 500)
}

// checkedPipe checks each output that a killed writer can leave: a pipe takes a write in parts of 4,096 bytes.
type checkedPipe struct {
	t      *testing.T
	output []byte
}

func (pipe *checkedPipe) Write(data []byte) (int, error) {
	for part := range slices.Chunk(data, 4096) {
		if pipe.output = append(pipe.output, part...); endsWithValidLine(pipe.output) {
			pipe.t.Fatalf("the first %d bytes end with a valid line", len(pipe.output))
		}
	}
	return len(data), nil
}

func TestStreamIsMalformedAfterAKillAtAFullPipe(t *testing.T) {
	for valueSize := range 64 {
		pipe, lines := &checkedPipe{t: t}, repeatLine(valueSize)
		stream := Stream{Output: pipe}
		if err := stream.WriteLines(lines); err != nil || string(pipe.output)+lineSuffix != string(lines) {
			t.Fatalf("wrote %d of %d bytes, with error %v", len(pipe.output), len(lines), err)
		}
	}
}

// limitedFile is a file on a disk of capacity bytes.
type limitedFile struct {
	*os.File
	capacity int
}

func (file limitedFile) Write(data []byte) (int, error) {
	offset, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return 0, err
	}
	count, err := file.File.Write(data[:min(len(data), file.capacity-int(offset))])
	if count < len(data) {
		err = syscall.ENOSPC
	}
	return count, err
}

func TestStreamIsMalformedOnAFullDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export")
	for capacity := 1; capacity < 100; capacity++ {
		file, err := os.Create(path)
		if err != nil {
			t.Fatal(err)
		}
		stream := Stream{Output: limitedFile{file, capacity}}
		if err := stream.WriteLines(repeatLine(1)); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("got error %v, expected ENOSPC", err)
		}
		stream.Fail()
		output, err := os.ReadFile(path)
		if err := errors.Join(err, file.Close()); err != nil || len(output) == 0 || endsWithValidLine(output) {
			t.Errorf("capacity %d: got %q and error %v, expected a malformed last line", capacity, output, err)
		}
	}
}

func TestUnfinishedFileIsRefusedAfterACutAtTheEndOfALine(t *testing.T) {
	const line = `{"key":"a","value":"1"}` + "\n"
	for _, flag := range []int{0, os.O_APPEND} {
		path := filepath.Join(t.TempDir(), "export")
		file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|flag, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		// The second export follows the first in the same file.
		for index := range 2 {
			stream := Stream{Output: file}
			writeError := stream.WriteLines([]byte(line + line))
			output, err := os.ReadFile(path)
			if err := errors.Join(writeError, err, stream.Finish()); err != nil {
				t.Fatal(err)
			}
			cut := output[2*index*len(line):][:len(line)]
			if err := NewReader(bytes.NewReader(cut)).Advance(); (flag == 0 || runtime.GOOS == "linux") && !errors.Is(err, ErrIncomplete) {
				t.Errorf("reading %q gave error %v, expected ErrIncomplete", cut, err)
			}
		}
		output, err := os.ReadFile(path)
		if err := errors.Join(err, file.Close()); err != nil || string(output) != strings.Repeat(line, 4) {
			t.Errorf("flag %d: output = %q with error %v, expected four lines", flag, output, err)
		}
	}
}
