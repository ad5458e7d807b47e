package transport

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/env"
)

func TestLastFragmentsOfTheProbeMessageFillOneDatagram(t *testing.T) {
	message := make([]byte, env.FullDatagramMessageSize)
	size := sealedHeaderSize + tagSize
	for index := 1; index < env.GetFragmentCount(len(message)); index++ {
		fragment := getFragment(message, 1, index)
		size += fragment.getEncodedSize()
	}
	if size != maxDatagramSize {
		t.Errorf("the datagram has %d bytes, expected %d", size, maxDatagramSize)
	}
}
