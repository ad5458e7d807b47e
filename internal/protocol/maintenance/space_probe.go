package maintenance

import (
	"errors"

	"github.com/jorvik-press/shiftkv/internal/protocol/api"
	"github.com/jorvik-press/shiftkv/internal/protocol/env"
	"github.com/jorvik-press/shiftkv/internal/protocol/wire"
)

// ProbeDiskSpace puts an object as an import does, and deletes it. The object is too large for datagrams, as values can be.
func (m *Maintainer) ProbeDiskSpace(done func(isFull bool, err error)) {
	const shard, name = wire.SystemShard + 1, "disk space probe"
	m.objects.Put(m.newOperation(shard), name, make([]byte, env.MaxFragmentCount*env.FragmentSize), func(reference *wire.Reference, _ []wire.CopySequence, err error) {
		if errors.Is(err, api.ErrDiskFull) {
			done(true, nil)
			return
		}
		if err == nil {
			m.objects.DeleteLater(shard, reference)
		}
		done(false, err)
	})
}
