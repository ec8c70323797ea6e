package gossip

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

type ignoringHandler struct{}

func (ignoringHandler) HandleOwnerChange(*directory.Entry) {}
func (ignoringHandler) HandleSuspicion(cell.TileID)        {}

// K226: the member is heard, but acknowledges nothing in time.
func TestRepeatsToALateNodeAreBounded(t *testing.T) {
	const writeCount, writeInterval = 1000, 7 * time.Millisecond
	l := newTestLine(t, 4)
	root, late := l.members[0], l.members[2]
	late.isDead = true
	for _, m := range l.members {
		m.directory = directory.New(m.strip.Section.Local, m.link, &l.clock, ignoringHandler{})
	}
	update := root.makeUpdate()
	section.NewStore(root.strip.Section.Local, &l.clock).Join(update)
	for step := range writeCount * int(writeInterval/time.Millisecond) {
		l.clock.Now += time.Millisecond
		root.link.GetPeer(late.nodeID).LastHeardAt = l.clock.Now
		if l.clock.RunDueTimers(); step%int(writeInterval/time.Millisecond) == 0 {
			root.Add(update, nil)
			root.Flush()
		}
		for ; len(l.queue) > 0; l.queue = l.queue[1:] {
			l.queue[0]()
		}
	}
	// A write takes one message to the late member, and two for each other one.
	if repeatCount := l.messageCount - 5*writeCount; repeatCount <= 0 || repeatCount > writeCount/3 {
		t.Errorf("%d writes took %d repeats and notices, expected 1 to %d", writeCount, repeatCount, writeCount/3)
	}
}
