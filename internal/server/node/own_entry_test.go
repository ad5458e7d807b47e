package node

import (
	"testing"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
	"github.com/jorvik-press/shiftkv/internal/server/config"
)

func TestPublicURLFollowsTheConfigurationUnlessItNamesAProxy(t *testing.T) {
	configuration := config.Node{
		PublicListen: ":7000", PublicTLS: config.TLSFiles{KeyFile: "key"}, PeerAddresses: config.PeerAddresses{0: "[2001:db8::1]:7001"},
	}
	for original, expected := range map[string]string{
		"http://192.0.2.1:7000":      "https://[2001:db8::1]:7000",
		"http://192.0.2.1:8080/kv":   "http://[2001:db8::1]:8080/kv",
		"http://kv.example.org:7000": "https://kv.example.org:7000",
		"http://kv.example.org":      "http://kv.example.org",
		"https://kv.example.org":     "https://kv.example.org",
	} {
		entry, _ := applyConfiguration(wire.Node{Address: "192.0.2.1:7001", PublicURL: original}, configuration)
		if _, isChangedAgain := applyConfiguration(entry, configuration); entry.PublicURL != expected || isChangedAgain {
			t.Errorf("%s became %s with isChangedAgain = %t, expected %s", original, entry.PublicURL, isChangedAgain, expected)
		}
	}
}
