package daemon

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func TestCollectionOnOneCoreStartsAtTheEndOfTheHeadroom(t *testing.T) {
	// The process does not reach this goal by itself.
	const gcPercent, liveBytes = 100_000, 100 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	runtime.GC()
	tuner := &runtimeTuner{hasOneCore: true}
	initialCount, _ := readCollector()
	for _, allocatedBytes := range []uint64{1, liveBytes / 100 * gcPercent} {
		tuner.allocatedBytes = allocatedBytes
		if tuner.applyGCPercent(gcPercent, liveBytes); tuner.collector.hasStarted {
			t.Fatalf("a collection started after %d bytes, within the headroom", allocatedBytes)
		}
	}
	tuner.allocatedBytes++
	tuner.applyGCPercent(gcPercent, liveBytes)
	if actual := debug.SetGCPercent(addRunway(gcPercent)); actual != gcPercent*3/2 {
		t.Errorf("the collection runs with GOGC=%d, expected %d", actual, gcPercent*3/2)
	}
	clustertest.WaitUntil(t, "the collection ends", func() bool {
		count, _ := readCollector()
		return count > initialCount
	})
	if tuner.applyGCPercent(gcPercent, liveBytes); tuner.collector.hasStarted {
		t.Error("a second collection started without an allocation")
	}
}

func TestCollectionWaitsWhileTheNodeHasExtraTiles(t *testing.T) {
	const gcPercent, liveBytes = 100_000, 100 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	runtime.GC()
	hasExtraTiles := true
	tuner := &runtimeTuner{hasOneCore: true, hasExtraTiles: func() bool { return hasExtraTiles }}
	initialCount, _ := readCollector()
	tuner.applyGCPercent(gcPercent, liveBytes)
	tuner.allocatedBytes = liveBytes / 100 * gcPercent * 19 / 10
	if tuner.applyGCPercent(gcPercent, liveBytes); tuner.collector.hasStarted {
		t.Fatal("a collection started within twice the headroom")
	}
	// The ordinary goal is below the heap now, and would make the event loop finish the marking at once.
	hasExtraTiles = false
	if tuner.applyGCPercent(gcPercent, liveBytes); !tuner.collector.hasStarted || tuner.runtimeGCPercent != 3*gcPercent {
		t.Errorf("hasStarted is %t with GOGC=%d, expected a collection with %d", tuner.collector.hasStarted, tuner.runtimeGCPercent, 3*gcPercent)
	}
	clustertest.WaitUntil(t, "the collection ends, and the goal falls", func() bool {
		tuner.applyGCPercent(gcPercent, liveBytes)
		count, _ := readCollector()
		return count > initialCount && tuner.runtimeGCPercent == gcPercent*3/2
	})
}
