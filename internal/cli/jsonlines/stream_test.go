package jsonlines

import (
	"bytes"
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
