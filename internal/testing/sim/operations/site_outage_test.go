package operations

import (
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func TestOnlyRelayIsRequired(t *testing.T) {
	r := &distantRing{ring: startRing(t, addSites(makeRingFile(1, 3, 3), 3), nil)}
	r.requireStopAdvice(true)
	r.cutLink("s0", "s1")
	r.RunFor(5 * time.Second)
	r.requireStopAdvice(true, "m2", "s2")

	drain := r.Control(controller.Command{Drain: "s2"})
	r.RunFor(10 * time.Second)
	r.require(!drain.IsDone, "the drain to wait for the link")
	r.Network.Heal()
	r.require(r.await(drain) == nil, "the drain to complete")
	r.stopSite("s2")
	r.RunFor(time.Second)
	r.requireWritable()
}

func TestDrainedRelayIsReplacedWithinItsSite(t *testing.T) {
	r := &distantRing{ring: startRing(t, addSites(makeRingFile(1, 6, 6), 3), nil)}
	r.cutLink("s0", "s1")
	r.RunFor(5 * time.Second)
	for _, n := range r.Nodes[4:] {
		machine := r.Topology.NodesByID[n.ID].Machine
		r.require(r.await(r.Control(controller.Command{Drain: machine})) == nil, "the drain of %s to complete", machine)
		n.Machine.LosePower()
		r.RunFor(time.Second)
		r.requireWritable()
		r.StartAll()
		r.require(r.await(r.Control(controller.Command{Undrain: machine})) == nil, "the undrain of %s to complete", machine)
		r.RunFor(10 * time.Second)
	}
}

// The controller places the temporary replica as a permanent one before the owner has excluded it.
func TestGroupEndsWithItsSite(t *testing.T) {
	for _, owner := range []string{"n0", "n2"} {
		t.Run(owner, func(t *testing.T) {
			makeFile := func(generation uint64) *topology.File {
				file := addSites(makeRingFile(generation, 6, 6), 3)
				for index := range file.Tiles {
					file.Tiles[index].Node = owner
				}
				return file
			}
			r := startRingWithoutBalancing(t, makeFile(1))
			r.stopSite("s2")
			r.awaitVoterCount(4)
			// No change of voters completes meanwhile.
			r.Network.Intercept = func(packet *sim.Packet) bool {
				return slices.ContainsFunc(packet.Split(), func(part *sim.Packet) bool {
					query, isQuery := part.DecodeMessage().(*wire.Query)
					return isQuery && query.Tile != topology.StateTile
				})
			}
			file := makeFile(2)
			file.Nodes[1].Site = "s3"
			r.apply(file, false)
			r.RunFor(5 * time.Second)
			r.Network.Intercept = nil
			r.awaitSettled()
			r.stopSite("s1")
			r.RunFor(3 * time.Second)
			r.requireWritable()
		})
	}
}

func TestTileAddedWhileASiteIsDownGetsTemporaryReplicas(t *testing.T) {
	r, _ := startRingWithoutSite(t, 6)
	file := addSites(makeRingFile(2, 6, 6), 3)
	file.Tiles = append(file.Tiles, topology.TileSpec{Name: "added", Node: "n0", PrivateStrips: []string{"added"}})
	r.apply(file, false)
	r.waitUntil("a node to install the added tile", func() bool { return r.Topology.File.Generation == file.Generation })
	r.awaitVoterCount(4)
	for _, n := range r.Nodes[:4] {
		n.Machine.LosePower()
		r.RunFor(3 * time.Second)
		r.requireWritable()
		n.Start()
		r.awaitVoterCount(4)
	}
	r.StartAll()
	r.require(r.PollUntil(70*time.Second, time.Second, func() bool { return r.countTemporaryReplicas() == 0 }), "no temporary replicas")
	r.awaitSettled()
	r.requireWritable()
}
