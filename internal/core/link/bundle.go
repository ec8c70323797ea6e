package link

import (
	"github.com/klauspost/compress/s2"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// maxBundleBytes bounds the frames of one bundle. Few batches shrink to less than a sixth.
const maxBundleBytes = 6 * wire.MaxPayloadSize

// bundle is the last datagram to a peer in the result of bundleDatagrams.
type bundle struct {
	// position is its index plus one, and frames its content before compression.
	position int
	frames   []byte
}

// bundleDatagrams merges each datagram into the previous one to its peer, if both fit in one after compression. The
// messages of a batch repeat most of their fields, and a packet costs far more than compressing it.
func (l *Link) bundleDatagrams(datagrams []wire.Datagram) []wire.Datagram {
	kept := datagrams[:0]
	for _, datagram := range datagrams {
		b := &l.peers[datagram.Peer].bundle
		if b.position == 0 || !l.mergeDatagram(b, &kept[b.position-1], datagram) {
			kept = append(kept, datagram)
			b.position, b.frames = len(kept), b.frames[:0]
		}
	}
	return kept
}

// mergeDatagram reports whether it has added the messages of source to target. The budget of source keeps its charge.
// The class of target, which has the same or a higher priority, pays again for what it grows by.
func (l *Link) mergeDatagram(b *bundle, target *wire.Datagram, source wire.Datagram) bool {
	header, targetFrames, _ := wire.DecodeHeader(target.Payload)
	sourceHeader, sourceFrames, _ := wire.DecodeHeader(source.Payload)
	budget := &l.Budgets[target.Class]
	if header != sourceHeader || len(b.frames)+len(sourceFrames) > maxBundleBytes || beginsWithFragment(targetFrames) || beginsWithFragment(sourceFrames) ||
		source.Class != target.Class && (!l.MixesClasses || !budget.IsAvailable()) {
		return false
	}
	if len(b.frames) == 0 {
		b.frames = append(b.frames, targetFrames...)
	}
	b.frames = append(b.frames, sourceFrames...)
	previousSize, headerSize := len(target.Payload), len(target.Payload)-len(targetFrames)
	if headerSize+len(b.frames) <= wire.MaxPayloadSize {
		target.Payload = append(target.Payload[:headerSize], b.frames...)
	} else if message := l.encodeBlock(wire.TypeBundle, b.frames); len(message) <= wire.MaxMessageSize {
		target.Payload = codec.AppendBytes(target.Payload[:headerSize], message)
	} else {
		return false
	}
	growth := len(target.Payload) - previousSize
	if source.Class != target.Class {
		budget.Bytes.Charge(l.clock.Now, max(growth, 0))
	}
	budget.SentBytes += uint64(growth)
	l.Budgets[source.Class].SentBytes -= uint64(wire.PacketOverhead + len(source.Payload))
	l.Budgets[source.Class].SentPackets--
	return true
}

// beginsWithFragment identifies a datagram that is already compressed, and usually full.
func beginsWithFragment(frames []byte) bool {
	frame, _, _ := codec.SplitFrame(frames)
	return wire.MessageType(frame[0]) == wire.TypeFragment
}

// VisitMessages calls visit for each message in the frames of a datagram, those of a bundle included. It may overwrite buffer.
func VisitMessages(frames, buffer []byte, visit func(message []byte) error) error {
	return codec.VisitFrames(frames, func(frame []byte) error {
		if len(frame) == 0 || wire.MessageType(frame[0]) != wire.TypeBundle {
			return visit(frame)
		}
		if size, err := s2.DecodedLen(frame[1:]); err != nil || size > maxBundleBytes {
			return codec.ErrMalformed
		}
		bundled, err := s2.Decode(buffer, frame[1:])
		if err != nil {
			return codec.ErrMalformed
		}
		return codec.VisitFrames(bundled, visit)
	})
}
