package wire

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
)

// A format after FirstRollingFormat adds fields with the tag format:"N". The generated encoders omit them while they are
// zero, so a value that uses nothing new has the same bytes and the same hash in every program.

// laterValue is a type that a later format has added, such as a message, or whose values it has extended, such as an enumeration.
type laterValue interface {
	// getFirstFormat must have a value receiver.
	getFirstFormat() Format
}

// GetRequiredFormat returns the oldest format, from FirstRollingFormat on, that has everything that value uses. value
// may have any type that is not recursive. Encoded values inside it, such as Entry.Command, do not count.
func GetRequiredFormat(value any) Format {
	return findFormat(reflect.ValueOf(value)).Resolve()
}

// formatFinder returns the required format of a value of one type. It is nil for a type without later additions.
type formatFinder func(reflect.Value) Format

// formatFinders has the finder of each type that is encoded often. It is constant after init.
var formatFinders = map[reflect.Type]formatFinder{}

func init() {
	values := append([]Value{new(Command), new(Entry), new(HardState), new(HolderState), new(Descriptor), new(Record)}, messageTypes...)
	for _, kind := range ListCommandKinds() {
		values = append(values, kind.NewBody())
	}
	for _, value := range values {
		formatFinders[reflect.TypeOf(value)] = newFormatFinder(reflect.TypeOf(value))
	}
}

func findFormat(value reflect.Value) Format {
	if !value.IsValid() {
		return 0
	}
	finder, exists := formatFinders[value.Type()]
	if !exists {
		finder = newFormatFinder(value.Type())
	}
	if finder == nil {
		return 0
	}
	return finder(value)
}

func newFormatFinder(valueType reflect.Type) formatFinder {
	var finders []formatFinder
	switch valueType.Kind() {
	case reflect.Interface:
		return func(value reflect.Value) Format { return findFormat(value.Elem()) }
	case reflect.Pointer:
		return newPointerFinder(newFormatFinder(valueType.Elem()))
	case reflect.Slice, reflect.Array:
		finders = append(finders, newElementFinder(newFormatFinder(valueType.Elem())))
	case reflect.Struct:
		for field := range valueType.Fields() {
			finders = append(finders, newFieldFinder(field))
		}
	default:
	}
	if valueType.Implements(reflect.TypeFor[laterValue]()) {
		finders = append(finders, func(value reflect.Value) Format { return value.Interface().(laterValue).getFirstFormat() })
	}
	if finders = slices.DeleteFunc(finders, func(finder formatFinder) bool { return finder == nil }); len(finders) == 0 {
		return nil
	}
	return func(value reflect.Value) (format Format) {
		for _, finder := range finders {
			format = max(format, finder(value))
		}
		return format
	}
}

func newPointerFinder(finder formatFinder) formatFinder {
	if finder == nil {
		return nil
	}
	return func(pointer reflect.Value) Format {
		if pointer.IsNil() {
			return 0
		}
		return finder(pointer.Elem())
	}
}

func newElementFinder(finder formatFinder) formatFinder {
	if finder == nil {
		return nil
	}
	return func(elements reflect.Value) (format Format) {
		for index := range elements.Len() {
			format = max(format, finder(elements.Index(index)))
		}
		return format
	}
}

func newFieldFinder(field reflect.StructField) formatFinder {
	if !field.IsExported() {
		return nil
	}
	firstFormat, finder := getFieldFormat(field), newFormatFinder(field.Type)
	if firstFormat == 0 && finder == nil {
		return nil
	}
	return func(parent reflect.Value) Format {
		switch value := parent.Field(field.Index[0]); {
		case firstFormat != 0 && (value.IsZero() || value.Kind() == reflect.Slice && value.Len() == 0):
			return 0
		case finder == nil:
			return firstFormat
		default:
			return max(firstFormat, finder(value))
		}
	}
}

// getFieldFormat returns zero for a field without the tag.
func getFieldFormat(field reflect.StructField) Format {
	text, hasTag := field.Tag.Lookup("format")
	format, err := strconv.ParseUint(text, 10, 8)
	if hasTag && err != nil {
		panic(fmt.Sprintf("the tag of field %s has the format %q, which is not a number", field.Name, text))
	}
	return Format(format)
}
