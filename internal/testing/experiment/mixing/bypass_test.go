package mixing

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// maxRepairTime bounds the time for which a tile lacks a write whose broadcast has missed it.
const maxRepairTime = 600 * time.Millisecond

// startBypassRun returns a simulated corridor on which tile 0 writes, and the tiles at the given ranks of its tree.
func startBypassRun(t *testing.T, ranks ...int) (*run, *simulatedCluster, []int) {
	t.Helper()
	layout := Layout{Shape: generate.ShapeCorridor, TileCount: 64, Seed: 1}
	l, err := newLine(layout)
	if err != nil {
		t.Fatal(err)
	}
	c, err := startSimulatedCluster(t.Context(), l, sim.NewOptions(layout.Seed), false)
	if err != nil {
		t.Fatal(err)
	}
	r := newRun(c, l, Options{Layout: layout, WritesPerSecond: 20})
	r.origins = []int{0}
	requireSuccess(t, r.wait(warmUpDuration))
	// A read makes a tile commit each broadcast at once. A watch would too, but its rounds would hide a failed bypass.
	c.needsWatches = false
	for tile := range layout.TileCount {
		request := &node.ReadTileRequest{Tile: c.resolveKey(tile, "").Strip.Tile, Timeout: time.Second, IsLocal: true, Done: func(node.TileResult, error) {}}
		c.getOwner(tile).Submit(func(machine *node.Node) { machine.ReadTile(request) })
	}
	root := c.resolveKey(0, "").Strip.MemberIndex
	tiles := make([]int, len(ranks))
	for tile := range layout.TileCount {
		for index, rank := range ranks {
			if c.resolveKey(tile, "").Strip.MemberIndex == (root+rank)%layout.TileCount {
				tiles[index] = tile
			}
		}
	}
	return r, c, tiles
}

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (r *run) killTiles(tiles []int) {
	for _, tile := range tiles {
		r.isDead[tile] = true
		r.kill([]string{r.line.getOwner(tile)})
	}
}

func timeOneWrite(t *testing.T, r *run) time.Duration {
	t.Helper()
	requireSuccess(t, r.timeWrites(1))
	t.Logf("the write took %v", r.result.Latencies[0])
	return r.result.Latencies[0]
}

// Ranks 16 and 20 are parent and child, and 20 and 24 enclose three tiles that no overlap can reach.
func TestBypassesChainOfDeadRelays(t *testing.T) {
	r, _, relays := startBypassRun(t, 16, 20, 24)
	r.killTiles(relays)
	if latency := timeOneWrite(t, r); latency > time.Second {
		t.Errorf("the first write took %v, expected at most 1 s", latency)
	}
	if latency := timeOneWrite(t, r); latency > 60*time.Millisecond {
		t.Errorf("the second write took %v, expected one timeout for each of two suspected relays", latency)
	}
}

func TestUsesRelayAgainAfterItReturns(t *testing.T) {
	r, c, relays := startBypassRun(t, 16)
	relay := c.getOwner(relays[0])
	c.cluster.Network.Isolate(relay)
	r.isDead[relays[0]] = true
	timeOneWrite(t, r)
	c.cluster.Network.Heal()
	r.isDead[relays[0]] = false
	if latency := timeOneWrite(t, r); latency > 15*time.Millisecond {
		t.Errorf("the write after the heal took %v, expected the broadcast to reach the relay", latency)
	}
	// The notice of the cut is still spreading during the first of these writes.
	expected := float64(2 * (r.line.countTiles() - 1))
	for _, maxNoticeCount := range []float64{expected, 0} {
		counts, err := r.countMessagesDuring(time.Second, func() error { return r.sendWrites(1, 0, nil) })
		if err != nil || counts.Broadcast != expected || counts.Notice > maxNoticeCount {
			t.Errorf("the next write took %+v with error %v, expected %v broadcast messages and at most %v of notices", counts, err, expected, maxNoticeCount)
		}
	}
}

// The cut never ends. The relay's neighbours get the write, and assume that the relay has it too.
func TestBypassedRelayGetsTheWriteBeforeTheProbe(t *testing.T) {
	r, c, relays := startBypassRun(t, 16)
	c.cluster.Network.Block([]*sim.Node{c.getOwner(0)}, []*sim.Node{c.getOwner(relays[0])})
	if latency := timeOneWrite(t, r); latency > maxRepairTime {
		t.Errorf("the write took %v, expected at most %v", latency, maxRepairTime)
	}
}

func TestOverlapsRepairAfterRelayAcknowledgesAndDies(t *testing.T) {
	r, c, relays := startBypassRun(t, 16)
	requireRepairAfterRelayDies(t, r, c, relays[0])
}

// One backup of the relay is down, so its tile gets no new owner.
func TestOverlapsRepairAfterRelayDiesWithoutSuccessor(t *testing.T) {
	r, c, relays := startBypassRun(t, 16)
	name := r.line.file.Tiles[relays[0]].Name
	r.killTiles(c.tilesByOwner[c.cluster.ListReplicas(name)[1]])
	// The notice of that failover has expired after this wait.
	requireSuccess(t, r.wait(5*time.Second))
	requireRepairAfterRelayDies(t, r, c, relays[0])
	if epoch := c.cluster.GetOwner(name).GetOwnerEpoch(name); epoch != 0 {
		t.Errorf("tile %s has an owner in epoch %d, expected none", name, epoch)
	}
}

// requireRepairAfterRelayDies lets only the acknowledgement of a write's broadcast leave the owner of relayTile.
func requireRepairAfterRelayDies(t *testing.T, r *run, c *simulatedCluster, relayTile int) {
	t.Helper()
	relay, droppedCount := c.getOwner(relayTile), 0
	c.cluster.Network.Intercept = func(packet *sim.Packet) bool {
		if packet.From != relay || packet.To == c.getOwner(0) || c.counts.Broadcast == 0 {
			return false
		}
		droppedCount++
		c.cluster.Schedule(0, relay.Crash)
		return true
	}
	r.isDead[relayTile] = true
	latency := timeOneWrite(t, r)
	if childCount := len(sheaf.AppendBroadcastChildren(nil, r.line.countTiles(), 0, 16)); droppedCount < childCount || latency > maxRepairTime {
		t.Errorf("the write took %v after %d drops, expected at most %v after at least %d", latency, droppedCount, maxRepairTime, childCount)
	}
}

// A sender that is cut off from its strip tries every member once, and must then fall silent.
func TestUnreachableShortcutsCauseNoLastingTraffic(t *testing.T) {
	r, _, _ := startBypassRun(t)
	r.restrictLinks(r.line.listLinks(r.line.overlaps))
	timeOneWrite(t, r)
	requireSuccess(t, r.wait(5*time.Second))
	counts, err := r.countMessagesDuring(10*time.Second, func() error { return nil })
	if err != nil || counts.Broadcast+counts.Notice+counts.Ping != 0 {
		t.Errorf("an idle line sent %+v with error %v, expected only the overlaps' probes", counts, err)
	}
}
