package transport

import (
	"net/netip"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// outbox holds the packets that wait for the socket. They are adjacent in one buffer, so that a run
// of them can be passed to the kernel as one segmented message.
type outbox struct {
	buffer  []byte
	packets []outgoingPacket
}

type outgoingPacket struct {
	address netip.AddrPort
	class   wire.Class
	// start and end delimit the packet in outbox.buffer.
	start, end int
}

// push adds one packet. extended is o.buffer with the packet appended.
func (o *outbox) push(address netip.AddrPort, class wire.Class, extended []byte) {
	o.packets = append(o.packets, outgoingPacket{address: address, class: class, start: len(o.buffer), end: len(extended)})
	o.buffer = extended
}

// pushHandshake adds a handshake packet, in the commit class: a commit may be waiting for it.
func (o *outbox) pushHandshake(address netip.AddrPort, packet []byte) {
	o.push(address, wire.ClassCommit, append(o.buffer, packet...))
}

func (o *outbox) reset() {
	o.buffer, o.packets = o.buffer[:0], o.packets[:0]
}
