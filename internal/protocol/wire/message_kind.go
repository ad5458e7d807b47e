package wire

import "reflect"

//msgp:ignore MessageKind

// largeMessageSize separates pages and pieces of states from typical values.
const largeMessageSize = 4 << 10

var classNames = [...]string{ClassRead: "read", ClassWrite: "write", ClassMaintenance: "maintenance", ClassBackground: "background"}

// MessageKind classifies an encoded message for counters. The zero value stands for a payload without an envelope.
type MessageKind struct {
	// typeNumber is the index in messageTypes, plus one.
	typeNumber       uint8
	class            Class
	isReply, isLarge bool
}

// GetMessageKind reads only the header of payload.
func GetMessageKind(payload []byte) MessageKind {
	if format := GetMessageFormat(payload); format < FirstRollingFormat || format > FormatVersion || int(payload[1]) >= len(messageTypes) {
		return MessageKind{}
	}
	class := min(Class(payload[2]&^(replyFlag|waitsFlag)), ClassBackground)
	return MessageKind{typeNumber: payload[1] + 1, class: class, isReply: payload[2]&replyFlag != 0, isLarge: len(payload) > largeMessageSize}
}

// String returns a name such as "read/GetReply/reply/large".
func (kind MessageKind) String() string {
	if kind.typeNumber == 0 {
		return "other"
	}
	name := classNames[kind.class] + "/" + reflect.TypeOf(messageTypes[kind.typeNumber-1]).Elem().Name()
	if kind.isReply {
		name += "/reply"
	}
	if kind.isLarge {
		name += "/large"
	}
	return name
}
