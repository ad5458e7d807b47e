//go:build nextformat

package wire

import (
	"reflect"
	"testing"
)

func TestMessageMustNotUseALaterFormatThanItsOwn(t *testing.T) {
	write := &Write{NextFormatWrite: NextFormatWrite{ProposedAt: 1}}
	for _, body := range []Value{
		&ProposeRequest{Command: Command{Body: write}},
		&ProposeRequest{Command: Command{Body: &Write{}, Merged: []MergedWrite{{Write: *write}}}},
		&StateReply{Header: &State{Metadata: ShardMetadata{NextFormatMetadata: NextFormatMetadata{LastWriteAt: 1}}}},
		&ShardStatus{NextFormatStatus: NextFormatStatus{WriteCount: 1}},
	} {
		if _, err := DecodeMessage(EncodeMessage(Envelope{Format: ReleaseFormat, Body: body})); err == nil {
			t.Errorf("a message of format %d was decoded with %+v", ReleaseFormat, body)
		}
		if decoded, err := DecodeMessage(EncodeMessage(Envelope{Format: FormatVersion, Body: body})); err != nil || GetRequiredFormat(decoded.Body) != FormatVersion {
			t.Errorf("%+v decoded to %+v with error %v", body, decoded.Body, err)
		}
	}
}

func TestCommandsAndDiskRecordsNameTheFormatThatTheyUse(t *testing.T) {
	for value, expected := range []byte{FirstRollingFormat, FormatVersion} {
		command := EncodeCommand(&Command{Body: &Write{NextFormatWrite: NextFormatWrite{ProposedAt: Timestamp(value)}}})
		record := EncodeDiskRecord(&State{Metadata: ShardMetadata{NextFormatMetadata: NextFormatMetadata{WriteCount: uint64(value)}}})
		if _, err := DecodeCommand(command); err != nil || command[0] != expected || record[0] != expected {
			t.Errorf("with the value %d: got the formats %d and %d and error %v, expected %d", value, command[0], record[0], err, expected)
		}
	}
}

func TestDecodingClearsTheOmittedFieldsOfAReusedValue(t *testing.T) {
	expected, reused := ShardMetadata{Version: 1}, newSample(new(ShardMetadata))
	if err := DecodeValue(AppendValue(nil, &expected), reused); err != nil || !reflect.DeepEqual(reused, &expected) {
		t.Errorf("got %+v and error %v, expected %+v", reused, err, expected)
	}
}
