//go:build !nextformat

package page

// These functions change a record only in nextformat.go.

func appendNextFormatChecksum(data Data, _ int) Data { return data }

func (Data) trimNextFormatChecksum(record []byte) []byte { return record }
