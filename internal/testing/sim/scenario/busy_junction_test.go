package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// junctionLoad describes a junction whose tiles each move one train between two blocks, while every overlap is read on both sides.
type junctionLoad struct {
	tileCount int
	// With a blockCount of 2 a move is two requests in order. Otherwise it is one request that writes all blocks.
	blockCount      int
	writerCount     int
	moveInterval    time.Duration
	lossProbability float64
}

type junctionResult struct {
	moveCount, readCount, agreedCount int
	// lostTrainCount counts the agreed reads in which a train occupies no block, and doubledTrainCount those in which it occupies both.
	lostTrainCount, doubledTrainCount int
	readLatencies                     []time.Duration
}

// makeJunctionFile returns a chain of tiles a, b, ... on one strip, each with its own machine and the next two as backups.
func makeJunctionFile(tileCount int) *topology.File {
	getName := func(index int) string { return string(rune('a' + index%tileCount)) }
	var nodes []topology.NodeSpec
	var overlaps []string
	for index := range tileCount {
		nodes = append(nodes, makeNode(getName(index), getName(index), getName(index+1), getName(index+2)))
		overlaps = append(overlaps, getName(index)+"-"+getName(index+1))
	}
	return addOverlaps(makeFile(nodes), "junction", overlaps[:tileCount-1]...)
}

// submitBlocks writes blocks of the train of tile in one request, and repeats it until it is acknowledged.
func (s uncheckedScenario) submitBlocks(tile string, blocks []int, occupiedBlock int, done func()) {
	owner := s.GetOwner(tile)
	request := &node.WriteRequest{Tile: owner.Local.TilesByName[tile]}
	for _, block := range blocks {
		write := node.Write{Key: resolveKey(owner, fmt.Sprintf("%s/junction/peak/%s-%d", tile, tile, block)), Value: cell.NewInteger(0)}
		if block == occupiedBlock {
			write.Value = cell.NewInteger(1)
		}
		request.Writes = append(request.Writes, write)
	}
	request.Done = func(_ node.WriteResults, err error) {
		if err != nil {
			s.Schedule(time.Millisecond, func() { s.submitBlocks(tile, blocks, occupiedBlock, done) })
			return
		}
		s.Schedule(0, done)
	}
	owner.Submit(func(machine *node.Node) { machine.Write(request) })
}

func (s uncheckedScenario) moveTrain(load junctionLoad, tile string, from, to int, result *junctionResult) {
	moveBack := func() {
		result.moveCount++
		s.Schedule(load.moveInterval, func() { s.moveTrain(load, tile, to, from, result) })
	}
	if load.blockCount == 2 {
		s.submitBlocks(tile, []int{to}, to, func() { s.submitBlocks(tile, []int{from}, to, moveBack) })
		return
	}
	blocks := make([]int, load.blockCount)
	for index := range blocks {
		blocks[index] = index
	}
	s.submitBlocks(tile, blocks, to, moveBack)
}

func (s uncheckedScenario) readRepeatedly(tile, overlap string, result *junctionResult) {
	const defaultTimeout, readInterval = 100 * time.Millisecond, 5 * time.Millisecond
	owner, beganAt := s.GetOwner(tile), s.Now()
	request := &node.ReadOverlapRequest{Overlap: owner.Local.TilesByName[tile].OverlapsByName[overlap], Timeout: defaultTimeout}
	request.Done = func(answer node.OverlapResult, err error) {
		s.Schedule(readInterval, func() { s.readRepeatedly(tile, overlap, result) })
		result.readCount++
		result.readLatencies = append(result.readLatencies, s.Now()-beganAt)
		if err == nil && answer.Status == node.StatusAgreed {
			result.countAgreedRead(answer.Cells)
		}
	}
	owner.Submit(func(machine *node.Node) { machine.ReadOverlap(request) })
}

func (r *junctionResult) countAgreedRead(cells []node.Cell) {
	r.agreedCount++
	occupiedCounts := map[string]int{}
	for _, c := range cells {
		train, _, _ := strings.Cut(c.Name, "-")
		for entry := range c.Register.Entries() {
			occupiedCounts[train] += int(entry.Value.Integer())
		}
	}
	for _, count := range occupiedCounts {
		if count == 0 {
			r.lostTrainCount++
		} else if count > 1 {
			r.doubledTrainCount++
		}
	}
}

func runJunction(t *testing.T, load junctionLoad, duration time.Duration) *junctionResult {
	file, result := makeJunctionFile(load.tileCount), new(junctionResult)
	s := startUnchecked(t, file, 1)
	s.Network.Intercept, s.Network.Latency = nil, sim.Latency{Min: 200 * time.Microsecond, Max: time.Millisecond}
	for _, tile := range file.Tiles[:load.writerCount] {
		s.submitBlocks(tile.Name, []int{0}, 0, func() {})
	}
	s.RunFor(time.Second)
	s.Network.LossProbability = load.lossProbability
	for _, tile := range file.Tiles[:load.writerCount] {
		s.moveTrain(load, tile.Name, 0, load.blockCount-1, result)
	}
	for _, overlap := range file.Overlaps {
		for _, tile := range overlap.Tiles {
			s.readRepeatedly(tile, overlap.Name, result)
		}
	}
	s.RunFor(duration)
	slices.Sort(result.readLatencies)
	t.Logf("%d moves; %d of %d reads agreed, p50 %v, p99 %v; %d trains on no block", result.moveCount, result.agreedCount, result.readCount,
		result.readLatencies[result.readCount/2], result.readLatencies[result.readCount*99/100], result.lostTrainCount)
	return result
}

func TestBusyJunctionIsAgreedAndShowsEveryTrain(t *testing.T) {
	for name, load := range map[string]junctionLoad{
		"three tiles":          {3, 2, 1, 0, 0.02},
		"three writers":        {3, 2, 3, 0, 0.02},
		"eight writers":        {8, 2, 8, 2 * time.Millisecond, 0.02},
		"no loss":              {8, 2, 8, 2 * time.Millisecond, 0},
		"requests of 3,000":    {3, 3000, 1, 50 * time.Millisecond, 0.02},
		"requests and no loss": {3, 3000, 1, 50 * time.Millisecond, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := runJunction(t, load, 3*time.Second)
			if result.lostTrainCount > 0 || load.blockCount > 2 && result.doubledTrainCount > 0 {
				t.Errorf("agreed reads show %d trains on no block and %d on two, expected whole requests in order",
					result.lostTrainCount, result.doubledTrainCount)
			}
			if result.agreedCount < result.readCount*99/100 || result.moveCount < 10 {
				t.Errorf("%d of %d reads are agreed during %d moves, expected 99%% and at least 10", result.agreedCount, result.readCount, result.moveCount)
			}
		})
	}
}
