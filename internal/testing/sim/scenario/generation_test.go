package scenario

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestSoleBackupCanBeReplaced(t *testing.T) {
	makeGeneration := func(generation uint64, firstBackup string) *topology.File {
		file := makeFile([]topology.NodeSpec{
			makeNode("owner", "m0", firstBackup, "b2"), makeNode("b1", "m1", "b3", "owner"),
			makeNode("b2", "m2", "b3", "owner"), makeNode("b3", "m3", "b1", "owner"),
		})
		file.Generation = generation
		return file
	}
	s := newScenario(t, makeGeneration(1, "b1"), 1, nil)
	s.startAll()
	owner, b1, b2 := s.GetNode("owner"), s.GetNode("b1"), s.GetNode("b2")
	s.exclude(owner, b2, b1)
	committed := s.commit(owner, ownerKey)

	s.SetTopology(s.compile(makeGeneration(2, "b3")))
	owner.Stop()
	release := observe(s, owner, b1, func(m *wire.Append) bool { return m.IsRelease })
	s.startAll()
	s.require(release.hasMatched(), "b1 to be released")
	owner.Machine.Wipe()
	s.requireConvergence()
	s.requireLive(owner, ownerKey, committed)
}

// c learned the write while no overlap of the strip was on one machine, so only its disk has it.
func TestNewSameMachineOverlapBacksUpEarlierLearnedCells(t *testing.T) {
	file := makeLineFile("m-c")
	first := *file
	first.Overlaps = []topology.OverlapSpec{file.Overlaps[1], {Name: "c-third", Tiles: []string{"c", "third"}, Strips: file.Overlaps[1].Strips}}
	file.Generation, file.Overlaps = 2, slices.Concat(first.Overlaps, file.Overlaps[:1])
	s := startLineFile(t, &first, noSnapshots)
	learned := s.commit(s.third, lineKey)
	s.requireConvergence()

	s.SetTopology(s.compile(file))
	s.third.Stop()
	s.c.Stop()
	s.f.Stop()
	// Only the records with which the new epoch begins reach the backups.
	hold(s.scenario, s.c, nil, func(m *wire.Append) bool { return !m.HasHeader })
	s.f.Start()
	s.start(s.c)
	s.requireAgreed(s.beginRead(s.c, time.Second), learned)

	s.c.Machine.Wipe()
	s.rules = nil
	s.f.Start()
	s.start(s.c)
	s.requireAgreed(s.beginRead(s.c, time.Second), learned)
}

func TestTopologyMismatchDoesNotRestoreRedundancy(t *testing.T) {
	s := startLine(t, "m-f", noSnapshots)
	s.agreeOnLearnedWrite()
	file := makeLineFile("m-f")
	file.Generation, file.Overlaps[0].Strips = 2, append(file.Overlaps[0].Strips, topology.StripSpec{Name: "added"})
	s.SetTopology(s.compile(file))
	s.c.Machine.Wipe()
	mismatch := observe[wire.Mismatch](s.scenario, s.f, s.c)
	s.start(s.c)
	s.RunFor(settleTime)
	s.require(mismatch.hasMatched() && !s.isRedundant(s.c), "no redundancy while c cannot get the agreed cells back from f")
	s.f.Stop()
	s.requireConvergence()
}
