package firewall

import (
	"encoding/binary"
	"fmt"
	"net/netip"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/jorvik-press/shiftkv/internal/lab/scenario"
	"github.com/jorvik-press/shiftkv/internal/lab/topology"
)

// selector names the packet fields that a rule looks up in its set.
type selector string

// A node's outbound TCP connections to its peers have ephemeral source ports, so they are selected by the
// node's address, or by its Unix group where nodes share an address. The group is known only on output,
// where TCP treats a drop as packet loss.
const (
	selectDestination      selector = "destination"
	selectSource           selector = "source"
	selectStreamsByAddress selector = "stream_address"
	selectStreamsByGroup   selector = "stream_group"
)

// Offsets in the IPv4 header, and in the TCP and UDP headers.
const (
	sourceAddressOffset      = 12
	destinationAddressOffset = 16
	sourcePortOffset         = 0
	destinationPortOffset    = 2
)

// ruleKey identifies one rule and its set.
type ruleKey struct {
	selector    selector
	dropPercent int
}

func groupElements(blocks []Block) map[ruleKey][]nftables.SetElement {
	elements := map[ruleKey][]nftables.SetElement{}
	for _, block := range blocks {
		if block.DropPercent == 0 {
			continue
		}
		addElement := func(selector selector, element []byte) {
			key := ruleKey{selector, block.DropPercent}
			elements[key] = append(elements[key], nftables.SetElement{Key: element})
		}
		listeners := []netip.AddrPort{block.Node.Peer, block.Node.Public}
		if block.Mode == scenario.ModeBlockPeers {
			listeners = listeners[:1]
		}
		for _, listener := range listeners {
			addElement(selectDestination, encodeListener(listener))
			if block.Mode != scenario.ModeBlockInbound && block.Mode != scenario.ModeFloodInbound {
				addElement(selectSource, encodeListener(listener))
			}
		}
		// TCP needs both directions, so the inbound modes disrupt the node's outbound connections too.
		if block.Node.UnixGroupID == 0 {
			addElement(selectStreamsByAddress, block.Node.Peer.Addr().AsSlice())
		} else {
			addElement(selectStreamsByGroup, binary.NativeEndian.AppendUint32(nil, block.Node.UnixGroupID))
		}
	}
	return elements
}

// encodeListener pads the port to 4 bytes, because each field of a concatenation fills whole registers.
func encodeListener(listener netip.AddrPort) []byte {
	return append(binary.BigEndian.AppendUint16(listener.Addr().AsSlice(), listener.Port()), 0, 0)
}

func (k ruleKey) getSetName() string { return fmt.Sprintf("%s_%d", k.selector, k.dropPercent) }

func (k ruleKey) getKeyType() nftables.SetDatatype {
	switch k.selector {
	case selectStreamsByAddress:
		return nftables.TypeIPAddr
	case selectStreamsByGroup:
		return nftables.TypeGID
	default:
		return nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeInetService)
	}
}

func (k ruleKey) buildExpressions(set *nftables.Set) []expr.Any {
	const register = unix.NFT_REG_1
	var expressions []expr.Any
	switch k.selector {
	case selectDestination:
		expressions = []expr.Any{loadAddress(destinationAddressOffset), loadPort(destinationPortOffset, unix.NFT_REG32_01)}
	case selectSource:
		expressions = []expr.Any{loadAddress(sourceAddressOffset), loadPort(sourcePortOffset, unix.NFT_REG32_01)}
	case selectStreamsByAddress:
		expressions = append(matchPeerPort(unix.IPPROTO_TCP, destinationPortOffset), loadAddress(sourceAddressOffset))
	case selectStreamsByGroup:
		expressions = append(matchPeerPort(unix.IPPROTO_TCP, destinationPortOffset), &expr.Meta{Key: expr.MetaKeySKGID, Register: register})
	}
	expressions = append(expressions, &expr.Lookup{SourceRegister: register, SetName: set.Name, SetID: set.ID})
	if k.dropPercent < 100 {
		// The flood stands for traffic so heavy that its rate is what arrives after the loss.
		for _, offset := range []uint32{sourceAddressOffset, destinationAddressOffset} {
			expressions = append(expressions, loadAddress(offset),
				&expr.Cmp{Register: register, Op: expr.CmpOpNeq, Data: topology.GetAttackerPrefix()})
		}
		expressions = append(expressions, matchRandomly(k.dropPercent)...)
	}
	return append(expressions, &expr.Verdict{Kind: expr.VerdictDrop})
}

// matchRandomly requires a percent below 256, because Numgen writes native byte order and Cmp compares bytes.
func matchRandomly(percent int) []expr.Any {
	return []expr.Any{
		&expr.Numgen{Register: unix.NFT_REG_1, Type: unix.NFT_NG_RANDOM, Modulus: 100},
		&expr.Cmp{Register: unix.NFT_REG_1, Op: expr.CmpOpLt, Data: binary.NativeEndian.AppendUint32(nil, uint32(percent))},
	}
}

func matchPeerPort(protocol byte, portOffset uint32) []expr.Any {
	return []expr.Any{
		&expr.Meta{Key: expr.MetaKeyL4PROTO, Register: unix.NFT_REG_1},
		&expr.Cmp{Register: unix.NFT_REG_1, Op: expr.CmpOpEq, Data: []byte{protocol}},
		loadPort(portOffset, unix.NFT_REG_1),
		&expr.Cmp{Register: unix.NFT_REG_1, Op: expr.CmpOpGte, Data: binary.BigEndian.AppendUint16(nil, topology.FirstPeerPort)},
		&expr.Cmp{Register: unix.NFT_REG_1, Op: expr.CmpOpLte, Data: binary.BigEndian.AppendUint16(nil, topology.LastPeerPort)},
	}
}

func loadAddress(offset uint32) expr.Any {
	return &expr.Payload{DestRegister: unix.NFT_REG_1, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: 4}
}

func loadPort(offset, register uint32) expr.Any {
	return &expr.Payload{DestRegister: register, Base: expr.PayloadBaseTransportHeader, Offset: offset, Len: 2}
}
