// Package floor measures the network and disk floor of a write: the time that the least messages and
// fsyncs of any correct system take on the same machines, under the same load.
//
//	prober        owner         backup       neighbour
//	  |--write----->|              |             |
//	  |           fsync --append-->|             |
//	  |             |            fsync           |
//	  |             |<--appended---|             |
//	  |<--committed-|--push--------------------->|
//	  |             |                          fsync
//	  |<--agreed---------------------------------|
//
// A responder keeps no state for a probe, and nothing is encrypted or repeated. It cannot be used to
// reflect or amplify traffic. A hello gets one reply of the same size, with a cookie for its source
// address. Every other message must carry the responder's cookie for the prober's address, and causes
// datagrams only to that address and to machines of the topology.
package floor

import (
	"encoding/binary"
	"net/netip"
)

type messageKind uint8

const (
	kindHello messageKind = iota + 1
	kindCookie
	kindWrite
	kindAppend
	kindAppended
	kindCommitted
	kindPush
	kindAgreed
)

// NoMachine is the index of a backup or neighbour that a Path lacks.
const NoMachine = -1

// Path names the machines of one probe, by their index in Machines.Addresses.
type Path struct {
	Owner, Backup, Neighbour int32
}

// CountFsyncs returns the number of fsyncs that a probe along p causes.
func (p Path) CountFsyncs() int64 {
	count := int64(1)
	if p.Backup != NoMachine {
		count++
	}
	if p.Neighbour != NoMachine && p.Neighbour != p.Owner {
		count++
	}
	return count
}

// cookie proves that a prober receives datagrams at its address.
type cookie [8]byte

// message is the only datagram format: its fields in order, little-endian. Each hop changes only Kind.
type message struct {
	Kind messageKind
	// ProberID is random, so that a prober can ignore replies to others.
	ProberID   uint64
	ProbeIndex uint64
	Path
	// The owner sets ProberIP and ProberPort to the source of the write.
	ProberIP                                   [16]byte
	ProberPort                                 uint16
	OwnerCookie, BackupCookie, NeighbourCookie cookie
}

// messagesPerWrite is the number of datagrams that a write causes. It is padded to their total size.
const messagesPerWrite = 5

var messageBytes = binary.Size(message{})

func (k messageKind) getSize() int {
	if k == kindWrite {
		return messagesPerWrite * messageBytes
	}
	return messageBytes
}

func (m message) encode(kind messageKind) []byte {
	m.Kind = kind
	datagram := make([]byte, kind.getSize())
	_, _ = binary.Encode(datagram, binary.LittleEndian, m) // It fails only for a short buffer.
	return datagram
}

func decodeMessage(datagram []byte) (m message, isValid bool) {
	_, err := binary.Decode(datagram, binary.LittleEndian, &m)
	return m, err == nil && len(datagram) == m.Kind.getSize()
}

func (m message) getProber() netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom16(m.ProberIP).Unmap(), m.ProberPort)
}

// unmapAddress gives an IPv4 address one form, whatever the family of the socket that reported it.
func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
