package operations

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// K476. The cores need several timeouts for the reads of all overlaps.
func TestSurveyDoesNotTimeOutInItsOwnQueue(t *testing.T) {
	const tileCount, parallelCount, timeout = 150, 140, 200 * time.Millisecond
	file := makeBlockFile(1, 3, tileCount)
	for index := range tileCount * parallelCount {
		name, tiles := fmt.Sprint("parallel", index), []string{getTileName(index % tileCount), getTileName((index + tileCount/3) % tileCount)}
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: name, Tiles: tiles, Strips: []topology.StripSpec{{Name: name}}})
	}
	c := &largeCluster{ring{Cluster: sim.NewCluster(compile(t, file), sim.NewOptions(*seed)), t: t}}
	c.StartAll()
	c.measureStep("the creation", 5*time.Second, c.isRedundant)
	c.RunFor(3 * time.Second)
	var overlaps []node.OverlapState
	var stepCount int
	var maxStepInterval time.Duration
	for _, n := range c.Nodes {
		n.PacketCost = 70 * time.Microsecond
		request := &node.SurveyRequest{Timeout: timeout, ReadsOverlaps: true, Done: func(s node.Survey) { overlaps = append(overlaps, s.Overlaps...) }}
		// The server's deadline restarts at each step.
		steppedAt := c.Now()
		request.OnStep = func() {
			maxStepInterval, steppedAt = max(maxStepInterval, c.Now()-steppedAt), c.Now()
			stepCount++
		}
		n.Submit(func(machine *node.Node) { machine.Survey(request) })
	}
	c.measureStep("the surveys", 10*time.Second, func() bool { return len(overlaps) == 2*len(file.Overlaps) })
	c.require(stepCount >= 3*len(c.Nodes) && maxStepInterval < time.Second,
		"three steps of each node, less than 1s apart, but all have %d, up to %v apart", stepCount, maxStepInterval)
	overlaps = slices.DeleteFunc(overlaps, func(state node.OverlapState) bool { return state.Status == node.StatusAgreed })
	c.require(len(overlaps) == 0, "every overlap to be agreed; %d sides are not", len(overlaps))
}
