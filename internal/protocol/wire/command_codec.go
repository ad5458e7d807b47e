package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/tinylib/msgp/msgp"
)

//msgp:ignore Command CommandBody
//msgp:tuple CommandFields

// CommandBody is a pointer to one of the types in commandKinds.
type CommandBody interface {
	Value
	getKind() CommandKind
}

// Command is one input of a shard's state machine. Applying a command twice is harmless, because proposals are retried.
type Command struct {
	Body CommandBody
	// Nonce lets the leader match the applied entry with its proposer.
	Nonce uint64
	// Token, unless zero, is charged with the results and the records that the command adds.
	Token TokenTag
	// ResultLimit, unless zero, lowers the limit on the shard's results for this command. The leader sets it.
	ResultLimit uint32
	// CopySequences are committed whatever the result of Body is.
	CopySequences []CopySequence
	// Merged is empty unless Body is a Write.
	Merged []MergedWrite
	// ProposedAt is the cluster time at which the leader accepted a command with a Token. A leader that has not measured
	// that time keeps the proposer's, because its own clock may be wrong.
	ProposedAt Timestamp
}

// CommandFields is the encoding of a Command without its body.
type CommandFields struct {
	Kind          uint8
	Nonce         uint64
	Token         TokenTag
	ResultLimit   uint32
	CopySequences []CopySequence
	Merged        []MergedWrite
	ProposedAt    Timestamp
}

// commandPartCount counts the elements of an encoded Command: its CommandFields and its body.
const commandPartCount = 2

func (c *Command) getFields() CommandFields {
	return CommandFields{uint8(c.GetKind()), c.Nonce, c.Token, c.ResultLimit, c.CopySequences, c.Merged, c.ProposedAt}
}

// Msgsize implements Value.
func (c *Command) Msgsize() int {
	fields := c.getFields()
	return msgp.ArrayHeaderSize + fields.Msgsize() + c.Body.Msgsize()
}

// MarshalMsg implements Value.
func (c *Command) MarshalMsg(buffer []byte) ([]byte, error) {
	fields := c.getFields()
	buffer, err := fields.MarshalMsg(msgp.AppendArrayHeader(buffer, commandPartCount))
	if err != nil {
		return nil, err
	}
	return c.Body.MarshalMsg(buffer)
}

// UnmarshalMsg implements Value. The generated decoders skip an unknown field, and a command without it may mean
// something else. So data must be exactly what this program encodes for the decoded command.
func (c *Command) UnmarshalMsg(data []byte) (rest []byte, err error) {
	var fields CommandFields
	if _, rest, err = msgp.ReadArrayHeaderBytes(data); err == nil {
		rest, err = fields.UnmarshalMsg(rest)
	}
	if err != nil {
		return nil, fmt.Errorf("command is malformed: %w", err)
	}
	*c = Command{CommandKind(fields.Kind).NewBody(), fields.Nonce, fields.Token, fields.ResultLimit, fields.CopySequences, fields.Merged, fields.ProposedAt}
	if c.Body == nil {
		return nil, fmt.Errorf("command has the unknown kind %d", fields.Kind)
	}
	if rest, err = c.Body.UnmarshalMsg(rest); err != nil {
		return nil, fmt.Errorf("command of kind %d is malformed: %w", fields.Kind, err)
	}
	if !bytes.Equal(AppendValue(make([]byte, 0, c.Msgsize()), c), data[:len(data)-len(rest)]) {
		return nil, fmt.Errorf("command of kind %d has an unknown field, or lacks one", fields.Kind)
	}
	return rest, nil
}

// In a log entry, a command follows its required format, its kind and the hash of its key, which a barrier reads
// without decoding the rest.
const commandHeaderSize = 10

func (c *Command) getHeader() (header [commandHeaderSize]byte) {
	header[0], header[1] = byte(c.GetRequiredFormat()), byte(c.GetKind())
	if write, isWrite := c.Body.(*Write); isWrite {
		binary.BigEndian.PutUint64(header[2:], uint64(HashKey(write.Record.Key)))
	}
	return header
}

// GetRequiredFormat returns the oldest format of a group that can apply c.
func (c *Command) GetRequiredFormat() Format {
	return max(c.GetKind().GetProperties().FirstFormat, GetRequiredFormat(c))
}

// EncodeCommand returns the form of command in a log entry.
func EncodeCommand(command *Command) []byte {
	header := command.getHeader()
	return AppendValue(append(make([]byte, 0, commandHeaderSize+command.Msgsize()), header[:]...), command)
}

// DecodeCommand reverses EncodeCommand. It fails for a format, a kind or a field that this program does not know.
func DecodeCommand(data []byte) (*Command, error) {
	if len(data) < commandHeaderSize {
		return nil, errors.New("command is shorter than its header")
	}
	if GetCommandKind(data) == 0 {
		return nil, fmt.Errorf("command has format version %d and kind %d, which this program of format version %d does not know", data[0], data[1], FormatVersion)
	}
	command := new(Command)
	if err := DecodeValue(data[commandHeaderSize:], command); err != nil {
		return nil, err
	}
	if command.getHeader() != [commandHeaderSize]byte(data) {
		return nil, fmt.Errorf("command of kind %d contradicts its header %x", command.GetKind(), data[:commandHeaderSize])
	}
	return command, nil
}

// GetCommandKind returns the kind in the header of an encoded command. It returns zero if this program does not know
// that kind in the command's format, as for every command of formats 1 to 6.
func GetCommandKind(data []byte) CommandKind {
	if len(data) < commandHeaderSize {
		return 0
	}
	format, kind := Format(data[0]), CommandKind(data[1])
	if properties := kind.GetProperties(); properties.body == nil || format < properties.FirstFormat || format > FormatVersion {
		return 0
	}
	return kind
}

// GetCommandScope returns the scope of a log entry's command, which may be empty, and for ScopeOneKey the hash of the key.
func GetCommandScope(data []byte) (Scope, KeyHash) {
	if len(data) == 0 {
		return ScopeNoKey, 0
	}
	scope := GetCommandKind(data).GetProperties().Scope
	if scope != ScopeOneKey {
		return scope, 0
	}
	return scope, KeyHash(binary.BigEndian.Uint64(data[2:]))
}
