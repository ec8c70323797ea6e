package restorer

import (
	"bytes"
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/cut"
	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func must[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}

// measureLiveBytes collects twice, since a pool keeps its content for one collection.
func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// emptyCluster accepts every call, and measures the heap when the first part arrives.
type emptyCluster struct {
	Cluster
	state     *clusterstate.State
	phase     clusterstate.RestorePhase
	liveBytes int64
}

func (c *emptyCluster) GetState(context.Context) (*clusterstate.State, error) { return c.state, nil }

func (c *emptyCluster) Now() time.Time { return time.Unix(1, 0) }

func (c *emptyCluster) RunStep(_ context.Context, step controller.RestoreStep, _ *topology.Lineage) (uint64, error) {
	c.phase = step.Next.Phase
	return 1, nil
}

func (c *emptyCluster) CallTile(_ context.Context, request *restore.TileRequest) (restore.Status, error) {
	if request.Part != nil && c.liveBytes == 0 {
		c.liveBytes = measureLiveBytes()
	}
	return restore.Status{IsClosed: c.phase != clusterstate.RestoreComplete}, nil
}

// measureCommands returns the memory of a save at its last tile, and that of a restore while it loads.
func measureCommands(overlapCount int) (saveBytes, restoreBytes int64) {
	const tileCount = 1001 // The last batch of definitions has one tile.
	file := must(generate.Generate(generate.Options{TileCount: tileCount, OverlapCount: overlapCount, Seed: 1}))
	options := clusterstate.CreationOptions{Origin: 1}
	delta := must(clusterstate.Create(must(topology.Compile(file)), options)).AppendDelta(nil, 0)
	cluster := &emptyCluster{state: must((*clusterstate.State)(nil).ApplyDelta(delta))}
	cluster.state.Origin = 2
	baseBytes := measureLiveBytes()

	state, outline, err := clusterstate.DecodeOutline(delta)
	merger, visitedCount := must(cut.NewMerger(state, must(outline, err), spill.NewStore(new(spill.MemoryFile)))), 0
	err = merger.VisitTiles(func(tile *topology.LocalTile) error {
		visitedCount++
		if visitedCount == tileCount {
			saveBytes = measureLiveBytes() - baseBytes
		}
		return merger.AddLog(tile, cut.Log{})
	})
	saved := must(new(bytes.Buffer), err)
	must(saved, merger.Write(saved, time.Unix(1, 0), nil))

	reader := must(snapshot.NewReader(bytes.NewReader(saved.Bytes()), int64(saved.Len())))
	baseBytes = measureLiveBytes()
	must(Restore(context.Background(), cluster, must(NewSource(reader, state, outline)), Options{Attempt: 1, WorkerCount: 1}))
	return saveBytes, cluster.liveBytes - baseBytes
}

func TestSaveAndRestoreKeepNoCompiledOverlaps(t *testing.T) {
	// A compiled overlap takes 1,300 bytes.
	const smallCount, addedCount, maxBytesPerOverlap = 3000, 9000, 250
	smallSave, smallRestore := measureCommands(smallCount)
	largeSave, largeRestore := measureCommands(smallCount + addedCount)
	for command, addedBytes := range map[string]int64{"save": largeSave - smallSave, "restore": largeRestore - smallRestore} {
		t.Logf("a %s keeps %d bytes for each overlap", command, addedBytes/addedCount)
		if addedBytes > addedCount*maxBytesPerOverlap {
			t.Errorf("a %s keeps %d bytes for each overlap, expected at most %d", command, addedBytes/addedCount, maxBytesPerOverlap)
		}
	}
}
