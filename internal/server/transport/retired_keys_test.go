package transport

import (
	"crypto/ed25519"
	"testing"
)

func TestPeerThatKnowsOnlyARetiredKeyReceivesDatagramsAndStreams(t *testing.T) {
	outdated, rekeyed := startPair(t)
	rekeyed.SetRetiredKeys([]ed25519.PrivateKey{generateKey(t), rekeyed.privateKey})
	rekeyed.SetPrivateKey(generateKey(t))
	for _, size := range []int{100, 200_000} {
		requireDelivery(t, outdated, rekeyed, size)
		requireDelivery(t, rekeyed, outdated, size)
	}
}
