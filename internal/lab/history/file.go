package history

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// A history file is fileHeader followed by records of recordSize bytes, in little-endian order:
//
//	0  Scheduled  8  Call  16  Return  24  Value  32  Version  40  ExpectedVersion  48  Key
//	52 Kind  53 Condition  54 Outcome  55 ClientZone and Phase, 4 bits each  56 WriteHandle  60 CRC-32C of the first 60 bytes
//
// The handle is zero for an operation that was recorded once. Otherwise a record replaces the earlier
// record with the same handle.
const (
	fileHeader     = "shiftkv history 1\n"
	recordSize     = 64
	checksumOffset = 60
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func appendRecord(buffer []byte, operation Operation, handle WriteHandle) []byte {
	start := len(buffer)
	for _, field := range [...]uint64{
		uint64(operation.Scheduled), uint64(operation.Call), uint64(operation.Return),
		uint64(operation.Value), uint64(operation.Version), uint64(operation.ExpectedVersion),
	} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(operation.Key))
	buffer = append(buffer, byte(operation.Kind), byte(operation.Condition), byte(operation.Outcome), operation.ClientZone<<4|byte(operation.Phase))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(handle))
	return binary.LittleEndian.AppendUint32(buffer, crc32.Checksum(buffer[start:], checksumTable))
}

func decodeRecord(record *[recordSize]byte) (operation Operation, handle WriteHandle, isValid bool) {
	order := binary.LittleEndian
	operation = Operation{
		Scheduled:       Time(order.Uint64(record[0:])),
		Call:            Time(order.Uint64(record[8:])),
		Return:          Time(order.Uint64(record[16:])),
		Value:           ValueID(order.Uint64(record[24:])),
		Version:         wire.Version(order.Uint64(record[32:])),
		ExpectedVersion: wire.Version(order.Uint64(record[40:])),
		Key:             KeyIndex(order.Uint32(record[48:])),
		Kind:            Kind(record[52]),
		Condition:       Condition(record[53]),
		Outcome:         Outcome(record[54]),
		Phase:           Phase(record[55] & 0xf),
		ClientZone:      record[55] >> 4,
	}
	isValid = order.Uint32(record[checksumOffset:]) == crc32.Checksum(record[:checksumOffset], checksumTable)
	return operation, WriteHandle(order.Uint32(record[56:])), isValid
}

// ReadFiles returns the operations of all history files in paths. A write without a completion is
// unknown. A torn tail is ignored, but a damaged record that a valid one follows is an error.
func ReadFiles(paths ...string) ([]Operation, error) {
	var totalSize int64
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, fmt.Errorf("read history: %w", err)
		}
		totalSize += info.Size()
	}
	operations := make([]Operation, 0, totalSize/recordSize)
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("read history: %w", err)
		}
		operations, err = appendOperations(operations, bufio.NewReaderSize(file, 1<<20))
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("read history %s: %w", path, err)
		}
	}
	return operations, nil
}

func appendOperations(operations []Operation, reader io.Reader) ([]Operation, error) {
	header := make([]byte, len(fileHeader))
	headerSize, err := io.ReadFull(reader, header)
	if err != nil && !isEndOfFile(err) {
		return nil, err
	}
	if string(header[:headerSize]) != fileHeader[:headerSize] {
		return nil, fmt.Errorf("header is %q, expected %q", header[:headerSize], fileHeader)
	}
	indexByHandle := map[WriteHandle]int{}
	firstDamagedIndex := -1
	var record [recordSize]byte
	for recordIndex := 0; ; recordIndex++ {
		if _, err := io.ReadFull(reader, record[:]); isEndOfFile(err) {
			return operations, nil
		} else if err != nil {
			return nil, err
		}
		operation, handle, isValid := decodeRecord(&record)
		switch index, isStarted := indexByHandle[handle]; {
		case !isValid:
			if firstDamagedIndex < 0 {
				firstDamagedIndex = recordIndex
			}
		case firstDamagedIndex >= 0:
			return nil, fmt.Errorf("record %d has a wrong checksum, and is not part of the tail", firstDamagedIndex)
		case isStarted:
			operations[index] = operation
		default:
			if handle != 0 {
				indexByHandle[handle] = len(operations)
			}
			operations = append(operations, operation)
		}
	}
}

func isEndOfFile(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}
