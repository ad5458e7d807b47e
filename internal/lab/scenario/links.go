package scenario

import (
	"time"

	"github.com/jorvik-press/shiftkv/internal/lab/slowdown"
)

// maxLinkCount keeps the numbers of the netfilter queues in range.
const maxLinkCount = 1000

// Links makes groups of nodes share a limited packet rate, as the nodes of one virtual machine share its tunnel.
type Links struct {
	// NodeCount consecutive nodes share each link.
	NodeCount int `yaml:"nodes"`
	// The rates are in packets a second for each node, in both directions together. The clients share one link, unless
	// ClientPacketsPerNode is zero.
	PacketsPerNode       float64 `yaml:"packets_per_node"`
	ClientPacketsPerNode float64 `yaml:"client_packets_per_node"`
	// A queue holds the packets that its link sends in MaxDelay.
	MaxDelay time.Duration `yaml:"max_delay"`
	// Each link is paused for PausedShare of the time, in pauses of up to MaxPause.
	PausedShare float64       `yaml:"paused_share"`
	MaxPause    time.Duration `yaml:"max_pause"`
}

// GetPauses returns the pauses of each link.
func (l Links) GetPauses() slowdown.Slowdown {
	return slowdown.Slowdown{PausedShare: l.PausedShare, MaxPause: l.MaxPause}
}

func (v validator) validateLinks(links Links, nodeCount int) {
	requireRange(v, "nodes", links.NodeCount, 1+(nodeCount-1)/maxLinkCount, maxNodeCount)
	requireRange(v, "packets_per_node", links.PacketsPerNode, 1, maxRate)
	requireRange(v, "client_packets_per_node", links.ClientPacketsPerNode, 0, maxRate)
	v.requireDuration("max_delay", links.MaxDelay, time.Millisecond)
	if requireRange(v, "paused_share", links.PausedShare, 0, maxPausedShare); links.PausedShare > 0 {
		v.requireDuration("max_pause", links.MaxPause, minMaxPause)
	}
}
