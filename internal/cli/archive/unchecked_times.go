package archive

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// maxLocalClockError is the greatest difference from the cluster time that a command's machine may have.
const maxLocalClockError = wire.MaxWriteIDLead

// correctUncheckedTimes converts a manifest without AreTimesChecked, whose follower stored every reading of the cluster
// time. It withdraws each claim that the order of the files contradicts. The replay checks the times of the changes.
func (m *manifest) correctUncheckedTimes(directory string) {
	for periodIndex := range m.Periods {
		m.correctBaseTimes(directory, &m.Periods[periodIndex])
	}
	for periodIndex := range m.Periods {
		p := &m.Periods[periodIndex]
		if periodIndex == len(m.Periods)-1 {
			m.correctLastEnd(directory, p)
		} else if nextStart := m.Periods[periodIndex+1].StartedAt; p.CompleteUntil.After(nextStart.Add(clockTolerance)) {
			newest, _ := p.findBase(nextStart)
			p.CompleteUntil = getLaterTime(p.StartedAt, newest.FinishedAt)
		}
		p.ConfirmedUntil = p.CompleteUntil
	}
	for shard := 1; shard <= m.ShardCount && !m.UncheckedSince.IsZero(); shard++ {
		m.addUncheckedChange(shard, m.UncheckedSince)
	}
	m.UncheckedSince, m.AreTimesChecked = time.Time{}, true
}

// correctBaseTimes clears a FinishedAt that precedes the base's start on both the follower's clock and the feed's.
func (m *manifest) correctBaseTimes(directory string, p *period) {
	for index := range p.Bases {
		listed := &p.Bases[index]
		finishedAt := listed.FinishedAt.Add(clockTolerance)
		if !finishedAt.Before(listed.SummaryStartedAt) {
			continue
		}
		header, err := m.newSegmentFile(directory, listed.Segment).readHeader()
		if err == nil && !listed.FinishedAt.IsZero() && !finishedAt.Before(header.CompleteUntil) {
			continue
		}
		// Pruning has copied the time.
		if p.StartedAt.Equal(listed.FinishedAt) {
			p.StartedAt = time.Time{}
		}
		listed.FinishedAt = time.Time{}
	}
	if p.StartedAt.IsZero() {
		if p.StartedAt = p.CompleteUntil; len(p.Bases) > 0 {
			p.StartedAt = p.Bases[0].SummaryStartedAt
		}
	}
}

// correctLastEnd lowers CompleteUntil, which is the greatest reading so far, to the cursor's and to the time of the last commit.
func (m *manifest) correctLastEnd(directory string, p *period) {
	if times := listCursorTimes(m.Cursor); len(times) > 0 && len(p.Bases) > 0 {
		if lastReading := slices.MinFunc(times, time.Time.Compare); lastReading.After(p.Bases[len(p.Bases)-1].SummaryStartedAt.Add(-maxLocalClockError)) {
			p.CompleteUntil = getEarlierTime(p.CompleteUntil, lastReading)
		}
	}
	if info, err := os.Stat(filepath.Join(directory, manifestName)); err == nil && p.CompleteUntil.After(info.ModTime().Add(maxLocalClockError)) {
		p.CompleteUntil = info.ModTime().UTC()
	}
}
