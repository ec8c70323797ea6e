package link

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

const (
	// maxTransferSize admits a cell in which 4,000 tiles each hold a concurrent 64 KiB text.
	maxTransferSize = 256 << 20
	// maxReassemblies bounds the messages in progress from one peer. Beyond it fragments are dropped.
	maxReassemblies = 4096
	// reassemblyTimeout is how long an incomplete message waits for its next fragment. It allows for
	// a sender whose budget is shared by many transfers.
	reassemblyTimeout = 10 * time.Second
	// completedTimeout is how long a complete message is remembered, to repeat its acknowledgement.
	completedTimeout = 100 * time.Millisecond
)

type reassembly struct {
	totalSize uint32
	received  wire.FragmentWindow
	// buffer grows with the fragments received, not with the size that the peer announces.
	buffer []byte
	// ackTimer defers the acknowledgement to the end of the input batch, so that fragments which were
	// only reordered within it are not sent again.
	ackTimer, expiryTimer timer.Timer
}

func (l *Link) receiveFragment(message Message) error {
	var fragment wire.Fragment
	if err := fragment.Decode(message.Body); err != nil {
		return err
	}
	count, offset := countFragments(fragment.TotalSize), int(fragment.Index)*wire.FragmentSize
	if fragment.TotalSize > maxTransferSize || fragment.Index >= count || len(fragment.Data) != min(wire.FragmentSize, int(fragment.TotalSize)-offset) {
		return codec.ErrMalformed
	}
	r := l.getReassembly(message.Peer, &fragment)
	if r == nil {
		return nil
	}
	wasComplete := r.received.Base == count
	if !wasComplete {
		r.addFragment(&fragment, offset)
		r.expiryTimer.SetAfter(reassemblyTimeout)
	}
	isCompleted := !wasComplete && r.received.Base == count
	if fragment.RequestsAck || isCompleted && count > maxUnacknowledgedFragments {
		r.ackTimer.SetAfter(0)
	}
	if !isCompleted {
		return nil
	}
	frame := r.buffer
	r.buffer = nil
	r.expiryTimer.SetAfter(completedTimeout)
	if wire.MessageType(frame[0]) == wire.TypeFragment {
		return codec.ErrMalformed
	}
	return l.dispatch(message.Peer, frame, message.Header)
}

func (l *Link) getReassembly(peer *Peer, fragment *wire.Fragment) *reassembly {
	id := fragment.Transfer
	r := peer.incoming[id]
	if r == nil && len(peer.incoming) < maxReassemblies {
		r = &reassembly{totalSize: fragment.TotalSize, buffer: make([]byte, 0, min(fragment.TotalSize, wire.WindowSize*wire.FragmentSize))}
		l.clock.Init(&r.expiryTimer, func() { delete(peer.incoming, id) })
		l.clock.Init(&r.ackTimer, func() {
			l.scratch = (&wire.FragmentAck{Transfer: id, FragmentWindow: r.received}).Append(l.scratch[:0])
			l.pack(peer, wire.ClassCommit, l.scratch)
		})
		if peer.incoming == nil {
			peer.incoming = map[uint32]*reassembly{}
		}
		peer.incoming[id] = r
	}
	if r == nil || r.totalSize != fragment.TotalSize {
		return nil
	}
	return r
}

func (r *reassembly) addFragment(fragment *wire.Fragment, offset int) {
	if !r.received.Add(fragment.Index) {
		return
	}
	if end := offset + len(fragment.Data); end > len(r.buffer) {
		r.buffer = slices.Grow(r.buffer, end-len(r.buffer))[:end]
	}
	copy(r.buffer[offset:], fragment.Data)
}

// IsSending reports that the first fragment of an uncompressed message of messageType has arrived, and that the message is incomplete.
func (p *Peer) IsSending(messageType wire.MessageType) bool {
	for _, r := range p.incoming {
		if len(r.buffer) > 0 && wire.MessageType(r.buffer[0]) == messageType {
			return true
		}
	}
	return false
}
