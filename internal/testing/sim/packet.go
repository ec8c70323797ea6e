package sim

import (
	"fmt"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// Packet is a datagram in the network.
type Packet struct {
	From, To *Node
	Class    wire.Class
	Payload  []byte
}

// Split returns one packet for each message of p.
func (p *Packet) Split() (packets []*Packet) {
	header, frames, _ := wire.DecodeHeader(p.Payload)
	_ = wire.VisitFrames(frames, func(frame []byte) error {
		packets = append(packets, &Packet{p.From, p.To, p.Class, wire.AppendBytes(header.Append(nil), frame)})
		return nil
	})
	return packets
}

func (p *Packet) getFirstMessage() []byte {
	_, frames, _ := wire.DecodeHeader(p.Payload)
	frame, _, _ := wire.SplitFrame(frames)
	return frame
}

// MessageType returns the type of the packet's first message.
func (p *Packet) MessageType() wire.MessageType { return wire.MessageType(p.getFirstMessage()[0]) }

// DecodeMessage returns the packet's first message as a pointer to its struct in package wire, or
// nil if it has no body.
func (p *Packet) DecodeMessage() any {
	var message interface{ Decode([]byte) error }
	switch p.MessageType() {
	case wire.TypeFragment:
		message = new(wire.Fragment)
	case wire.TypeFragmentAck:
		message = new(wire.FragmentAck)
	case wire.TypeQuery:
		message = new(wire.Query)
	case wire.TypeQueryReply:
		message = new(wire.QueryReply)
	case wire.TypeFetch, wire.TypeFetchReply:
		message = new(wire.Fetch)
	case wire.TypeAppend:
		message = new(wire.Append)
	case wire.TypeAppendAck:
		message = new(wire.AppendAck)
	case wire.TypeExchange:
		message = new(wire.Exchange)
	case wire.TypeMismatch:
		message = new(wire.Mismatch)
	case wire.TypeBroadcast, wire.TypeBroadcastAck:
		message = new(wire.Broadcast)
	}
	if message == nil || message.Decode(p.getFirstMessage()[1:]) != nil {
		return nil
	}
	return message
}

// String describes the packet in a trace: the incarnations in its header, and its messages.
func (p *Packet) String() string {
	header, _, _ := wire.DecodeHeader(p.Payload)
	var descriptions []string
	for _, part := range p.Split() {
		descriptions = append(descriptions, describeMessage(part.MessageType(), part.DecodeMessage()))
	}
	return fmt.Sprintf("(%d>%d) %s", header.Sender, header.Receiver, strings.Join(descriptions, "; "))
}

func describeMessage(messageType wire.MessageType, message any) string {
	switch m := message.(type) {
	case *wire.Fragment:
		return fmt.Sprintf("fragment %d of transfer %x, %d bytes%s", m.Index, m.Transfer, m.TotalSize, describeFlag(m.RequestsAck, "requests-ack"))
	case *wire.FragmentAck:
		return fmt.Sprintf("fragment-ack of transfer %x, base %d", m.Transfer, m.Base)
	case *wire.Query:
		return fmt.Sprintf("query, fence %d", m.Incarnation)
	case *wire.QueryReply:
		return fmt.Sprintf("query-reply to %d, fence %d, epoch %s, %d backups, log [%d,%d)",
			m.Request.Incarnation, m.Fence.Incarnation, describeEpoch(m.Log.Header.Epoch), len(m.Log.Header.Backups), m.Log.Start, m.Log.End)
	case *wire.Fetch:
		return fmt.Sprintf("fetch %s at %d+%d%s", describeEpoch(m.Epoch), m.Offset, len(m.Data), describeFlag(messageType == wire.TypeFetchReply, "reply"))
	case *wire.Append:
		return fmt.Sprintf("append %s at %d+%d, start %d%s%s", describeEpoch(m.Header.Epoch), m.Offset, len(m.Data), m.Start,
			describeFlag(m.HasHeader, fmt.Sprintf("header(base %d, %d backups)", m.Header.BaseLength, len(m.Header.Backups))), describeFlag(m.IsRelease, "release"))
	case *wire.AppendAck:
		return fmt.Sprintf("append-ack %s next %d%s%s%s", describeEpoch(m.Epoch), m.Next,
			describeFlag(!m.IsInstalled, "staged"), describeFlag(m.HasGap, "gap"), describeFlag(m.NeedsHeader, "needs-header"))
	case *wire.Exchange:
		return fmt.Sprintf("exchange on %04x id %d echo %d version %d digest %04x, %d cell bytes%s%s%s%s%s",
			uint16(m.Receiver.Overlap), m.ID, m.Echo, m.Version, uint16(m.Digest.Low), len(m.Cells),
			describeFlag(m.Receiver.IsCoordinator, "to-coordinator"), describeFlag(m.RequestsReply, "requests-reply"),
			describeFlag(m.IsRound, "round"), describeFlag(m.IsPartial, "partial"), describeFlag(m.Ranges != nil, "search"))
	case *wire.Mismatch:
		return fmt.Sprintf("mismatch on %04x", uint16(m.Receiver.Overlap))
	case *wire.Broadcast:
		return fmt.Sprintf("broadcast %04x to member %d, %d cell bytes%s", uint16(m.Serial), m.Member, len(m.Cells), describeFlag(messageType == wire.TypeBroadcastAck, "ack"))
	}
	switch messageType {
	case wire.TypePing:
		return "ping"
	case wire.TypePong:
		return "pong"
	}
	return fmt.Sprint("message of type ", messageType)
}

func describeEpoch(epoch wire.Epoch) string {
	return fmt.Sprintf("%d.%d", epoch.Incarnation, epoch.Count)
}

func describeFlag(isSet bool, name string) string {
	if isSet {
		return " " + name
	}
	return ""
}
