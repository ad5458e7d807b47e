// Package audit stores the administrative actions that one node has served, as a file of JSON Lines.
package audit

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/jorvik-press/shiftkv/internal/contract/adminapi"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// pageSize is the number of bytes after which a page ends.
const pageSize = 1 << 20

// Log is goroutine-safe. It opens the file for each call, so an external tool may rotate it by renaming.
type Log struct {
	path  string
	mutex sync.Mutex
}

// NewLog returns the log at path. The first Append creates the file.
func NewLog(path string) *Log { return &Log{path: path} }

// Append returns nil once entry is durable.
func (log *Log) Append(entry adminapi.AuditEntry) (err error) {
	line, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	log.mutex.Lock()
	defer log.mutex.Unlock()
	file, err := os.OpenFile(log.path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	lastByte := []byte{'\n'}
	if size == 0 {
		err = config.SyncParentDirectory(log.path)
	} else {
		_, err = file.ReadAt(lastByte, size-1)
	}
	if err != nil {
		return err
	}
	if lastByte[0] != '\n' {
		// A crash has truncated the last line, which must not damage this one.
		line = append([]byte{'\n'}, line...)
	}
	_, err = file.Write(append(line, '\n'))
	return errors.Join(err, file.Sync())
}

// ReadPage returns the entries from a byte offset, which is zero or the NextOffset of the previous page.
func (log *Log) ReadPage(offset int64) (page adminapi.AuditPage, err error) {
	log.mutex.Lock()
	defer log.mutex.Unlock()
	file, err := os.Open(log.path)
	if errors.Is(err, fs.ErrNotExist) {
		return page, nil
	}
	if err != nil {
		return page, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	if _, err := file.Seek(offset, io.SeekStart); err != nil {
		return page, err
	}
	reader, byteCount := bufio.NewReader(file), 0
	for byteCount < pageSize {
		line, err := reader.ReadBytes('\n')
		if entry := (adminapi.AuditEntry{}); json.Unmarshal(line, &entry) == nil && entry.ID != "" {
			page.Entries = append(page.Entries, entry)
		} else if len(line) > 0 {
			page.DamagedLineCount++
		}
		if errors.Is(err, io.EOF) {
			return page, nil
		}
		if err != nil {
			return page, err
		}
		byteCount += len(line)
	}
	page.NextOffset = offset + int64(byteCount)
	return page, nil
}
