package operations

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// lateOwnerRing is a ring in which one node has many tiles. The gateways hold no replica of those or of their neighbours.
type lateOwnerRing struct {
	*ring
	owner    *sim.Node
	tiles    []string
	gateways []*sim.Node
}

func startLateOwnerRing(t *testing.T, tileCount int) *lateOwnerRing {
	const nodeCount = 10
	file := makeRingFile(1, nodeCount, tileCount)
	r := &lateOwnerRing{}
	for index := range file.Tiles {
		file.Tiles[index].Node, r.tiles = "n3", append(r.tiles, file.Tiles[index].Name)
	}
	file.Nodes[3].Backups = []string{"n4", "n5"}
	r.ring = startRing(t, file, func(options *sim.Options) {
		options.Trace, options.Configure = nil, func(config *node.Config) { config.DisableBalancing = true }
	})
	for _, tile := range r.tiles {
		r.intervals[tile] = 500 * time.Millisecond
	}
	r.owner, r.gateways = r.Nodes[3], r.Nodes[6:]
	r.require(r.countOwned(r.owner) == tileCount, "%s to own all tiles", r.owner)
	return r
}

func (r *lateOwnerRing) startSuspectingAllTiles(gateway *sim.Node) {
	for index, tile := range r.tiles {
		r.Schedule(suspicionInterval*time.Duration(index)/time.Duration(len(r.tiles)), func() {
			r.startSuspecting(gateway, tile, func() bool { return r.getKnownOwner(gateway, tile).ID == r.owner.ID })
		})
	}
}

func (r *lateOwnerRing) getKnownOwner(n *sim.Node, tile string) *topology.Peer {
	return n.StateMachine().GetOwner(n.Local.GetRouteByName(tile)).Node
}

// K226
func TestSuspicionsOfALateOwnerDoNotGrowWithItsTiles(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		lag                   time.Duration
		hasBusyBackup, isShed bool
	}{
		{lag: 90 * time.Millisecond},
		{lag: 100 * time.Millisecond, isShed: true},
		{lag: 100 * time.Millisecond, hasBusyBackup: true},
		{lag: slowOwnerLag, isShed: true},
		{lag: slowOwnerLag, hasBusyBackup: true},
	} {
		t.Run(fmt.Sprintf("lag=%v,hasBusyBackup=%t", test.lag, test.hasBusyBackup), func(t *testing.T) {
			t.Parallel()
			r := startLateOwnerRing(t, 120)
			if test.hasBusyBackup {
				r.startLagging(r.Nodes[5], func() time.Duration { return 60 * time.Millisecond })
				r.RunFor(500 * time.Millisecond)
			}
			r.owner.InputLag = test.lag
			for _, gateway := range r.gateways {
				r.startSuspectingAllTiles(gateway)
			}
			r.RunFor(time.Second)
			rate := r.countPackets(2*time.Second, func(packet *sim.Packet) bool {
				return slices.Contains(r.gateways, packet.From) && packet.MessageType() == wire.TypeLocate
			})
			limit := 2 * len(r.gateways) * (1 + topology.BackupCount)
			r.require(0 < rate && rate <= limit, "1 to %d datagrams with suspicions a second, but the gateways have sent %d", limit, rate)
			if !test.isShed {
				r.require(r.countOwned(r.owner) == len(r.tiles), "the owner to keep its tiles")
				return
			}
			r.RunFor(2 * time.Second)
			r.require(r.countOwned(r.owner) == 0 && r.countSheddings() == uint64(len(r.tiles)),
				"each tile to leave by one shedding within 5 s, but %d remain after %d sheddings", r.countOwned(r.owner), r.countSheddings())
		})
	}
}

// The gateway has used its budget, and has more tiles than fit in a round.
func TestGatewayLearnsOfEachSuccessorAtOnce(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < 500*time.Millisecond; phase += 170 * time.Millisecond {
		r := startLateOwnerRing(t, 240)
		gateway := r.gateways[0]
		r.startSuspectingAllTiles(gateway)
		r.RunFor(2*time.Second + phase)
		r.owner.Pause()
		r.waitUntil("each tile to have a new owner", func() bool {
			return !slices.ContainsFunc(r.tiles, func(tile string) bool { return r.Nodes[4].GetOwnerEpoch(tile)+r.Nodes[5].GetOwnerEpoch(tile) == 0 })
		})
		r.RunFor(2 * suspicionInterval)
		for _, tile := range r.tiles {
			r.require(r.getKnownOwner(gateway, tile).ID != r.owner.ID, "%s to know the new owner of %s", gateway, tile)
		}
	}
}

func TestClientPortThatFailsAfterLongSuspicionsIsFound(t *testing.T) {
	t.Parallel()
	r := startLateOwnerRing(t, 3)
	r.startSuspectingAllTiles(r.gateways[0])
	r.RunFor(5 * time.Second)
	r.requireNoVerdict(nil)
	r.owner.IsClientPortBlocked = true
	r.require(r.PollUntil(3*time.Second, 10*time.Millisecond, func() bool { return r.countOwned(r.owner) == 0 }), "the tiles to leave within 3 s")
}
