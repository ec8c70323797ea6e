package scenario

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// startMovableSet adds the spare nodes d and e, and keeps the cluster state on x, y and z.
func startMovableSet(t *testing.T) (s replicaSet, d, e *sim.Node) {
	t.Helper()
	s = startPlacement(t, "abcdexyz")
	return s, s.GetNode("d"), s.GetNode("e")
}

func (s replicaSet) beginMove(target *sim.Node) *sim.Operation {
	return s.Control(controller.Command{MoveTile: topology.NewTileID(soleTile), ToNode: target.ID})
}

// replaceBackup moves the tile to added and back. The controller replaces a backup that is not ready, or else the first.
func (s replicaSet) replaceBackup(removed, added *sim.Node) {
	s.t.Helper()
	owner := s.GetOwner(soleTile)
	s.awaitOperation(s.beginMove(added))
	s.awaitOperation(s.beginMove(owner))
	s.require(!slices.Contains(s.ListReplicas(soleTile), removed), fmt.Sprint("the controller to replace ", removed, ", but the replicas are ", s.ListReplicas(soleTile)))
	s.awaitVoters(s.ListReplicas(soleTile)...)
}

func (s replicaSet) awaitRelease(n *sim.Node) {
	s.t.Helper()
	s.waitUntil(n.Name+" to drop its replica", func() bool { return n.Local.GetRouteByName(soleTile).MinEpoch > 0 && s.disks[n].Epoch.Number == 0 })
}

func proposesMinEpoch(m *wire.Report) bool {
	return slices.ContainsFunc(m.Tiles, func(tile wire.TileReport) bool { return tile.MinEpoch != 0 })
}

// takeImageWithoutC returns a disk of a on which a and b are the only voters.
func (s replicaSet) takeImageWithoutC() sim.DiskImage {
	s.t.Helper()
	s.excludeC()
	image := s.a.Machine.TakeImage()
	s.startAll()
	return image
}

func TestOnlyPartnerCanBeReplaced(t *testing.T) {
	s, d, _ := startMovableSet(t)
	s.excludeC()
	committed := s.commit(s.a, privateKey)
	file := makePlacementFile(2, "adcexyz")
	removal := s.beginApply(file)
	s.require(!s.RunUntil(settleTime, func() bool { return !slices.Contains(s.ListReplicas(soleTile), s.b) }), "b to stay while it is the only partner")
	s.c.Start()
	s.awaitOperation(removal)
	s.waitUntil("b to exit", func() bool { return s.b.IsRemoved })
	s.require(slices.Contains(s.ListReplicas(soleTile), d), "d to have a replica")
	s.startAll()
	s.a.Machine.Wipe()
	s.requireKept(committed)
}

// On its old disk, a has a header whose voters are a and b, and b no longer has a log that refutes it.
func TestOldDiskAndReleasedReplicaDoNotElect(t *testing.T) {
	for name, isWiped := range map[string]bool{"the minimum epoch forbids it": false, "the disk ID of a wiped replica forbids it": true} {
		t.Run(name, func(t *testing.T) {
			s, d, _ := startMovableSet(t)
			image := s.takeImageWithoutC()
			s.replaceBackup(s.b, d)
			committed := s.commit(s.a, privateKey)
			s.awaitRelease(s.b)
			if isWiped {
				s.b.Machine.Wipe()
			}

			s.b.Stop()
			s.a.Machine.RollBack(image)
			s.withholdState(s.a)
			s.isolate(s.a, s.b)
			s.requireNoOwner(s.a, s.b)
			s.requireKept(committed)
		})
	}
}

// replaceDeposedOwnerAndC pauses a, moves the replicas to b, d and e, and returns a write there.
func (s replicaSet) replaceDeposedOwnerAndC(d, e *sim.Node) *promise.Write {
	s.t.Helper()
	s.deposeUnnoticed()
	s.awaitVoters(s.b, s.c)
	s.awaitOperation(s.beginMove(s.b))
	s.replaceBackup(s.a, d)
	s.replaceBackup(s.c, e)
	committed := s.commit(s.a, privateKey)
	s.awaitRelease(s.c)
	return committed
}

// c has never restarted, so the header of the paused a still verifies it after its release.
func TestReleasedReplicaRefusesDeposedOwner(t *testing.T) {
	s, d, e := startMovableSet(t)
	committed := s.replaceDeposedOwnerAndC(d, e)
	s.withholdState(s.a)
	s.isolate(s.a, s.c)
	s.a.Resume()
	rejection := observe(s.scenario, s.c, s.a, func(m *wire.Answer) bool { return m.Round == 0 && m.MinEpoch > 0 })
	s.requireFailure(s.submitAt(s.a))
	s.require(rejection.hasMatched(), "c to reject the append")
	s.requireKept(committed)
}

// Until the minimum epoch is committed, an old disk of a could elect with a wiped b.
func TestRedundancyNeedsTheMinEpoch(t *testing.T) {
	s, d, _ := startMovableSet(t)
	image := s.takeImageWithoutC()
	release := intercept(s.scenario, nil, nil, proposesMinEpoch)
	s.beginMove(d)
	s.awaitOwner(d, soleTile)
	committed := s.commit(s.a, privateKey)
	s.RunFor(settleTime)
	s.require(release.hasMatched() && !s.isRedundant(s.a) && !s.isRedundant(s.b) && !s.isRedundant(d), "no redundancy before the release of b")
	s.remove(release)
	s.startAll()

	s.a.Machine.RollBack(image)
	s.withholdState(s.a)
	s.b.Stop()
	s.isolate(s.a, s.b)
	s.requireNoOwner(s.a, s.b)
	s.requireKept(committed)
}

// Without the present revision, a wiped node that was released could vote for an old header.
func TestRedundancyNeedsTheClusterState(t *testing.T) {
	s, d, _ := startMovableSet(t)
	withheld := s.withholdState(d)
	d.Machine.Wipe()
	d.Start()
	s.RunFor(settleTime)
	s.require(withheld.hasMatched() && !s.isRedundant(d), "no redundancy at d before it has the cluster state")
	s.requireConvergence()
}

// The owner's machine returns from an image with the cluster state of that time, whose backups have both been replaced.
func TestOldImageWithOldTopologyServesNoOldLog(t *testing.T) {
	s, d, e := startMovableSet(t)
	image := s.a.Machine.TakeImage()
	s.replaceBackup(s.b, d)
	s.replaceBackup(s.c, e)
	committed := s.commit(s.a, privateKey)
	s.startAll()
	s.a.Machine.RollBack(image)
	s.withholdState(s.a)
	s.isolate(s.a, s.b, s.c)
	s.requireNoOwner(s.a, s.b, s.c)
	s.requireDetail(s.a, "have moved")

	s.Network.Heal()
	s.RunFor(settleTime)
	s.requireLive(s.a, privateKey, committed)
	s.requireKept(committed)
}
