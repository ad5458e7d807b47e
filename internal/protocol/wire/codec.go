package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"reflect"
	"time"

	"github.com/tinylib/msgp/msgp"
)

//msgp:ignore Envelope

// Value is a pointer to any type of this package that has an encoding.
type Value interface {
	msgp.MarshalSizer
	msgp.Unmarshaler
}

// AppendValue appends the encoding of value to buffer.
func AppendValue(buffer []byte, value Value) []byte {
	buffer, err := value.MarshalMsg(buffer)
	if err != nil {
		panic(fmt.Sprintf("encoding %T, which has no field that can fail: %v", value, err))
	}
	return buffer
}

// DecodeValue decodes all of data into value. It allocates at most 256 bytes for each byte of data.
func DecodeValue(data []byte, value Value) error {
	if err := checkLengths(data); err != nil {
		return err
	}
	_, err := value.UnmarshalMsg(data)
	return err
}

// checkLengths verifies that data is one value, and holds as many elements as its array headers declare,
// because the generated decoders allocate by those headers. It does not recurse.
func checkLengths(data []byte) (err error) {
	for remainingCount := 1; remainingCount > 0; remainingCount-- {
		switch msgp.NextType(data) {
		case msgp.ArrayType:
			var count uint32
			count, data, err = msgp.ReadArrayHeaderBytes(data)
			remainingCount += int(count)
		case msgp.MapType:
			err = errors.New("value contains a map")
		default:
			data, err = msgp.Skip(data)
		}
		if err != nil {
			return err
		}
	}
	if len(data) > 0 {
		return fmt.Errorf("%d bytes follow the value", len(data))
	}
	return nil
}

// Class is the purpose of a message. It only affects counters.
type Class uint8

// The classes.
const (
	ClassRead Class = iota
	ClassWrite
	ClassMaintenance
	// ClassBackground is gossip and heartbeats, which do not count as requests.
	ClassBackground
)

// MaxTimeout is the greatest Envelope.Timeout, which is encoded in whole milliseconds.
const MaxTimeout = math.MaxUint16 * time.Millisecond

// Envelope is one peer message.
type Envelope struct {
	// Format is the sender's active format. Zero encodes as FirstRollingFormat.
	Format  Format
	Class   Class
	IsReply bool
	// RequestID is zero if no reply is expected. It does not repeat across process starts.
	RequestID uint64
	// Timeout is the time that the sender still waits for the reply, or zero if that is unknown or above MaxTimeout.
	Timeout time.Duration
	// Waits is zero except in the reply to a read that has waited for long.
	Waits Waits
	Body  Value
}

// messageTypes assigns each body its kind on the wire: its index. Only append to this list.
var messageTypes = []Value{
	new(Refusal), new(Acknowledgement), new(Result),
	new(RaftMessage), new(RecoveringNotice), new(WakeNotice), new(BarrierRequest), new(BarrierReply),
	new(RecoveryRequest), new(RecoveryReply), new(ProbeRequest), new(ProbeReply), new(PrecopyRequest),
	new(FollowRequest), new(FollowReply), new(ProposeRequest),
	new(PutRequest), new(GetRequest), new(GetReply), new(LookupRequest), new(LookupReply), new(DeleteNotice),
	new(PutReply), new(AddCopyRequest), new(InventoryRequest), new(InventoryReply),
	new(InspectPageRequest), new(InspectPageReply), new(RepairRequest), new(RepairReply),
	new(ReadRequest), new(ReadReply), new(ViewRequest), new(View), new(RewriteRequest),
	new(StatusRequest), new(ShardStatus), new(GossipRequest), new(DirectoryUpdate), new(CatalogRequest),
	new(NodeReportRequest), new(NodeReport),
	new(DiagnosisRequest), new(Diagnosis),
	new(ClockRequest), new(ClockReply),
	new(LeaseRequest), new(LeaseReply),
	new(PingRequest), new(DemandRequest), new(Demand), new(FetchCopyRequest),
	new(RelayWriteRequest), new(SupersededNotice), new(Bundle),
	new(StateRequest), new(StateReply),
	new(PrecopyNotice),
	new(CopyReceivedNotice),
	new(AdmissionRequest), new(ReleaseValueRequest),
	new(SurvivorRequest), new(SurvivorReply),
	new(CheckpointSyncRequest),
	new(CheckpointSyncReply), new(RelayProbeRequest),
	new(OverloadRequest), new(OverloadReply),
	new(LocateRequest), new(LocateReply),
	new(WaitNotice),
	new(NodeStepRequest),
	new(CopySequenceRequest), new(CopySequenceReply),
	new(StopNotice),
	new(TrafficRequest), new(TrafficReport),
	new(SpaceRequest), new(SpaceReply),
	new(PollRequest), new(PollResults), new(ChangedKeysRequest), new(ChangedKeys),
	new(PermitRequest), new(PermitGrant),
	new(ChangesRequest), new(ChangesReply),
	new(ValueOffloadRequest),
}

var messageKinds = func() map[reflect.Type]byte {
	kinds := map[reflect.Type]byte{}
	for kind, body := range messageTypes {
		kinds[reflect.TypeOf(body)] = byte(kind)
	}
	return kinds
}()

const (
	envelopeHeaderSize = 13
	replyFlag          = 0x80
	waitsFlag          = 0x40
)

// EncodeMessage returns the format version, the kind, the class and the flags, the request ID, the timeout, the waits
// unless they are zero, and the body.
func EncodeMessage(envelope Envelope) []byte {
	kind, isMessage := messageKinds[reflect.TypeOf(envelope.Body)]
	if !isMessage {
		panic(fmt.Sprintf("%T is not in messageTypes", envelope.Body))
	}
	flags := byte(envelope.Class)
	if envelope.IsReply {
		flags |= replyFlag
	}
	hasWaits := envelope.Waits != Waits{}
	if hasWaits {
		flags |= waitsFlag
	}
	buffer := append(make([]byte, 0, envelopeHeaderSize+envelope.Body.Msgsize()), byte(envelope.Format.Resolve()), kind, flags)
	buffer = binary.BigEndian.AppendUint64(buffer, envelope.RequestID)
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(envelope.Timeout.Milliseconds()))
	if hasWaits {
		for _, millis := range envelope.Waits {
			buffer = binary.BigEndian.AppendUint16(buffer, millis)
		}
	}
	return AppendValue(buffer, envelope.Body)
}

// DecodeMessage reverses EncodeMessage. The body may refer to payload. It fails for a body that uses a later format than
// that of the message, because a node must hold nothing that its previous program could not read.
func DecodeMessage(payload []byte) (Envelope, error) {
	format := GetMessageFormat(payload)
	if format < FirstRollingFormat || format > FormatVersion || int(payload[1]) >= len(messageTypes) {
		return Envelope{}, fmt.Errorf("message of %d bytes has no header of formats %d to %d", len(payload), FirstRollingFormat, FormatVersion)
	}
	envelope := Envelope{
		Format:    format,
		Class:     Class(payload[2] &^ (replyFlag | waitsFlag)),
		IsReply:   payload[2]&replyFlag != 0,
		RequestID: binary.BigEndian.Uint64(payload[3:]),
		Timeout:   time.Duration(binary.BigEndian.Uint16(payload[11:])) * time.Millisecond,
		Body:      reflect.New(reflect.TypeOf(messageTypes[payload[1]]).Elem()).Interface().(Value),
	}
	body := payload[envelopeHeaderSize:]
	if payload[2]&waitsFlag != 0 {
		if len(body) < 2*len(envelope.Waits) {
			return Envelope{}, fmt.Errorf("message of %d bytes ends within its waits", len(payload))
		}
		for cause := range envelope.Waits {
			envelope.Waits[cause], body = binary.BigEndian.Uint16(body), body[2:]
		}
	}
	err := DecodeValue(body, envelope.Body)
	if err == nil && format < FormatVersion && GetRequiredFormat(envelope.Body) > format {
		err = fmt.Errorf("message of format %d has a %T of format %d", format, envelope.Body, GetRequiredFormat(envelope.Body))
	}
	return envelope, err
}

// GetMessageFormat returns the first byte of payload, or zero if it is too short for a message of any format.
func GetMessageFormat(payload []byte) Format {
	if len(payload) < envelopeHeaderSize {
		return 0
	}
	return Format(payload[0])
}

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// EncodeDiskRecord returns the required format of value, its encoding, and the CRC-32C of both.
func EncodeDiskRecord(value Value) []byte {
	data := AppendValue(append(make([]byte, 0, 1+value.Msgsize()+crc32.Size), byte(GetRequiredFormat(value))), value)
	return binary.BigEndian.AppendUint32(data, crc32.Checksum(data, checksumTable))
}

// DecodeDiskRecord reverses EncodeDiskRecord.
func DecodeDiskRecord(data []byte, value Value) error {
	end := len(data) - crc32.Size
	if end < 1 || crc32.Checksum(data[:end], checksumTable) != binary.BigEndian.Uint32(data[end:]) {
		return fmt.Errorf("disk record of %d bytes fails its checksum", len(data))
	}
	if !IsReadableFormat(int(data[0])) {
		return fmt.Errorf("disk record has format version %d, and this program reads versions 1 to %d", data[0], FormatVersion)
	}
	return DecodeValue(data[1:end], value)
}
