package migration_test

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// The controller prefers a backup for the tiles of n0, which is down for longer than the repair delay.
func TestFormerOwnerSeedsATileThatPrefersAnotherNode(t *testing.T) {
	// No log has records of this tile.
	addUnwrittenTile := func(file *topology.File) {
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: "unwritten", Node: "n0", Location: file.Tiles[0].Location})
	}
	wipePreferred := func(u *upgrade) { u.ListReplicas("t0")[0].Machine.Wipe() }
	for name, c := range map[string]struct {
		editFile    func(*topology.File)
		injectFault func(*upgrade)
	}{
		"no other fault":       {addUnwrittenTile, func(*upgrade) {}},
		"wiped former owner":   {addUnwrittenTile, func(u *upgrade) { u.GetNode("n0").Machine.Wipe() }},
		"wiped preferred node": {addUnwrittenTile, wipePreferred},
		"wiped former owner with other backups": {nil, func(u *upgrade) {
			u.OnDurable = nil
			u.applyEdit(func(file *topology.File) {
				file.Nodes = append(file.Nodes, topology.NodeSpec{Name: "n4", Machine: "m4", PeerAddress: "127.0.0.1:7008", ClientAddress: "127.0.0.1:7009"})
				file.Tiles[0].Node, file.Tiles[1].Node, file.Nodes[0].Backups = "n1", "n1", []string{"n2", "n4"}
			})
			u.GetNode("n0").Machine.Wipe()
		}},
		"wiped preferred node that a later generation names": {nil, func(u *upgrade) {
			preferred := u.ListReplicas("t0")[0].Name
			// checkEntry takes the former owners from the file.
			u.OnDurable = nil
			u.applyEdit(func(file *topology.File) { file.Tiles[0].Node = preferred })
			wipePreferred(u)
		}},
	} {
		for _, electionDelay := range []time.Duration{0, 10 * time.Second} {
			t.Run(name+", elections delayed by "+electionDelay.String(), func(t *testing.T) {
				u := newUpgrade(t, sim.NewOptions(1), c.editFile)
				u.mayMoveTiles = true
				formerOwner := u.GetNode("n0")
				u.startWithoutElectionsOf(formerOwner.Machine)
				formerOwner.Crash()
				u.RunFor(2 * time.Minute)
				if u.ListReplicas("t0")[0] == formerOwner || len(u.installed[topology.NewTileID("t0")]) > 0 {
					t.Fatal("t0 has an epoch or still prefers n0")
				}
				c.injectFault(u)
				if electionDelay > 0 {
					// Meanwhile no other node may seed the tiles, and n0 may not release its log.
					u.dropMessages(func(part *sim.Packet) bool { return part.MessageType() == wire.TypeQuery && part.From == formerOwner })
					u.StartAll()
					u.RunFor(electionDelay)
					u.Network.Intercept = nil
				}
				u.finishAndCheck("after n0 has returned")
			})
		}
	}
}
