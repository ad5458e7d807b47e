package sim_test

import (
	"encoding/binary"
	"math"
	"reflect"
)

// editSize is the length of one edit: a 16-bit field index, an operation and an operand.
const editSize = 4

// editOperationCount is the number of operations that editField distinguishes.
const editOperationCount = 7

func encodeEdit(fieldIndex int, operation, operand byte) []byte {
	return append(binary.BigEndian.AppendUint16(nil, uint16(fieldIndex)), operation, operand)
}

// applyEdits changes fields of the struct that target points to. Unlike a change of its encoding, an edit
// always gives a value that decodes, and keeps the IDs that lead it to a real group or request.
func applyEdits(target any, edits []byte) {
	const maxEditCount = 8
	for edits = edits[:min(len(edits), maxEditCount*editSize)]; len(edits) >= editSize; edits = edits[editSize:] {
		if fields := listFields(reflect.ValueOf(target).Elem()); len(fields) > 0 {
			editField(fields[int(binary.BigEndian.Uint16(edits))%len(fields)], edits[2]%editOperationCount, edits[3])
		}
	}
}

// listFields returns the scalars, pointers and slices in value, with the first and last element of a slice.
func listFields(value reflect.Value) (fields []reflect.Value) {
	switch value.Kind() {
	case reflect.Struct:
		for index := range value.NumField() {
			fields = append(fields, listFields(value.Field(index))...)
		}
		return fields
	case reflect.Array:
		return listFields(value.Index(0))
	case reflect.Interface:
		return listFields(value.Elem().Elem())
	case reflect.Pointer:
		if !value.IsNil() {
			fields = listFields(value.Elem())
		}
	case reflect.Slice:
		if value.Len() > 0 {
			fields = listFields(value.Index(0))
		}
		if value.Len() > 1 {
			fields = append(fields, listFields(value.Index(value.Len()-1))...)
		}
	}
	return append(fields, value)
}

func editField(field reflect.Value, operation, operand byte) {
	editNumber := func(number uint64) uint64 {
		step := uint64(operand)
		return [editOperationCount]uint64{0, step, number + step, number - step, math.MaxUint64, math.MaxInt64, 1 << (step % 64)}[operation]
	}
	switch kind := field.Kind(); {
	case field.CanUint():
		field.SetUint(editNumber(field.Uint()))
	case field.CanInt():
		field.SetInt(int64(editNumber(uint64(field.Int()))))
	case kind == reflect.Bool:
		field.SetBool(!field.Bool())
	case operation == 0:
		field.SetZero()
	case kind == reflect.Pointer:
		field.Set(reflect.New(field.Type().Elem()))
	case operation == 1 && field.Len() > 0:
		field.Set(field.Slice(0, field.Len()-1))
	case kind == reflect.String:
		field.SetString(string([]byte{operand}) + field.String())
	case operation == 2 && field.Len() > 0:
		field.Set(field.Slice(1, field.Len()))
	case operation == 3:
		field.Set(reflect.AppendSlice(field.Slice3(0, field.Len(), field.Len()), field))
	default:
		field.Set(reflect.Append(field.Slice3(0, field.Len(), field.Len()), reflect.Zero(field.Type().Elem())))
	}
}
