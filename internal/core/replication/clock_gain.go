package replication

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// A machine whose oscillator is fast cannot notice that by its own clocks, and would expire values early. A probe bounds the offset of
// this node's monotonic clock from the peer's: the peer read its clock between the request time and the reply's arrival. The offset has
// certainly risen if a later lower bound exceeds an earlier upper one, so no delay counts as a gain.
//
// An owner counts only what it has gained on every backup that answers. One slow backup therefore delays no expiry.

const (
	// maxGainInterval is the longest time between two readings whose gain counts. An older gain may precede the values of a tile.
	maxGainInterval = 3 * clockProbeInterval
	// maxUnmatchedGain bounds the gain on one backup that waits for the same on the others.
	maxUnmatchedGain = 500 * time.Millisecond
	// senderTimeUnit is the resolution of wire.ProbeReply.SenderTime.
	senderTimeUnit = time.Millisecond
)

// clockGain is a lower bound of the time that this node's monotonic clock has gained on another's.
type clockGain struct {
	total time.Duration
	// offset is the least upper bound since the last gain, for the process with nonce. measuredAt is the time of the last reply.
	offset, measuredAt time.Duration
	nonce              uint64
}

// backupGain is the part of a contact's clockGain that one owner has seen, and the part of that which it has not counted.
type backupGain struct{ seen, unmatched time.Duration }

func (s sender) recordClockGain(reply *wire.ProbeReply) {
	if reply.SenderTime == 0 {
		return
	}
	g, now := &s.clockGain, s.host.Clock.Now
	minOffset, maxOffset := time.Duration(reply.RequestTime)-reply.SenderTime-senderTimeUnit, now-reply.SenderTime
	if g.nonce != s.nonce || now-g.measuredAt > maxGainInterval {
		g.offset = maxOffset
	}
	g.total += max(minOffset-g.offset, 0)
	g.offset, g.measuredAt, g.nonce = min(max(g.offset, minOffset), maxOffset), now, s.nonce
}

// TakeClockGain returns the time that this node's monotonic clock has gained on those of the backups since the last call.
// It must be called about once in clockProbeInterval, since it sends the probes.
func (o *Owner) TakeClockGain() time.Duration {
	gain, hasWitness := maxUnmatchedGain, false
	for _, b := range o.backups {
		b.gain.unmatched = min(b.gain.unmatched+b.clockGain.total-b.gain.seen, maxUnmatchedGain)
		if b.gain.seen = b.clockGain.total; !b.isSilent() {
			b.probeClockIfDue()
			gain, hasWitness = min(gain, b.gain.unmatched), true
		}
	}
	if !hasWitness {
		return 0
	}
	for _, b := range o.backups {
		b.gain.unmatched = max(b.gain.unmatched-gain, 0)
	}
	return gain
}
