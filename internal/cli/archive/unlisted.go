package archive

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jorvik-press/shiftkv/internal/cli/frames"
	"github.com/jorvik-press/shiftkv/internal/contract/entrycodec"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

// unlistedDirectoryPrefix starts the name of a subdirectory with the files that an outdated manifest did not list.
const unlistedDirectoryPrefix = "unlisted-"

// clearUnlistedData deletes the files that a crash has left. If there is more than that, the manifest is an older copy,
// and the files may have the only copy of later changes, so it moves them to a subdirectory.
func (m *manifest) clearUnlistedData(directory string, reportEvent func(string)) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	var names []string
	isListed := m.collectNames()
	for _, entry := range entries {
		if name := entry.Name(); dataFilePattern.MatchString(name) && !strings.Contains(name, indexSuffix) && !isListed[name] {
			names = append(names, name)
		}
	}
	var last period
	if len(m.Periods) > 0 {
		last = *m.getLastPeriod()
	}
	isOutdated, err := last.hasLaterCommits(directory, names)
	if isOutdated && err == nil {
		err = m.saveUnlistedData(directory, names, reportEvent)
	}
	if err != nil {
		return err
	}
	return removeDataFiles(directory, func(name string) bool { return !isListed[name] })
}

// hasLaterCommits reports that the files have more than the uncommitted data of p, which is the last period. That is at
// most the frames of one commit, and the header of the next segment.
func (p *period) hasLaterCommits(directory string, unlistedNames []string) (bool, error) {
	nextName := getSegmentName(p.LastSegment + 1)
	if slices.ContainsFunc(unlistedNames, func(name string) bool {
		return name > nextName || strings.HasPrefix(name, "base") && name > getBaseName(p.LastSegment)
	}) {
		return true, nil
	}
	nextCount, err := countCommits(filepath.Join(directory, nextName), int64(len(segmentMagic)))
	if err != nil || nextCount > 0 || p.EndCause != "" {
		return nextCount > 0, err
	}
	// A segment that is unreadable now is not truncated either.
	lastCount, _ := countCommits(filepath.Join(directory, getSegmentName(p.LastSegment)), p.LastSize)
	return lastCount > 1, nil
}

// countCommits counts the frames of changes from offset on that are not full, which only a commit writes. It stops at damage.
func countCommits(path string, offset int64) (count int, _ error) {
	err := readSection(path, math.MaxInt64, nil, func(file *io.SectionReader) error {
		for input := bufio.NewReader(io.NewSectionReader(file, offset, math.MaxInt64-offset)); ; {
			frame, err := entrycodec.ReadField(input, frames.MaxSize)
			if err == nil {
				_, err = input.Discard(sha256.Size)
			}
			if err != nil || len(frame) == 0 {
				return err
			}
			if frame[0] == changesFrame && len(frame) < targetFrameSize {
				count++
			}
		}
	})
	if frames.IsReadError(err) {
		return count, err
	}
	return count, nil
}

// saveUnlistedData also copies the active segment, whose end is about to be discarded. It moves the files in the order of
// names, so the newest, which shows that the manifest is outdated, is the last that a crash leaves.
func (m *manifest) saveUnlistedData(directory string, names []string, reportEvent func(string)) error {
	outputDirectory, err := os.MkdirTemp(directory, unlistedDirectoryPrefix)
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(outputDirectory) }() // It fails unless the directory is empty.
	if m.Cursor != "" {
		name := getSegmentName(m.getLastPeriod().LastSegment)
		err := readSection(filepath.Join(directory, name), 0, nil, func(content *io.SectionReader) error {
			return copyToFile(filepath.Join(outputDirectory, name), content)
		})
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	reportEvent(fmt.Sprintf("%s is older than the other files. The later ones move to %q, where each base can still be restored alone.", manifestName, outputDirectory))
	for _, name := range names {
		if err := os.Rename(filepath.Join(directory, name), filepath.Join(outputDirectory, name)); err != nil {
			return err
		}
	}
	return errors.Join(config.SyncParentDirectory(filepath.Join(outputDirectory, manifestName)), config.SyncParentDirectory(outputDirectory))
}

func copyToFile(path string, content io.Reader) error {
	return replaceFile(path, func(output io.Writer) error {
		_, err := io.Copy(output, content)
		return err
	})
}
