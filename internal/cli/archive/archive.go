package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/client"
	"github.com/jorvik-press/shiftkv/internal/cli/signing"
	"github.com/jorvik-press/shiftkv/internal/cli/tokenfile"
)

// Archive reads one committed state of an archive, while a follower may continue. It is not safe for concurrent use.
type Archive struct {
	directory, temporaryDirectory string
	key                           *signing.Key
	manifest                      manifest
	// segments is indexed like manifest.Periods.
	segments [][]segmentFile
	// openFiles has the lock, and the files of catchUp.
	openFiles []*os.File
}

// Open is OpenSigned without a check of the signatures.
func Open(directory, temporaryDirectory string) (*Archive, error) {
	return OpenSigned(directory, temporaryDirectory, nil)
}

// OpenSigned defers pruning until Close. temporaryDirectory may be empty for the default. A read fails unless key has signed
// all that it has passed to its caller, who must not act on any of that before the read returns.
func OpenSigned(directory, temporaryDirectory string, key *signing.Key) (*Archive, error) {
	if info, err := os.Stat(directory); err == nil && !info.IsDir() {
		return nil, fmt.Errorf(`%q is %w: that is the directory of "backup follow"`, directory, errNotArchive)
	}
	lock, err := lockFile(directory, os.O_RDONLY, unix.LOCK_SH)
	if err != nil {
		return nil, err
	}
	a := &Archive{directory: directory, temporaryDirectory: temporaryDirectory, key: key, openFiles: []*os.File{lock}}
	if err := a.reloadManifest(); err != nil {
		a.Close()
		return nil, err
	}
	return a, nil
}

func (a *Archive) reloadManifest() (err error) {
	if a.manifest, err = loadManifest(a.directory); err == nil && len(a.manifest.Periods) == 0 {
		err = fmt.Errorf("the archive %q is empty, because its follower has not reached the feed yet", a.directory)
	}
	if err == nil {
		err = a.manifest.requireSignatures(a.directory, a.key)
	}
	a.segments = nil
	for periodIndex := range a.manifest.Periods {
		a.segments = append(a.segments, a.manifest.listSegments(a.directory, periodIndex))
	}
	return err
}

// Close allows pruning again.
func (a *Archive) Close() {
	for _, file := range a.openFiles {
		_ = file.Close() // Nothing reads it again.
	}
}

// GetStatus is ReadStatus for the opened state.
func (a *Archive) GetStatus() Status { return a.manifest.getStatus(a.directory) }

func (a *Archive) getBaseFile(listed base) baseFile {
	return a.manifest.newBaseFile(a.directory, a.temporaryDirectory, listed)
}

// listUsablePeriods omits the bases that are known to be unusable, unless a period has no other.
func (a *Archive) listUsablePeriods() []period {
	periods, unusable := slices.Clone(a.manifest.Periods), a.manifest.findUnusableFiles(a.directory)
	for index, p := range periods {
		if usable := slices.DeleteFunc(slices.Clone(p.Bases), func(listed base) bool { return unusable[getBaseName(listed.Segment)] != "" }); len(usable) > 0 {
			periods[index].Bases = usable
		}
	}
	return periods
}

// listSegmentsFrom returns the segments of a period from the one with number on.
func (a *Archive) listSegmentsFrom(periodIndex, number int) []segmentFile {
	return a.segments[periodIndex][number-a.manifest.Periods[periodIndex].FirstSegment:]
}

// VisitChanges passes every change to visit, in the order of the feed.
func (a *Archive) VisitChanges(ctx context.Context, visit func(Change) error) error {
	for _, segment := range slices.Concat(a.segments...) {
		if err := segment.visitChanges(ctx, "", visit); err != nil {
			return err
		}
	}
	return nil
}

// Verification counts what Verify has read.
type Verification struct {
	Status
	// KeyCount is that of the newest base.
	KeyCount    int64 `json:"key_count"`
	ChangeCount int64 `json:"change_count"`
	// UnsignedFileCount counts the files from before the first signed one.
	UnsignedFileCount int `json:"unsigned_file_count,omitempty"`
}

// Verify reads every file, and returns the errors of all damaged ones. reportProgress is called for each key and change.
func (a *Archive) Verify(ctx context.Context, reportProgress func(count int)) (result Verification, err error) {
	result.Status = a.GetStatus()
	lenient := a.manifest
	lenient.readsUnsignedFiles = true
	for _, file := range lenient.listFiles("") {
		if file.key != a.key {
			result.UnsignedFileCount++
		}
	}
	for periodIndex, p := range a.manifest.Periods {
		for _, listed := range p.Bases {
			file := lenient.newBaseFile(a.directory, a.temporaryDirectory, listed)
			summary, readError := file.visitEntries(ctx, "", func(client.Entry) error {
				reportProgress(1)
				return nil
			})
			result.KeyCount, err = summary.KeyCount, errors.Join(err, cmp.Or(readError, file.verifyIndex(ctx)))
		}
		for _, segment := range lenient.listSegments(a.directory, periodIndex) {
			readError := segment.visitChanges(ctx, "", func(Change) error {
				result.ChangeCount++
				reportProgress(1)
				return nil
			})
			err = errors.Join(err, cmp.Or(readError, segment.verifyIndex(ctx)))
		}
	}
	if _, readError := tokenfile.Load(filepath.Join(a.directory, tokensName), a.key); !errors.Is(readError, fs.ErrNotExist) {
		err = errors.Join(err, readError)
	}
	_, _, readError := loadLineages(a.directory, a.key)
	return result, cmp.Or(ctx.Err(), errors.Join(err, readError))
}
