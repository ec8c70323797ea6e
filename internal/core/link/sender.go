package link

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// Sender is the part of a Link through which a protocol's messages leave, and which its unit tests replace.
type Sender interface {
	Send(peer *Peer, class wire.Class, message []byte) *Transfer
	Defer(peer *Peer, class wire.Class, message []byte, maxDelay time.Duration)
}
