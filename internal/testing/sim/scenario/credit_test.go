package scenario

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func TestHighestResidualConvergesFirstBetweenTwoNodes(t *testing.T) {
	const overlapCount, keyCount, worstIndex = 6, 600, 3
	tiles := []string{"hub@a"}
	for index := range overlapCount {
		tiles = append(tiles, fmt.Sprint("leaf", index, "@d"))
	}
	file := makeGroupFile(1, "abc def", tiles...)
	for index := range overlapCount {
		addOverlaps(file, fmt.Sprint("strip", index), fmt.Sprint("hub-leaf", index))
	}
	s := uncheckedScenario{newScenario(t, file, 1, func(config *node.Config) {
		config.GossipBytesPerSecond, config.DefaultBudgets.GossipBytes = 30_000, false
	})}
	s.Hooks, s.Options.Trace = sim.Hooks{}, nil
	s.StartAll()
	s.RunFor(settleTime)
	writeKeys := func(index int, value int64) {
		for key := range keyCount {
			s.writeValue(fmt.Sprintf("hub/strip%d/peak/%x", index, uint64(key)*0x9e3779b97f4a7c15), cell.NewInteger(value))
		}
	}
	for index := range overlapCount {
		writeKeys(index, 0)
	}
	s.RunFor(20 * time.Second)
	s.isolate(s.listNodes("def")...)
	for index := range overlapCount {
		writeKeys(index, map[bool]int64{false: 1, true: 1_000_000}[index == worstIndex])
	}
	s.Network.Heal()
	hasConverged := func(index int) bool {
		receiver := s.GetNode("d")
		cells := receiver.StateMachine().InspectTiles().InspectStrip(resolveKey(receiver, fmt.Sprintf("leaf%d/strip%[1]d/peak/k", index)).Strip)
		return !slices.ContainsFunc(cells, func(c node.Cell) bool { return formatShownValue(c) == "0" })
	}
	start, durations := s.Now(), make([]time.Duration, overlapCount)
	s.require(s.PollUntil(time.Minute, 100*time.Millisecond, func() bool {
		for index := range durations {
			if durations[index] == 0 && hasConverged(index) {
				durations[index] = s.Now() - start
			}
		}
		return !slices.Contains(durations, 0)
	}), "convergence")
	s.require(durations[worstIndex] < slices.Max(durations)/2, fmt.Sprintf("overlap %d to take half as long as the last, but they took %v", worstIndex, durations))
}
