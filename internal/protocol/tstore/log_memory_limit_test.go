package tstore

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/index"
)

func TestLoweredTailLimitAdmitsAnImportBehindAnIdleTail(t *testing.T) {
	if limit := minTailLimit * index.MaxTailSizeForValues / index.MaxTailSize; limit <= index.MaxIdleTailSize {
		t.Errorf("imports wait from %d bytes on, and the keeper can wait up to %d", limit, index.MaxIdleTailSize)
	}
}
