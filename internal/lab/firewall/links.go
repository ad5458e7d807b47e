package firewall

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/xt"
	"golang.org/x/sys/unix"
)

// QueueLinkTraffic sends the packets from and to addresses to a netfilter queue, until Close. A packet passes the queue of its
// source, then that of its destination, and only then the rules of a block, as it would on separate machines.
func (f *Firewall) QueueLinkTraffic(addresses []netip.Addr, queueNumber uint16) error {
	set := &nftables.Set{Table: f.table, Name: fmt.Sprint("link_", queueNumber), KeyType: nftables.TypeIPAddr}
	err := f.connection.AddSet(set, nil)
	for chunk := range slices.Chunk(addresses, maxElementsPerMessage) {
		var elements []nftables.SetElement
		for _, address := range chunk {
			elements = append(elements, nftables.SetElement{Key: address.AsSlice()})
		}
		err = cmp.Or(err, f.connection.SetAddElements(set, elements))
	}
	for chain, offset := range map[*nftables.Chain]uint32{f.sourceLink: sourceAddressOffset, f.destinationLink: destinationAddressOffset} {
		f.connection.AddRule(&nftables.Rule{Table: f.table, Chain: chain, Exprs: []expr.Any{
			loadAddress(offset), &expr.Lookup{SourceRegister: unix.NFT_REG_1, SetName: set.Name, SetID: set.ID}, newQueueTarget(queueNumber),
		}})
	}
	return cmp.Or(err, f.applyQueueRules(queueNumber))
}

// newQueueTarget uses the NFQUEUE target of xtables, which more kernels have than the queue statement of nftables.
func newQueueTarget(queueNumber uint16) expr.Any {
	// The argument is the queue number, padded to 8 bytes.
	argument := make(xt.Unknown, 8)
	binary.NativeEndian.PutUint16(argument, queueNumber)
	return &expr.Target{Name: "NFQUEUE", Info: &argument}
}

func (f *Firewall) applyQueueRules(queueNumber uint16) error {
	if err := f.connection.Flush(); err != nil {
		return fmt.Errorf("apply the nftables rule for queue %d, which needs CONFIG_NFT_COMPAT and the NFQUEUE target: %w", queueNumber, err)
	}
	return nil
}
