package node

import (
	"fmt"
	"runtime"
	"slices"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// startInLargeCluster returns a node with 80 tiles and 240 replicas, in a cluster of tileCount.
func startInLargeCluster(tb testing.TB, tileCount int) *Node {
	const nodeTileCount = 80
	file := &topology.File{FormatVersion: topology.FormatVersion, ClusterID: "large", Generation: 1}
	for index := range tileCount / nodeTileCount {
		file.Nodes = append(file.Nodes, topology.NodeSpec{
			Name: fmt.Sprint("n", index), Machine: fmt.Sprint("m", index),
			PeerAddress: fmt.Sprint("127.0.0.1:", 10000+index), ClientAddress: fmt.Sprint("127.0.0.1:", 20000+index),
		})
	}
	for index := range tileCount {
		file.Tiles = append(file.Tiles, topology.TileSpec{Name: fmt.Sprint("t", index), Node: fmt.Sprint("n", index/nodeTileCount)})
	}
	check := func(err error) {
		if err != nil {
			tb.Fatal(err)
		}
	}
	compiled, err := topology.Compile(file)
	check(err)
	state, err := clusterstate.Create(compiled, clusterstate.CreationOptions{Origin: 1})
	check(err)
	local, err := compiled.Localize("n1")
	check(err)
	n := New(NewConfig(local))
	check(n.Replay((&stored.Entry{Type: stored.EntryClusterState, Data: state.AppendDelta(nil, 0)}).AppendFrame(nil)))
	check(n.Start())
	return n
}

// installMove takes a delta that moves a tile of other nodes, as far as the event loop is concerned.
func installMove(tb testing.TB, n *Node) {
	state := n.ClusterState()
	moved := state.BeginRevision()
	slices.Reverse(moved.Edit(topology.NewTileID("t480")).Replicas)
	next, err := state.ApplyDelta(moved.AppendDelta(nil, state.Revision))
	n.syncer.Offer(next)
	if output := n.Flush(); err != nil || output.DiskWrite == nil || n.Topology().Revision != moved.Revision {
		tb.Fatalf("the revision is %d with the error %v, expected %d to be stored", n.Topology().Revision, err, moved.Revision)
	}
	n.CompleteDiskWrite()
}

func TestRevisionAllocatesNoMoreInALargerCluster(t *testing.T) {
	var allocatedBytes [2]uint64
	for index, tileCount := range []int{800, 8000} {
		n := startInLargeCluster(t, tileCount)
		installMove(t, n)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		installMove(t, n)
		runtime.ReadMemStats(&after)
		allocatedBytes[index] = after.TotalAlloc - before.TotalAlloc
	}
	if small, large := allocatedBytes[0], allocatedBytes[1]; large > small+small/4 {
		t.Errorf("a revision allocates %d bytes at 8,000 tiles, expected at most a quarter more than the %d at 800", large, small)
	}
}

func BenchmarkRevision(b *testing.B) {
	for _, tileCount := range []int{2000, 20_000} {
		b.Run(fmt.Sprint("tiles=", tileCount), func(b *testing.B) {
			n := startInLargeCluster(b, tileCount)
			b.ReportAllocs()
			for b.Loop() {
				installMove(b, n)
			}
		})
	}
}
