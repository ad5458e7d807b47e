package hedging

import (
	"slices"
	"time"
)

// A client cannot tell a slow node from its own slow link. So it projects when each download will end, hedges a late one while it
// can afford that, and keeps the download that will end first. journal/client-transfers.md has the alternatives.
const (
	// MinDownloadSize is exceeded by the first full packet of a response.
	MinDownloadSize = 800
	// A rate is measured over two windows of at least minRateWindow. It is steady unless the second exceeds the first by
	// maxRateGrowth, as in TCP's slow start.
	minRateWindow = 150 * time.Millisecond
	maxRateGrowth = 1.25
	// targetReadDuration is the latency that a read should not exceed, whatever its timeout.
	targetReadDuration = 2 * time.Second
	// maxComparisonCount limits the hedges of one call that slow downloads cause.
	maxComparisonCount = 3
)

// Downloads describes the responses of one call that are still arriving. Its zero value has none.
type Downloads struct {
	all []*download
	// leadingSize is the most that any download has received.
	leadingSize    int
	lastProgressAt time.Duration
}

type download struct {
	id, size, totalSize int
	// marks has the starts of the last two complete windows, and that of the current one.
	marks   []downloadMark
	isEnded bool
}

type downloadMark struct {
	at   time.Duration
	size int
}

func (from downloadMark) getRate(to downloadMark) float64 {
	return float64(to.size-from.size) / float64(to.at-from.at)
}

func (d *download) isSteady() bool {
	return !d.isEnded && len(d.marks) == 3 && d.marks[1].getRate(d.marks[2]) <= maxRateGrowth*d.marks[0].getRate(d.marks[1])
}

// projectEnd needs a steady download. If it has stalled since, its rate falls with now.
func (d *download) projectEnd(totalSize int, now time.Duration) time.Duration {
	return now + time.Duration(float64(totalSize-d.size)/d.marks[0].getRate(downloadMark{now, d.size}))
}

// RecordProgress counts the first size of totalSize bytes of the response to the attempt id. totalSize is negative if unknown.
// The owner aborts the attempt unless isKept is set, and calls ReviewDownloads soon if hasNewRate is.
func (d *Downloads) RecordProgress(id, size, totalSize int, now time.Duration) (isKept, hasNewRate bool) {
	index := slices.IndexFunc(d.all, func(other *download) bool { return other.id == id })
	if index < 0 {
		index, d.all = len(d.all), append(d.all, &download{id: id, marks: []downloadMark{{now, size}}})
	}
	received := d.all[index]
	if received.isEnded {
		return false, false
	}
	received.size, received.totalSize, d.leadingSize, d.lastProgressAt = size, totalSize, max(d.leadingSize, size), now
	if hasNewRate = now-received.marks[len(received.marks)-1].at >= minRateWindow; hasNewRate {
		received.marks = append(received.marks[max(len(received.marks)-2, 0):], downloadMark{now, size})
		d.endDuplicates(received, now)
	}
	return !received.isEnded, hasNewRate
}

// RecordEnd counts an attempt that has completed or failed.
func (d *Downloads) RecordEnd(id int) {
	for _, ended := range d.all {
		ended.isEnded = ended.isEnded || ended.id == id
	}
}

// IsInProgress reports whether part of a response has arrived, and its attempt has not ended.
func (d *Downloads) IsInProgress() bool {
	return slices.ContainsFunc(d.all, func(running *download) bool { return !running.isEnded })
}

// endDuplicates compares received with each other steady download. The winner measures its rate anew, without the loser's share.
func (d *Downloads) endDuplicates(received *download, now time.Duration) {
	projectEnd := func(compared *download) time.Duration {
		if compared.totalSize < 0 {
			return compared.projectEnd(2*d.leadingSize, now)
		}
		return compared.projectEnd(compared.totalSize, now)
	}
	for _, other := range d.all {
		if other != received && other.isSteady() && received.isSteady() {
			winner, loser := other, received
			if projectEnd(received) < projectEnd(other) {
				winner, loser = received, other
			}
			loser.isEnded, winner.marks = true, []downloadMark{{now, winner.size}}
		}
	}
}

// findOnlyDownload returns the download in progress if there is exactly one, and its end can be projected.
func (d *Downloads) findOnlyDownload() (only *download, isFound bool) {
	for _, candidate := range d.all {
		if !candidate.isEnded {
			if only != nil {
				return nil, false
			}
			only = candidate
		}
	}
	return only, only != nil && only.isSteady() && only.totalSize >= 0
}

// ReviewDownloads precedes StartAttempt. Progress postpones the end of the round, because a hedge might only share the link.
// But a download that would miss deadline has nothing to lose by a hedge. One that would only miss targetReadDuration is
// hedged if it has the time for a comparison, and only for one call of the client at a time.
func (c *Call) ReviewDownloads(downloads *Downloads, deadline, now time.Duration) {
	c.RestartRound(downloads.lastProgressAt)
	only, isFound := downloads.findOnlyDownload()
	if !isFound || len(c.attempts) == 0 || c.hasFreeAttempt || c.comparisonCount == maxComparisonCount || now < c.getLastStart()+c.class.schedule.MaxDelay {
		return
	}
	// The two windows of a comparison take twice as long on a shared link.
	endsAt, comparisonDuration := only.projectEnd(only.totalSize, now), 2*(only.marks[2].at-only.marks[0].at)
	hasTime := now+comparisonDuration <= endsAt && endsAt+comparisonDuration <= deadline
	isAffordable := hasTime && len(downloads.all) == 1 && (c.isComparing || !c.class.isComparingDownloads)
	if endsAt > c.createdAt+targetReadDuration && isAffordable {
		c.isComparing, c.class.isComparingDownloads = true, true
	} else if endsAt <= deadline {
		return
	}
	c.hasFreeAttempt, c.comparisonCount = true, c.comparisonCount+1
}
