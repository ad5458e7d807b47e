package transport

import (
	"fmt"
	"testing"

	"github.com/jorvik-press/shiftkv/internal/env"
)

func TestRoundTripAtEverySize(t *testing.T) {
	sizes := []int{0, 1, 1224, maxUnfragmentedSize, maxUnfragmentedSize + 1, 2 * fragmentSize, 16 << 10, 64 << 10,
		maxFragmentedSize, streamMessageSize, 1 << 20, env.MaxMessageSize}
	for _, size := range sizes {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			first, second := startPair(t)
			requireDelivery(t, first, second, size)
			requireDelivery(t, second, first, size)
			first.requireHandshakeCount(t, 1)
			if hasStream := first.GetCounters().StreamsOut > 0; hasStream != (size >= streamMessageSize) {
				t.Fatalf("hasStream is %t for %d bytes", hasStream, size)
			}
		})
	}
}
