package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// agreedRegisters records the register of the strip "line", which has one key, at each agreed event of a watch.
type agreedRegisters struct {
	current   cell.Register
	registers []cell.Register
}

func (*agreedRegisters) IsFull() bool { return false }

func (*agreedRegisters) End(error) {}

func (a *agreedRegisters) Deliver(event node.WatchEvent) {
	for _, c := range event.Cells {
		if c.Strip.Name == lineKey.Strip {
			a.current = c.Register
		}
	}
	if event.Status == node.StatusAgreed {
		a.registers = append(a.registers, a.current)
	}
}

func (s *scenario) watchAgreedRegisters(tile, overlap string) *agreedRegisters {
	owner, sink := s.GetOwner(tile), &agreedRegisters{}
	overlaps := []*topology.LocalOverlap{owner.Local.TilesByName[tile].OverlapsByName[overlap]}
	owner.Submit(func(machine *node.Node) {
		_, err := machine.StartWatch(&node.WatchRequest{Tile: overlaps[0].Tile, Overlaps: overlaps, Timeout: watchTimeout, HeartbeatInterval: time.Second, Sink: sink})
		s.require(err == nil, "the watch to start")
	})
	s.RunFor(5 * time.Millisecond)
	return sink
}

func TestRoundThatBeganDuringASuspensionIsNotAgreed(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	shown, fromThird := s.failOverWithoutShownCell()
	s.RunFor(100 * time.Millisecond)
	agreed, replies := s.watchAgreedRegisters("f", "c-f"), intercept[wire.Exchange](s.scenario, s.c, nil)
	s.commit(s.f, borderKey)
	s.waitUntil("c to reply", replies.hasMatched)
	s.remove(replies, fromThird)
	laterReplies := intercept[wire.Exchange](s.scenario, s.c, nil)
	s.deliver(fromThird)
	s.awaitWrite(s.f, shown)
	s.RunFor(15 * time.Millisecond)
	s.deliver(replies)
	s.remove(laterReplies)
	s.RunFor(time.Second)
	s.require(len(agreed.registers) > 0, "an agreed event")
	for _, register := range agreed.registers {
		s.require(slices.Contains(listLiveVersions(register), shown.Version), "each agreed event to have the cell that the predecessor has shown")
	}
}

func TestRoundThatBeganDuringAJoinIsNotAgreed(t *testing.T) {
	s := startUnchecked(t, makeLineOfTiles(1, 4, 2), 1)
	s.writeValue("t1/line/note/block", cell.NewText("occupied"))
	s.RunFor(settleTime)
	g, j := s.GetNode("g"), s.GetNode("j")
	cells := intercept(s.scenario, nil, g, hasCells)
	file := makeLineOfTiles(2, 4, 4)
	file.Overlaps[2].Strips = append(file.Overlaps[2].Strips, topology.StripSpec{Name: "border"})
	s.applyFile(file)
	agreed, replies := s.watchAgreedRegisters("t3", "t3-t4"), intercept[wire.Exchange](s.scenario, j, g)
	s.writeValue("t4/t4/note/lease", cell.NewText("v"))
	s.writeValue("t3/border/note/k", cell.NewText("v"))
	s.RunFor(15 * time.Millisecond)
	s.remove(replies, cells)
	laterReplies := intercept[wire.Exchange](s.scenario, j, g)
	s.deliver(cells)
	s.RunFor(12 * time.Millisecond)
	s.deliver(replies)
	s.remove(laterReplies)
	s.RunFor(settleTime)
	s.require(len(agreed.registers) > 0 && !slices.Contains(agreed.registers, ""), "agreed events, each with the strip's cell")
}
