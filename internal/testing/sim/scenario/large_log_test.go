package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

const (
	largeLogKeyCount, largeLogTextBytes = 160, 50_000
	// maxCopyBlockBytes is a disk write of 8 ms at 125 MB/s.
	maxCopyBlockBytes = 1 << 20
)

// largeLogScenario has the tile "depot" on a, b and c, and the spare nodes d, e and f.
type largeLogScenario struct {
	uncheckedScenario
	expectedTexts  []string
	peakBlockBytes int
}

func startLargeLogScenario(t *testing.T) *largeLogScenario {
	s := &largeLogScenario{uncheckedScenario: startUnchecked(t, makeGroupFile(1, "abc def", "depot@a"), 1)}
	s.OnDurable = func(_ *sim.Node, block []byte) { s.peakBlockBytes = max(s.peakBlockBytes, len(block)) }
	return s
}

func (s *largeLogScenario) fillLog() {
	for key := range largeLogKeyCount {
		s.commitTexts(textBatch{"depot", "depot", key, 1, largeLogTextBytes})
		s.expectedTexts = append(s.expectedTexts, s.readText(key))
	}
}

func (s *largeLogScenario) readText(key int) string {
	return formatShownValue(s.readKey(fmt.Sprint("depot/depot/note/", key)).Cells[0])
}

// beginMove fills the log, and returns once n has received a part of it.
func (s *largeLogScenario) beginMove(n *sim.Node) {
	s.t.Helper()
	s.fillLog()
	// The new epoch begins with the whole log.
	s.GetNode("c").Crash()
	s.StartAll()
	s.RunFor(settleTime)
	s.beginTileMove("depot", n.Name)
	s.require(s.PollUntil(stepTimeout, time.Millisecond, func() bool { return countReceivedBytes(n) > 2<<20 }), n.Name+" to receive 2 MiB")
}

// requireStoredCopy restarts all nodes, and requires that owner serves every key from its disk, and that no disk write was large.
func (s *largeLogScenario) requireStoredCopy(owner *sim.Node) {
	s.t.Helper()
	s.StartAll()
	s.RunFor(stepTimeout)
	s.require(s.peakBlockBytes <= maxCopyBlockBytes, fmt.Sprintf("disk writes of at most %d bytes, but one had %d", maxCopyBlockBytes, s.peakBlockBytes))
	for _, n := range s.Nodes {
		n.Machine.LosePower()
	}
	s.StartAll()
	s.electFor("depot", owner)
	for key, expected := range s.expectedTexts {
		s.require(s.readText(key) == expected, fmt.Sprint("the written text for key ", key))
	}
}

func TestMovedLogIsStoredInSmallWrites(t *testing.T) {
	for name, interrupt := range map[string]func(s *largeLogScenario, target *sim.Node){
		"uninterrupted": func(*largeLogScenario, *sim.Node) {},
		"checkpoint":    func(_ *largeLogScenario, target *sim.Node) { target.Submit((*node.Node).RequestCheckpoint) },
		"power loss": func(_ *largeLogScenario, target *sim.Node) {
			target.Machine.LosePower()
			target.Start()
		},
		"failover": func(s *largeLogScenario, _ *sim.Node) { s.GetNode("a").Crash() },
	} {
		t.Run(name, func(t *testing.T) {
			s := startLargeLogScenario(t)
			target := s.GetNode("d")
			s.beginMove(target)
			interrupt(s, target)
			s.awaitOwner(target, "depot")
			s.requireStoredCopy(target)
		})
	}
}

func TestAdoptedLogIsStoredInSmallWrites(t *testing.T) {
	s := startLargeLogScenario(t)
	candidate := s.GetNode("c")
	// The candidate stays a verified voter, because it still gets the messages that need no fragments.
	fragments := &rule{isIntercepting: true, matches: func(packet *sim.Packet) bool { return packet.To == candidate && len(packet.Payload) > 1000 }}
	s.rules = append(s.rules, fragments)
	s.fillLog()
	s.GetNode("a").Crash()
	s.remove(fragments)
	s.electFor("depot", candidate)
	s.requireStoredCopy(candidate)
}

func TestCopyIsNotStagedOnADiskWithLittleSpace(t *testing.T) {
	s := startLargeLogScenario(t)
	target := s.GetNode("d")
	s.beginMove(target)
	target.Submit((*node.Node).NoteLowDiskSpace)
	s.awaitOwner(target, "depot")
	s.require(s.peakBlockBytes > 4<<20, fmt.Sprintf("the rest of the copy in one disk write, but the largest had %d bytes", s.peakBlockBytes))
	s.peakBlockBytes = 0
	s.requireStoredCopy(target)
}
