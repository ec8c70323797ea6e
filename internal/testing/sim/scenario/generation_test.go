package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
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

func makeBackupGeneration(generation uint64, backups ...string) *topology.File {
	file := makeFile([]topology.NodeSpec{
		makeNode("owner", "m0", backups...), makeNode("b1", "m1", "b3", "b4"),
		makeNode("b2", "m2", "b3", "b4"), makeNode("b3", "m3", "b1", "b4"), makeNode("b4", "m4", "b1", "b3"),
	})
	file.Generation = generation
	return file
}

// A former sole backup misses its release, and a later generation names it again.
func TestUnreleasedSoleBackupDoesNotServeAlone(t *testing.T) {
	s := newScenario(t, makeBackupGeneration(1, "b1", "b2"), 1, nil)
	s.startAll()
	owner, b1, b2 := s.GetNode("owner"), s.GetNode("b1"), s.GetNode("b2")
	s.exclude(owner, b2, b1)

	s.SetTopology(s.compile(makeBackupGeneration(2, "b3", "b2")))
	owner.Stop()
	release := hold(s, owner, b1, func(m *wire.Append) bool { return m.IsRelease })
	s.startAll()
	s.require(release.hasMatched(), "a release")
	owner.Stop()
	s.remove(release)
	s.startAll() // every node reports redundancy
	committed := s.commit(owner, ownerKey)
	s.startAll()
	s.RunFor(time.Minute)

	s.SetTopology(s.compile(makeBackupGeneration(3, "b1", "b2")))
	owner.Machine.Wipe() // the only disk loss
	slowReplies := hold[wire.QueryReply](s, b2, owner)
	owner.Start()
	s.RunFor(50 * time.Millisecond)
	s.remove(slowReplies)
	s.startAll()
	s.requireLive(owner, ownerKey, committed)
}

// The owner's machine returns from an image that includes the topology file of that time.
func TestOldImageWithOldTopologyIsRefused(t *testing.T) {
	s := newScenario(t, makeBackupGeneration(1, "b1", "b2"), 1, nil)
	s.startAll()
	owner := s.GetNode("owner")
	image := owner.Machine.TakeImage()
	for index, backups := range [][]string{{"b3", "b2"}, {"b3", "b4"}} {
		s.SetTopology(s.compile(makeBackupGeneration(uint64(2+index), backups...)))
		for _, n := range s.Nodes {
			n.Stop()
			s.startAll()
		}
	}
	committed := s.commit(owner, ownerKey)
	s.startAll()
	owner.Machine.RollBack(image)
	var refusal error
	s.OnFatalError = func(_ *sim.Node, err error) { refusal = err }
	s.requireStaysRecovering(owner)
	s.require(refusal != nil && strings.Contains(refusal.Error(), "generation 3"), fmt.Sprint("a refusal that names generation 3, but it is ", refusal))

	owner.Machine.InstallTopology()
	s.start(owner)
	s.requireLive(owner, ownerKey, committed)
}
