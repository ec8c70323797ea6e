package storm

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/gossip"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/citysim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// star is a hub with leaves, each of which shares one strip of its own name with the hub. Further
// nodes hold all backups, so the traffic between hub and leaves belongs to the overlaps alone.
type star struct {
	*sim.Cluster
	t      *testing.T
	hub    *citysim.Gateway
	leaves []*citysim.Gateway
}

func startStar(t *testing.T, leafCount int, configure func(*node.Config)) *star {
	t.Helper()
	file := generate.NewFile("star")
	addNode := func(name string, backups ...string) {
		port := 7000 + 2*len(file.Nodes)
		file.Nodes = append(file.Nodes, topology.NodeSpec{
			Name: name, Machine: name, Backups: backups, PeerAddress: fmt.Sprint("127.0.0.1:", port), ClientAddress: fmt.Sprint("127.0.0.1:", port+1),
		})
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: name, Node: name})
	}
	addNode("hub", "backup0", "backup1")
	for index := range leafCount {
		name := fmt.Sprint("leaf", index)
		addNode(name, "backup0", "backup1")
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: name, Tiles: []string{"hub", name}, Strips: []topology.StripSpec{{Name: name}}})
	}
	addNode("backup0", "backup1", "backup2")
	addNode("backup1", "backup2", "backup0")
	addNode("backup2", "backup0", "backup1")
	settings := sim.NewOptions(1)
	settings.Configure = configure
	cluster, err := citysim.StartCluster(file, settings)
	if err != nil {
		t.Fatal(err)
	}
	s := &star{Cluster: cluster, t: t, hub: citysim.NewGateway(cluster, "hub")}
	for _, overlap := range file.Overlaps {
		s.leaves = append(s.leaves, citysim.NewGateway(cluster, overlap.Name))
	}
	return s
}

// writeKeys writes the first keyCount keys of one field of leaf's strip.
func (s *star) writeKeys(writer, leaf *citysim.Gateway, fieldName string, keyCount int, drawValue func() cell.Value) {
	writes := make([]bench.Write, keyCount)
	for index := range writes {
		writes[index] = bench.Write{Strip: leaf.Tile.Name, Field: writer.Node.Local.FieldsByName[fieldName], Key: fmt.Sprint("key-", index), Value: drawValue()}
	}
	writer.LoadKeys(writes)
}

func (s *star) drawPosition() cell.Value { return cell.NewInteger(s.Random.Int64N(100_000_000)) }

func (s *star) isolateHub() {
	for _, leaf := range s.leaves {
		s.Network.Block([]*sim.Node{s.hub.Node, leaf.Node}, []*sim.Node{s.hub.Node, leaf.Node})
	}
}

func (s *star) waitUntilConverged(timeout time.Duration) {
	s.t.Helper()
	if !s.PollUntil(timeout, 500*time.Millisecond, func() bool { return citysim.ComputeTrueEnergy(s.Cluster) == 0 }) {
		s.t.Fatalf("the energy is %g after %v, expected 0; simulator error: %v", citysim.ComputeTrueEnergy(s.Cluster), timeout, s.Err())
	}
}

// countOverlapBytes returns what the hub has exchanged with its leaves.
func (s *star) countOverlapBytes() (byteCount uint64) {
	for _, class := range []wire.Class{wire.ClassAgreement, wire.ClassGossip} {
		byteCount += s.hub.Node.Sent[class].Bytes + s.hub.Node.Received[class].Bytes
	}
	return byteCount
}

func TestNothingStarvesBesideAnAbsurdValue(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, outlierLeafCount, noteCount = 20_000, 4, 10
	s := startStar(t, 20, func(config *node.Config) { config.GossipBytesPerSecond = bytesPerSecond })
	var writeOutliers func()
	writeOutliers = func() {
		for _, leaf := range s.leaves[:outlierLeafCount] {
			s.writeKeys(s.hub, leaf, generate.FieldOccupancy, 40, func() cell.Value { return cell.NewNumber(s.Random.Float64() * math.MaxFloat64) })
		}
		s.Schedule(10*time.Millisecond, writeOutliers)
	}
	writeOutliers()
	s.RunFor(time.Second)
	for _, leaf := range s.leaves {
		s.writeKeys(s.hub, leaf, generate.FieldNote, noteCount, func() cell.Value { return cell.NewText("clear") })
	}

	// The floor has one datagram in 8. The notes need one for each of the 16 quiet overlaps, and three
	// for each of the 4 others. Those 28 x 8 datagrams take 14 s of the budget.
	const duration = 14 * time.Second
	before := s.countOverlapBytes()
	s.RunFor(duration)
	if actual := float64(s.countOverlapBytes()-before) / duration.Seconds(); actual < bytesPerSecond || s.Err() != nil {
		t.Fatalf("the overlaps carried %.0f bytes per second, expected the budget to bind; simulator error: %v", actual, s.Err())
	}
	for _, leaf := range s.leaves {
		actual := 0
		for _, c := range leaf.Node.StateMachine().InspectTiles().InspectStrip(leaf.Tile.Strips[0]) {
			if c.Field.Name == generate.FieldNote {
				actual++
			}
		}
		if actual != noteCount {
			t.Errorf("%s has %d notes, expected %d", leaf.Tile.Name, actual, noteCount)
		}
	}
}

func TestCreditLimitsWhatBackloggedNeighboursSend(t *testing.T) {
	t.Parallel()
	const bytesPerSecond, interval = 1_000_000, 250 * time.Millisecond
	measurePeakInflow := func(policy gossip.Policy) (peak float64) {
		s := startStar(t, 40, func(config *node.Config) { config.GossipPolicy, config.GossipBytesPerSecond = policy, bytesPerSecond })
		s.isolateHub()
		for _, leaf := range s.leaves {
			s.writeKeys(leaf, leaf, generate.FieldPosition, 4000, s.drawPosition)
		}
		s.RunFor(2 * time.Second)
		s.Network.Heal()
		for range 3 * time.Second / interval {
			before := s.hub.Node.Received[wire.ClassGossip].Bytes
			s.RunFor(interval)
			peak = max(peak, float64(s.hub.Node.Received[wire.ClassGossip].Bytes-before)/interval.Seconds())
		}
		s.waitUntilConverged(10 * time.Second)
		t.Logf("policy %s: the hub received up to %.2f times its budget", policy, peak/bytesPerSecond)
		return peak / bytesPerSecond
	}
	if withCredit, withoutCredit := measurePeakInflow(gossip.PolicyResidual), measurePeakInflow(gossip.PolicyUnbudgeted); withCredit > 1.5 || withoutCredit < 4 {
		t.Error("expected at most 1.5 times with credit, and at least 4 times without")
	}
}

func TestRepairOfTenKeysCostsUnderTwoPercent(t *testing.T) {
	t.Parallel()
	s := startStar(t, 1, nil)
	leaf := s.leaves[0]
	s.writeKeys(s.hub, leaf, generate.FieldPosition, 100_000, s.drawPosition)
	s.RunFor(100 * time.Millisecond)
	s.waitUntilConverged(10 * time.Second)
	overlapBytes := s.countOverlapBytes()

	for _, restartedNodes := range [][]*sim.Node{nil, {s.hub.Node, leaf.Node}} {
		s.isolateHub()
		s.writeKeys(s.hub, leaf, generate.FieldPosition, 10, s.drawPosition)
		s.RunFor(time.Second)
		// A restart loses the backlog, so the differing keys must be found by their digests.
		for _, n := range restartedNodes {
			n.Crash()
			n.Start()
		}
		if !s.WaitUntilReady(10*time.Second) || citysim.ComputeTrueEnergy(s.Cluster) < 10 {
			t.Fatalf("expected ready nodes that differ in 10 keys; simulator error: %v", s.Err())
		}
		before := s.countOverlapBytes()
		s.Network.Heal()
		s.waitUntilConverged(10 * time.Second)
		repairBytes := s.countOverlapBytes() - before
		t.Logf("%d restarts: the repair took %d bytes, %.3f%% of the %d that sent the overlap",
			len(restartedNodes), repairBytes, 100*float64(repairBytes)/float64(overlapBytes), overlapBytes)
		if repairBytes*50 >= overlapBytes {
			t.Error("expected under 2%")
		}
	}
}
