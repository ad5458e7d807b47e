package jsonlines

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
)

// readAll describes each line as "NUMBER KEY=VALUE" or "NUMBER rejected", and collects the rejected ones.
func readAll(t *testing.T, content string) (descriptions []string, rejected string) {
	var copied strings.Builder
	for reader := NewReader(strings.NewReader(content)); ; {
		if err := reader.Advance(); errors.Is(err, io.EOF) {
			return descriptions, copied.String()
		} else if err != nil {
			t.Fatal(err)
		}
		entry, err := reader.ParseLine()
		description := entry.Key + "=" + string(entry.Value)
		if err != nil {
			description = "rejected"
			if err := reader.CopyLine(&copied); err != nil {
				t.Fatal(err)
			}
		}
		descriptions = append(descriptions, fmt.Sprint(reader.GetLineNumber(), " ", description))
	}
}

func TestReaderCountsEveryLineAndCopiesRejectedOnes(t *testing.T) {
	longLine := strings.Repeat("x", 2*maxLineSize+1) + "\n"
	descriptions, rejected := readAll(t, "\xef\xbb\xbf"+`{"key":"a","value":""}`+"\r\n \r\n\n\xff\r\n"+longLine+`{"value_base64":"gA==","key":"é","version":"1"}`)
	if expected := []string{"1 a=", "4 rejected", "5 rejected", "6 é=\x80"}; !slices.Equal(descriptions, expected) {
		t.Errorf("expected %q, got %q", expected, descriptions)
	}
	if rejected != "\xff\r\n"+longLine {
		t.Errorf("got %d rejected bytes, starting with %.20q", len(rejected), rejected)
	}
}

func TestParseRejectsWhatItCouldOnlyGuess(t *testing.T) {
	for line, expected := range map[string]string{
		`{"key":"a"}`:              `"value" and "value_base64"`,
		"{}\r{}\r":                 "CR alone",
		`{"key":"a","value":null}`: `"value" and "value_base64"`,
		`{"Key":"a","value":""}`:   `"key" and "key_base64"`,
		`{"key":"a","key_base64":"YQ==","value":""}`:     `"key" and "key_base64"`,
		`{"key":"a","value":{"x":1}}`:                    `"value" must be a string`,
		`{"key":"a","value_base64":"!"}`:                 `"value_base64" is not standard base64`,
		`{"key":"","value":""}`:                          "the key has 0 bytes",
		`{"key":"a","key":"b","value":""}`:               "duplicate",
		`{"key":"a","value":"\ud800"}`:                   "surrogate",
		"{\"key\":\"\xe9\",\"value\":\"\"}":              "invalid UTF-8",
		`{"key":"a","value":""}{"key":"b","value":"\n"}`: "one JSON object",
		`["a",""]`: "expected an object",
	} {
		if _, err := Parse([]byte(line)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("line %q: expected an error with %q, got %v", line, expected, err)
		}
	}
}

func requireRoundTrip(t *testing.T, entry entrycodec.Entry) {
	var line bytes.Buffer
	if err := Write(&line, entry); err != nil {
		t.Fatal(err)
	}
	if descriptions, _ := readAll(t, line.String()); !slices.Equal(descriptions, []string{"1 " + entry.Key + "=" + string(entry.Value)}) {
		t.Fatalf("line %.200q was read as %.200q", &line, descriptions)
	}
}

func TestLongestEscapedLineRoundTrips(t *testing.T) {
	requireRoundTrip(t, entrycodec.Entry{Key: strings.Repeat("\x00", entrycodec.MaxKeySize), Value: make([]byte, entrycodec.MaxValueSize)})
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(`{"key":"a\n","value_base64":"gA=="}`))
	f.Add([]byte(`{"key_base64":"/w==","value":""}`))
	f.Fuzz(func(t *testing.T, line []byte) {
		entry, err := Parse(line)
		if err == nil {
			requireRoundTrip(t, entry)
		} else if strings.ContainsAny(err.Error(), "\x1b\r\n\u009b") {
			t.Fatalf("the error %q has a control character", err)
		}
	})
}
