package core

import "github.com/jorvik-press/shiftkv/internal/protocol/wire"

// ObserveSuccession implements api.Operations.
func (n *Node) ObserveSuccession(observe func(wire.Succession)) {
	catalog := n.directory.Catalog
	catalog.OnSuccessionChange = func() { observe(catalog.Succession) }
	catalog.OnSuccessionChange()
}
