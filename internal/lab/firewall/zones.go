package firewall

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/lab/topology"
)

// QueueZoneTraffic sends the packets from the nodes and clients of one zone to those of another to a netfilter queue,
// until Close. Blocked packets are dropped before that.
func (f *Firewall) QueueZoneTraffic(sourceZone, destinationZone int, queueNumber uint16) error {
	f.connection.AddRule(&nftables.Rule{Table: f.table, Chain: f.zoneDelay, Exprs: append(slices.Concat(
		matchZone(sourceAddressOffset, expr.CmpOpEq, sourceZone), matchZone(destinationAddressOffset, expr.CmpOpEq, destinationZone)), newQueueTarget(queueNumber))})
	return f.applyQueueRules(queueNumber)
}

// SetIsolatedZones drops every packet that enters or leaves one of zones, in one transaction. Inside such a zone,
// clients and nodes still reach each other. The administration listeners are in no zone.
func (f *Firewall) SetIsolatedZones(zones []int) error {
	f.connection.FlushChain(f.zoneIsolation)
	for _, zone := range zones {
		for inside, outside := range map[uint32]uint32{sourceAddressOffset: destinationAddressOffset, destinationAddressOffset: sourceAddressOffset} {
			f.connection.AddRule(&nftables.Rule{Table: f.table, Chain: f.zoneIsolation, Exprs: append(slices.Concat(
				matchZone(inside, expr.CmpOpEq, zone), matchZone(outside, expr.CmpOpNeq, zone)), &expr.Verdict{Kind: expr.VerdictDrop})})
		}
	}
	if err := f.connection.Flush(); err != nil {
		return fmt.Errorf("apply nftables rules that isolate zones %v: %w", zones, err)
	}
	return nil
}

func matchZone(addressOffset uint32, operator expr.CmpOp, zone int) []expr.Any {
	prefix := topology.GetZonePrefix(zone)
	mask := binary.BigEndian.AppendUint32(nil, ^uint32(0)<<(32-prefix.Bits()))
	return []expr.Any{
		loadAddress(addressOffset),
		&expr.Bitwise{SourceRegister: unix.NFT_REG_1, DestRegister: unix.NFT_REG_1, Len: 4, Mask: mask, Xor: make([]byte, 4)},
		&expr.Cmp{Register: unix.NFT_REG_1, Op: operator, Data: prefix.Addr().AsSlice()},
	}
}
