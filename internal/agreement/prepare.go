package agreement

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/section"
)

// A watch can report a pushed cell at once only if the push echoes a recent message of the watching
// side. Otherwise that side must first run a round, which adds a round trip after the commit. A tile
// that accepts a write therefore probes a watching neighbour while the write commits, and its push
// echoes the reply. The probe is an ordinary message about durable state, so it says nothing of the write.

// maxEchoAge is the age up to which the neighbour's message serves a write that is accepted now. With
// the commit and the push, it stays below the 50 ms that a watch with the default timeout allows.
const maxEchoAge = 35 * time.Millisecond

// PrepareRound tells the overlaps that carry strip that a write to it is about to commit. It leaves out
// a wide strip, whose probes would number as many as its tile's neighbours (journal/prepared-rounds.md).
func (g *Engine) PrepareRound(strip *section.Strip) {
	if len(strip.Members) >= gossip.MinWideStripSize {
		return
	}
	for _, overlap := range strip.Overlaps {
		if e := g.GetEdge(overlap); e.needsEcho() {
			e.isProbeDue = true
			e.touch()
		}
	}
}

func (e *Edge) needsEcho() bool {
	// A round that the neighbour began has ended in a report, and the next report needs a later message.
	hasEcho := !e.received.IsRound && e.engine.Clock.Now-e.receivedAt < maxEchoAge
	// Within a machine, a round trip costs less than the probe.
	return e.received.HasReaders && !hasEcho && e.awaitedID == 0 && e.Overlap.NeighbourNode.Machine != e.engine.Store.Local.Self.Machine
}
