package operations

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// fourVoters names the replicas of a tile that a temporary one owns.
type fourVoters struct {
	tile string
	// otherTemporary and permanent are in the other running site.
	owner, otherTemporary, permanent *sim.Node
}

// awaitTemporaryOwner restarts machines until a temporary replica owns a tile with four voters. That lasts for the return delay.
func (r *ring) awaitTemporaryOwner() fourVoters {
	r.t.Helper()
	for _, restarted := range r.Nodes[:4] {
		restarted.Crash()
		r.RunFor(time.Second)
		restarted.Start()
		r.RunFor(200 * time.Millisecond)
		r.awaitVoterCount(4)
		for _, route := range r.Topology.Routes {
			placement, owner := r.State.Find(route.ID), r.GetOwner(route.Tile)
			if !slices.Contains(placement.TemporaryReplicas, owner.ID) {
				continue
			}
			voters := fourVoters{tile: route.Tile, owner: owner}
			for _, n := range r.Nodes[:4] {
				switch {
				case n.Local.Self.Site == owner.Local.Self.Site:
				case slices.Contains(placement.TemporaryReplicas, n.ID):
					voters.otherTemporary = n
				default:
					voters.permanent = n
				}
			}
			r.requireAvailable(maxFailoverPause)
			return voters
		}
	}
	r.t.Fatal("no temporary replica has taken a tile")
	return fourVoters{}
}

func (r *ring) requireAcknowledgement(tile string, limit time.Duration) {
	r.t.Helper()
	r.RunFor(3 * time.Second)
	gap := max(r.longestGap[tile], r.Now()-r.lastAckAt[tile])
	r.require(gap <= limit, "tile %s to acknowledge a write each %v, but it took %v", tile, limit, gap)
}

func TestPermanentReplicasServeWithoutBothTemporaryOnes(t *testing.T) {
	r, before := startRingWithoutSite(t, 6)
	voters := r.awaitTemporaryOwner()
	voters.owner.Machine.LosePower()
	voters.otherTemporary.Machine.LosePower()
	r.requireAcknowledgement(voters.tile, maxFailoverPause)
	r.requireReturn(before)
	r.requireConvergence()
}

func TestTemporaryVotersOfFourCommitNothing(t *testing.T) {
	r, before := startRingWithoutSite(t, 6)
	voters := r.awaitTemporaryOwner()
	r.Network.Isolate(voters.owner, voters.otherTemporary)
	outcome, _ := r.tryWrite(voters.tile)
	r.require(outcome != promise.OutcomeAcknowledged, "no write of %s to commit on its temporary replicas alone", voters.tile)
	r.RunFor(2 * time.Second)
	r.Network.Heal()
	r.requireReturn(before)
	r.requireConvergence()
}

func TestTemporaryOwnerSurvivesTheLossOfItsOnlyPartner(t *testing.T) {
	for name, injectFault := range map[string]func(*ring, fourVoters){
		"power": func(_ *ring, voters fourVoters) { voters.permanent.Machine.LosePower() },
		"link": func(r *ring, voters fourVoters) {
			r.Network.Block([]*sim.Node{voters.permanent}, []*sim.Node{voters.owner})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r, _ := startRingWithoutSite(t, 6)
			voters := r.awaitTemporaryOwner()
			injectFault(r, voters)
			r.requireAcknowledgement(voters.tile, maxFailoverPause)
		})
	}
}

// K550: the handover waited for a commit, and so kept the owner from excluding the partner.
func TestTemporaryOwnerSurvivesTheLossOfItsOnlyPartnerDuringAHandover(t *testing.T) {
	r, _ := startRingWithoutSite(t, 6)
	voters := r.awaitTemporaryOwner()
	r.require(r.RunUntil(10*time.Second, func() bool { return r.GetOwner(voters.tile) != voters.owner }), "a handover")
	handedOverAt := r.Now()

	// The same seed begins the handover at the same time.
	r, _ = startRingWithoutSite(t, 6)
	voters = r.awaitTemporaryOwner()
	r.RunFor(handedOverAt - r.Now() - 50*time.Millisecond)
	voters.permanent.Machine.LosePower()
	r.requireAcknowledgement(voters.tile, maxFailoverPause/2)
}

func TestTemporaryOwnerYieldsToAPermanentReplica(t *testing.T) {
	r, _ := startRingWithoutSite(t, 6)
	r.awaitTemporaryOwner()
	r.RunFor(10 * time.Second)
	for _, route := range r.Topology.Routes {
		owner := r.GetOwner(route.Tile)
		r.require(slices.Contains(r.State.Find(route.ID).Replicas, owner.ID), "a permanent replica to own %s, but %s does", route.Tile, owner)
	}
	r.requireAvailable(maxMovePause)
}

func TestTileThatMovesToItsOnlyTemporaryReplicaGetsFourVoters(t *testing.T) {
	r := startRing(t, addSites(makeRingFile(1, 6, 6), 3), func(options *sim.Options) {
		options.Configure = func(config *node.Config) { config.RepairDelay, config.DisableBalancing = repairDelay, true }
	})
	tile := r.GetTileID("t0")
	// The site without a spare machine gets no temporary replica.
	spare := r.listSiteNodes("s1")[0]
	if slices.Contains(r.State.Find(tile).Replicas, spare.ID) {
		spare = r.listSiteNodes("s1")[1]
	}
	r.Control(controller.Command{Drain: spare.Machine.Name})
	r.RunFor(3 * time.Second)
	r.stopSite("s2")
	r.waitUntil("one temporary voter", func() bool {
		return len(r.State.Find(tile).TemporaryReplicas) == 1 && r.checker.CountStableVoters(tile) == 3
	})
	r.Control(controller.Command{MoveTile: tile, ToNode: r.State.Find(tile).TemporaryReplicas[0]})
	r.RunFor(3 * time.Second)
	r.Control(controller.Command{Undrain: spare.Machine.Name})
	r.awaitVoterCount(4)
}
