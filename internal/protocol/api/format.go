package api

import (
	"fmt"

	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// PeerFormatError says that the program of a peer does not run the active format.
type PeerFormatError struct {
	PeerFormat, ActiveFormat wire.Format
}

func (err *PeerFormatError) Error() string {
	text := fmt.Sprintf("a peer's program has format %d and does not run format %d, which every node of this cluster needs", err.PeerFormat, err.ActiveFormat)
	if err.PeerFormat < wire.FirstRollingFormat {
		text += ": there is no rolling upgrade from that format, so upgrade all nodes at once"
	}
	return text
}
