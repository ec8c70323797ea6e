package bench

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

func TestCutTakesWholeMachines(t *testing.T) {
	compiled := generateTopology(t, generate.Options{TileCount: 40, Deployment: generate.Deployment{MachineCount: 10}})
	for _, isScattered := range []bool{false, true} {
		inside, outside, err := Cut{TileCount: 10, IsScattered: isScattered}.SplitNodes(compiled, 1)
		if err != nil || len(inside) != 12 || len(outside) != 28 {
			t.Errorf("the sides have %d and %d nodes with error %v, expected three machines of four, and the rest", len(inside), len(outside), err)
		}
	}
	if _, _, err := (Cut{TileCount: 39}).SplitNodes(compiled, 1); err == nil {
		t.Error("a cut of every machine was accepted, expected an error")
	}
}

func TestHealIsComparedWithTheTimeBeforeTheCut(t *testing.T) {
	workload := NewWorkload(10)
	workload.CutAt, workload.HealAt, workload.Duration = 2*time.Second, 3*time.Second, 5*time.Second
	result := newResult(workload)
	for index, count := range []uint64{90, 110, 5000, 120, 300} {
		result.Timeline[index].Usage.Traffic = map[string]Traffic{"gossip": {PacketCount: count, ByteCount: 1000}}
		result.Timeline[index].Acknowledgement.Record(time.Duration(count) * time.Millisecond)
	}
	var timer healTimer
	for _, event := range []struct {
		sinceHeal time.Duration
		isAgreed  bool
	}{{-2 * time.Second, true}, {-time.Second, false}, {time.Second, false}, {2 * time.Second, true}, {3 * time.Second, true}} {
		timer.observeEvent(event.sinceHeal, event.isAgreed)
	}
	if !timer.wasUnsettled {
		t.Error("wasUnsettled is false, expected true")
	}
	result.Latencies[HealToAgreed].Record(timer.latency)
	heal := result.Summarize().Heal
	checkClose(t, "the time to agreement", float64(heal.AgreedMilliseconds), 2000, 0.01)
	checkClose(t, "the peak packet ratio", float64(heal.PeakPacketsRatio), 3, 1e-9)
	checkClose(t, "the peak byte ratio", float64(heal.PeakBytesRatio), 1, 1e-9)
	checkClose(t, "the acknowledgement ratio", float64(heal.AcknowledgementP99Ratio), 300.0/110, 0.02)
}
