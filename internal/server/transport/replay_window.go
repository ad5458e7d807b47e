package transport

const (
	replayWordCount = 8
	// replayWindowSize is how far a counter may lag the highest one and still be accepted.
	replayWindowSize = (replayWordCount - 1) * 64
)

// replayWindow is the ring bitmap of RFC 6479. The zero value has recorded no counter.
type replayWindow struct {
	words          [replayWordCount]uint64
	highestCounter uint32
}

// recordCounter reports whether counter is new and inside the window. The counter must be authenticated.
func (w *replayWindow) recordCounter(counter uint32) bool {
	wordIndex := counter / 64
	if counter > w.highestCounter {
		highestWordIndex := w.highestCounter / 64
		for offset := range min(wordIndex-highestWordIndex, replayWordCount) {
			w.words[(highestWordIndex+1+offset)%replayWordCount] = 0
		}
		w.highestCounter = counter
	} else if w.highestCounter-counter > replayWindowSize {
		return false
	}
	word, bit := &w.words[wordIndex%replayWordCount], uint64(1)<<(counter%64)
	isNew := *word&bit == 0
	*word |= bit
	return isNew
}
