//go:build knownbugs

package knownbugs

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// simulateSurveyOnSlowCores expects a survey of an idle cluster to find every overlap agreed. The trigger is that the cores need more
// than its timeout for one window of reads.
func simulateSurveyOnSlowCores(t *testing.T, hasTrigger bool) string {
	const tileCount, overlapCount = 60, 6000
	var entries []string
	for index := range tileCount {
		entries = append(entries, fmt.Sprintf("t%d@%c", index, 'a'+index%3))
	}
	file := makeFile(1, "abc", entries...)
	for index := range overlapCount {
		name, tiles := fmt.Sprint("parallel", index), []string{fmt.Sprint("t", index%tileCount), fmt.Sprint("t", (index+1)%tileCount)}
		file.Overlaps = append(file.Overlaps, topology.OverlapSpec{Name: name, Tiles: tiles, Strips: []topology.StripSpec{{Name: name}}})
	}
	c := startClusterFrom(t, sim.NewOptions(1), file)
	c.RunFor(settleTime)
	var overlaps []node.OverlapState
	for _, n := range c.Nodes {
		if n.PacketCost = 50 * time.Microsecond; hasTrigger {
			n.PacketCost = 500 * time.Microsecond
		}
		request := &node.SurveyRequest{Timeout: 200 * time.Millisecond, ReadsOverlaps: true, Done: func(s node.Survey) { overlaps = append(overlaps, s.Overlaps...) }}
		n.Submit(func(machine *node.Node) { machine.Survey(request) })
	}
	c.waitUntil("the end of the surveys", func() bool { return len(overlaps) == 2*overlapCount })
	for _, state := range overlaps {
		if state.Status != node.StatusAgreed {
			return fmt.Sprintf("overlap %q is unsettled", state.Overlap.Name)
		}
	}
	return ""
}
