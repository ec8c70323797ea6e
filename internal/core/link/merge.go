package link

import "github.com/sarnhold-transit/sheafstore/internal/format/wire"

// mergeDatagrams merges each datagram into the previous one to its peer, if both fit in one.
func (l *Link) mergeDatagrams(datagrams []wire.Datagram) []wire.Datagram {
	kept := datagrams[:0]
	for _, datagram := range datagrams {
		if peer := l.peers[datagram.Peer]; peer.mergePosition == 0 || !l.mergeDatagram(&kept[peer.mergePosition-1], datagram) {
			kept = append(kept, datagram)
			peer.mergePosition = len(kept)
		}
	}
	return kept
}

// mergeDatagram reports whether it has added the messages of source to target. The budget of source keeps its charge.
// The class of target, which has the same or a higher priority, pays again for what it grows by.
func (l *Link) mergeDatagram(target *wire.Datagram, source wire.Datagram) bool {
	header, _, _ := wire.DecodeHeader(target.Payload)
	sourceHeader, frames, _ := wire.DecodeHeader(source.Payload)
	budget := &l.Budgets[target.Class]
	if header != sourceHeader || len(target.Payload)+len(frames) > l.peers[target.Peer].getPackingLimit() || !budget.IsAvailable() {
		return false
	}
	target.Payload = append(target.Payload, frames...)
	budget.charge(len(frames), 0)
	l.Budgets[source.Class].SentBytes -= uint64(wire.PacketOverhead + l.peers[source.Peer].RelayOverhead + len(source.Payload))
	l.Budgets[source.Class].SentPackets--
	return true
}
