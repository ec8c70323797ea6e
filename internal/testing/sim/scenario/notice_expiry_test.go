package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// The simulator has no handshakes, so the test delivers the notices.
func (s uncheckedScenario) repeatRemovalNotices(nodes []*sim.Node, duration time.Duration) {
	for end := s.Now() + duration; s.Now() < end; s.RunFor(time.Second) {
		for _, n := range nodes {
			n.Submit(func(machine *node.Node) { machine.HandleRemovalNotice(2, nil) })
		}
	}
}

// The notices stand for those of a node that has run on through a restore, and is then stopped.
func TestRestartedReplicasOfTheStateDropANoticeThatIsNotRepeated(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@z"), 1)
	s.cutAllPower()
	s.startAndSettle("xy")
	s.repeatRemovalNotices(s.listNodes("xy"), time.Second)
	s.StartAll()
	s.repeatRemovalNotices(s.listNodes("xy"), time.Minute)
	s.require(!s.hasOwner("first"), "no owner while the notices are repeated")
	s.waitUntil("an owner after the last notice", func() bool { return s.hasOwner("first") })
	s.requireRedundancy()
	s.writeValue(restoredPath, cell.NewText("kept"))
}

func TestRunningReplicasKeepANoticeThatIsNotRepeated(t *testing.T) {
	for _, isConfirmed := range []bool{true, false} {
		s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"), 1)
		if !isConfirmed {
			s.cutAllPower()
			s.startAndSettle("abc")
		}
		s.isolate(s.listNodes("abc")...)
		s.repeatRemovalNotices(s.listNodes("abc"), time.Second)
		s.RunFor(time.Minute)
		for _, n := range s.listNodes("abc") {
			_, err := s.tryWriteAt(n, restoredPath, cell.NewText("lost"))
			s.require(err != nil, fmt.Sprintf("the write at %s to fail, with isConfirmed %t", n.Name, isConfirmed))
		}
	}
}
