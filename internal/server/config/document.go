// Package config reads and writes the files that set up a node: its configuration, its key, the roster
// and the cluster file. An error in a YAML file names the file and the line.
package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"go.yaml.in/yaml/v4"
)

// document collects the errors of one YAML file, so that one run reports all of them.
type document struct {
	path       string
	root       *yaml.Node
	lineErrors []lineError
}

type lineError struct {
	line    int
	message string
}

// maxReportedErrors limits the output for a large roster that has the same error in every entry.
const maxReportedErrors = 20

func loadDocument(path string) (*document, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	return parseDocument(path, content)
}

// parseDocument uses path only in errors.
func parseDocument(path string, content []byte) (*document, error) {
	var roots []yaml.Node
	if err := yaml.Load(content, &roots, yaml.WithAllDocuments()); err != nil {
		return nil, describeSyntaxError(path, content, err)
	}
	switch len(roots) {
	case 0:
		return nil, fmt.Errorf("%s:1: the file is empty", path)
	case 1:
		return &document{path: path, root: roots[0].Content[0]}, nil
	default:
		return nil, fmt.Errorf("%s:%d: expected one YAML document, but a second one starts here", path, roots[1].Line)
	}
}

func describeSyntaxError(path string, content []byte, err error) error {
	loadError, isLoadError := errors.AsType[*yaml.LoadError](err)
	if !isLoadError {
		return fmt.Errorf("%s: invalid YAML: %w", path, err)
	}
	message := loadError.Message
	if loadError.ContextMsg != "" {
		message += fmt.Sprintf(" (%s that starts on line %d)", loadError.ContextMsg, loadError.ContextMark.Line)
	}
	line := max(loadError.Mark.Line, 1)
	if loadError.Stage == yaml.ReaderStage {
		// An encoding error has only a byte offset.
		line = 1 + bytes.Count(content[:min(loadError.Mark.Index, len(content))], []byte("\n"))
	}
	return fmt.Errorf("%s:%d: invalid YAML: %s", path, line, message)
}

func (d *document) addErrorf(line int, format string, arguments ...any) {
	d.lineErrors = append(d.lineErrors, lineError{line, fmt.Sprintf(format, arguments...)})
}

// getError returns the collected errors in line order, or nil.
func (d *document) getError() error {
	slices.SortStableFunc(d.lineErrors, func(a, b lineError) int { return cmp.Compare(a.line, b.line) })
	var errs []error
	for index, entry := range d.lineErrors {
		if index == maxReportedErrors {
			errs = append(errs, fmt.Errorf("%s: %d more errors", d.path, len(d.lineErrors)-index))
			break
		}
		errs = append(errs, fmt.Errorf("%s:%d: %s", d.path, entry.line, entry.message))
	}
	return errors.Join(errs...)
}

// mapping is a YAML mapping whose field names have been checked. A field that is null counts as absent.
type mapping struct {
	document *document
	line     int
	fields   map[string]*yaml.Node
	// isMalformed marks a node that is not a mapping. That error replaces those for its missing fields.
	isMalformed bool
}

// readMapping checks that node has only fields of fieldNames, each at most once. A nil node has no fields.
func (d *document) readMapping(node *yaml.Node, fieldNames ...string) mapping {
	result := mapping{document: d, line: d.root.Line, fields: map[string]*yaml.Node{}}
	if node == nil {
		return result
	}
	result.line = node.Line
	if node = resolveAlias(node); node.Kind != yaml.MappingNode {
		d.addErrorf(result.line, "expected a mapping with the fields %s", strings.Join(fieldNames, ", "))
		result.isMalformed = true
		return result
	}
	firstLines := map[string]int{}
	for pair := range slices.Chunk(node.Content, 2) {
		name, value := pair[0], pair[1]
		switch {
		case !slices.Contains(fieldNames, name.Value):
			d.addErrorf(name.Line, "unknown field %q: expected one of %s", name.Value, strings.Join(fieldNames, ", "))
		case firstLines[name.Value] != 0:
			d.addErrorf(name.Line, "field %s is already set on line %d", name.Value, firstLines[name.Value])
		default:
			firstLines[name.Value] = name.Line
			if value.ShortTag() != "!!null" {
				result.fields[name.Value] = value
			}
		}
	}
	return result
}

// readList returns the items of node, which must be a list of at least one item. name describes the list.
func (d *document) readList(node *yaml.Node, name string) []*yaml.Node {
	list := resolveAlias(node)
	if list.Kind != yaml.SequenceNode || len(list.Content) == 0 {
		d.addErrorf(node.Line, `%s must be a list of at least one entry, each starting with "- "`, name)
		return nil
	}
	return list.Content
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// requireField reports whether the field is present, and adds an error if it is not.
func (m mapping) requireField(name string) bool {
	if m.fields[name] == nil && !m.isMalformed {
		m.document.addErrorf(m.line, "required field %s is missing", name)
	}
	return m.fields[name] != nil
}

func (m mapping) readRequiredList(name string) []*yaml.Node {
	if !m.requireField(name) {
		return nil
	}
	return m.document.readList(m.fields[name], name)
}

// getLine returns the line of a field's value, or the line of the mapping if the field is absent.
func (m mapping) getLine(name string) int {
	if node := m.fields[name]; node != nil {
		return node.Line
	}
	return m.line
}

// readScalar parses the text of node. After an error it returns the zero value.
func readScalar[Value any](d *document, node *yaml.Node, name string, parse func(string) (Value, error)) Value {
	var zero Value
	scalar := resolveAlias(node)
	if scalar.Kind != yaml.ScalarNode {
		d.addErrorf(node.Line, "%s must be a single value, not a list or a mapping", name)
		return zero
	}
	value, err := parse(scalar.Value)
	if err != nil {
		d.addErrorf(node.Line, "invalid %s %q: %v", name, scalar.Value, err)
		return zero
	}
	return value
}

func readOptional[Value any](m mapping, name string, parse func(string) (Value, error), defaultValue Value) Value {
	if m.fields[name] == nil {
		return defaultValue
	}
	return readScalar(m.document, m.fields[name], name, parse)
}

func readRequired[Value any](m mapping, name string, parse func(string) (Value, error)) Value {
	var zero Value
	m.requireField(name)
	return readOptional(m, name, parse, zero)
}

// duplicateDetector maps each value of a field to the line of its first use.
type duplicateDetector[Value comparable] map[Value]int

// checkField adds an error if an earlier mapping had the same value. It skips the zero value, which is the
// result of a field that already has an error.
func (firstLines duplicateDetector[Value]) checkField(m mapping, name string, value Value) {
	var zero Value
	if value == zero {
		return
	}
	if firstLine, isDuplicate := firstLines[value]; isDuplicate {
		m.document.addErrorf(m.getLine(name), "duplicate %s %q: it is already used on line %d",
			name, resolveAlias(m.fields[name]).Value, firstLine)
		return
	}
	firstLines[value] = m.getLine(name)
}

func encodeYAML(value any) ([]byte, error) {
	return yaml.Dump(value, yaml.WithLineWidth(-1))
}
