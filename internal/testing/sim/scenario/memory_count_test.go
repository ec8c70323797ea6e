package scenario

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func readLiveHeapBytes() int64 {
	runtime.GC()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// makeMeshFile puts tileCount tiles on a, each with overlapCount overlaps to later ones, and a strip for each.
func makeMeshFile(tileCount, overlapCount int) *topology.File {
	tiles := []string{"depot@a"}
	for index := range tileCount {
		tiles = append(tiles, fmt.Sprintf("t%d@a", index))
	}
	file := makeGroupFile(1, "abc", tiles...)
	for index := range tileCount * overlapCount {
		name := fmt.Sprintf("t%d-t%d", index%tileCount, (index%tileCount+index/tileCount+1)%tileCount)
		addOverlaps(file, name, name)
	}
	return file
}

// The test is not parallel, so dropping the tiles is the only change of the heap.
func TestCountedMemoryMatchesTheHeap(t *testing.T) {
	expiring := makeMeshFile(0, 0)
	for index := range expiring.Fields {
		expiring.Fields[index].TTLMs = new(int64(3_600_000))
	}
	for name, test := range map[string]struct {
		file                *topology.File
		keyCount, textBytes int
	}{
		"short values":    {makeMeshFile(0, 0), 100_000, 4},
		"expiring values": {expiring, 100_000, 4},
		"long values":     {makeMeshFile(0, 0), 5000, 2100},
	} {
		s := startWithMemory(t, test.file)
		for key := 0; key < test.keyCount; key += 1000 {
			s.commitTexts(textBatch{"depot", "depot", key, 1000, test.textBytes})
		}
		s.RunFor(stepTimeout)
		owner := s.GetNode("a")
		countedBytes, heapBytes := int64(owner.StateMachine().EstimateMemory()), readLiveHeapBytes()
		owner.StateMachine().Stop(errors.New("the test ends every ownership"))
		countedBytes -= int64(owner.StateMachine().EstimateMemory())
		heapBytes -= readLiveHeapBytes()
		runtime.KeepAlive(s)
		t.Logf("%s: %d bytes are counted, and the heap has %d", name, countedBytes, heapBytes)
		if ratio := float64(countedBytes) / float64(heapBytes); ratio < 0.75 || ratio > 1.25 {
			t.Errorf("%s: the count is %.2f times the heap, expected between 0.75 and 1.25", name, ratio)
		}
	}
}

// The heap also holds the simulator's copy of the topology, and its disks.
func TestCountedMemoryCoversTilesWithoutCells(t *testing.T) {
	for _, overlapCount := range []int{0, 10} {
		heapBytes := -readLiveHeapBytes()
		s := startWithMemory(t, makeMeshFile(300, overlapCount))
		s.RunFor(stepTimeout)
		heapBytes += readLiveHeapBytes()
		var countedBytes int64
		for _, n := range s.Nodes {
			countedBytes += n.StateMachine().CountMemory()
		}
		if ratio := float64(countedBytes) / float64(heapBytes); ratio < 0.7 || ratio > 1.25 {
			t.Errorf("with %d overlaps for each tile, %d bytes are counted and the heap has %d; expected a ratio between 0.7 and 1.25",
				overlapCount, countedBytes, heapBytes)
		}
	}
}
