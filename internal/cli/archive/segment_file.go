package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"io"
	"slices"
	"strings"
	"time"
)

// segmentFile reads a segment, in sequence or through its index.
type segmentFile struct{ *dataFile }

func (m *manifest) newSegmentFile(directory string, number int) segmentFile {
	segment := segmentFile{m.newDataFile(directory, getSegmentName(number), number)}
	segment.addTerms = segment.addSegmentTerms
	segment.verifyContent = func(ctx context.Context) error {
		return segment.visitChanges(ctx, "", func(Change) error { return nil })
	}
	return segment
}

// listSegments returns the segments of the period with periodIndex.
func (m *manifest) listSegments(directory string, periodIndex int) (segments []segmentFile) {
	p := m.Periods[periodIndex]
	for number := p.FirstSegment; number <= p.LastSegment; number++ {
		file := m.newSegmentFile(directory, number)
		if number == p.LastSegment {
			file.size, file.digest, file.isActive = p.LastSize, p.LastDigest, p.EndCause == ""
		}
		segments = append(segments, file)
	}
	return segments
}

// termTerminator follows the escaped text of a term, and sorts before every escaped byte.
const termTerminator = "\x00\x00"

// getTermPrefix returns the start of the terms whose text starts with prefix.
func getTermPrefix(kind, prefix string) []byte {
	return []byte(kind + strings.ReplaceAll(prefix, "\x00", "\x00\xff"))
}

// getExactTermPrefix returns the start of the terms with exactly text.
func getExactTermPrefix(kind, text string) []byte {
	return append(getTermPrefix(kind, text), termTerminator...)
}

func (f segmentFile) addSegmentTerms(ctx context.Context, content io.Reader, add addTermFunc) error {
	type item struct {
		term []byte
		location
	}
	var items []item
	var newest time.Time
	reader, err := newSegmentReader(content, f.dataFile)
	if err != nil {
		return err
	}
	err = reader.visitChanges(func(change Change, encoded []byte, offset int64) error {
		located := newLocation(offset, encoded)
		newest = getLaterTime(newest, change.Time)
		for _, prefix := range [][]byte{getExactTermPrefix(keyTerm, change.Key), getExactTermPrefix(tokenTerm, change.TokenID)} {
			items = append(items, item{binary.BigEndian.AppendUint64(prefix, uint64(offset)), located})
		}
		return ctx.Err()
	})
	if err == nil {
		err = add([]byte(newestTimeTerm), encodeTime(newest))
	}
	slices.SortFunc(items, func(first, second item) int { return bytes.Compare(first.term, second.term) })
	for index := 0; index < len(items) && err == nil; index++ {
		err = add(items[index].term, items[index].appendTo(nil))
	}
	return err
}

// readHeader reads only the first frame.
func (f segmentFile) readHeader() (header segmentHeader, err error) {
	err = f.readContent(func(content *io.SectionReader) error {
		reader, err := newSegmentReader(content, f.dataFile)
		if err == nil {
			header = reader.header
		}
		return err
	})
	return header, err
}

// visitChanges reads the changes of the keys that start with prefix, in the order of the feed. Without a prefix, it verifies the file.
func (f segmentFile) visitChanges(ctx context.Context, prefix string, visit func(Change) error) error {
	if prefix != "" {
		return f.readIndexed(ctx, func(content io.ReaderAt, terms *index) error {
			var encodedLocations [][]byte
			termPrefix := getTermPrefix(keyTerm, prefix)
			err := terms.visitTerms(termPrefix, termPrefix, func(_, value []byte) error {
				encodedLocations = append(encodedLocations, bytes.Clone(value))
				return nil
			})
			// A location starts with its offset, in big-endian order.
			slices.SortFunc(encodedLocations, bytes.Compare)
			for index := 0; index < len(encodedLocations) && err == nil; index++ {
				err = visitIndexedChange(content, encodedLocations[index], func(change Change, _ location) error { return visit(change) })
			}
			return err
		})
	}
	return f.readContent(func(content *io.SectionReader) error {
		reader, err := newSegmentReader(content, f.dataFile)
		if err != nil {
			return err
		}
		return reader.visitChanges(func(change Change, _ []byte, _ int64) error { return cmp.Or(ctx.Err(), visit(change)) })
	})
}

// visitKeys reads the changes of keys, in each key's order, and different keys concurrently. It is fastest if keys are sorted.
func (f segmentFile) visitKeys(ctx context.Context, keys []string, visit func(keyIndex int, change Change, located location) error) error {
	return f.lookUpKeys(ctx, len(keys), func(content io.ReaderAt, terms *index, keyIndex int) error {
		return visitIndexedChanges(content, terms, getExactTermPrefix(keyTerm, keys[keyIndex]), func(change Change, located location) error {
			return visit(keyIndex, change, located)
		})
	})
}

// visitTokens reads the changes from since on of the tokens that isSelected accepts.
func (f segmentFile) visitTokens(ctx context.Context, since time.Time, isSelected func(tokenID string) bool, visit func(Change) error) error {
	return f.readIndexed(ctx, func(content io.ReaderAt, terms *index) error {
		if newest, err := terms.getValue(newestTimeTerm); err != nil || bytes.Compare(newest, encodeTime(since)) < 0 {
			return err
		}
		// A seek for each of 40,000 tokens takes longer than one pass over all terms.
		var tokenPrefix []byte
		var isTokenSelected bool
		return terms.visitTerms([]byte(tokenTerm), []byte(tokenTerm), func(term, value []byte) error {
			if tokenPrefix == nil || !bytes.HasPrefix(term, tokenPrefix) {
				tokenID, _, _ := strings.Cut(string(term[len(tokenTerm):]), termTerminator)
				tokenPrefix, isTokenSelected = getExactTermPrefix(tokenTerm, tokenID), isSelected(tokenID)
			}
			if !isTokenSelected {
				return nil
			}
			return visitIndexedChange(content, value, func(change Change, _ location) error {
				if change.Time.Before(since) {
					return nil
				}
				return visit(change)
			})
		})
	})
}

// encodeTime keeps the order of times from 1970 on.
func encodeTime(instant time.Time) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(max(0, instant.UnixMicro())))
}

func visitIndexedChanges(content io.ReaderAt, terms *index, termPrefix []byte, visit func(Change, location) error) error {
	return terms.visitTerms(termPrefix, termPrefix, func(_, value []byte) error { return visitIndexedChange(content, value, visit) })
}

func visitIndexedChange(content io.ReaderAt, encodedLocation []byte, visit func(Change, location) error) error {
	located, err := decodeLocation(encodedLocation)
	if err != nil {
		return err
	}
	data, err := located.readFrom(content)
	if err != nil {
		return err
	}
	change, _, err := cutChange(data)
	if err != nil {
		return err
	}
	return visit(change, located)
}
