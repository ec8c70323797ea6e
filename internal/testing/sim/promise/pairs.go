package promise

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/pairing"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// FindMissingPair requires that both tiles of overlap hold exactly one pair within window: that of readings, which are in the
// order of overlap.Tiles and of an integer field. It returns "" or what differs.
func (c *Checker) FindMissingPair(overlap topology.OverlapSpec, strip topology.StripSpec, field *topology.Field, readings [2]*Write, window time.Duration) string {
	var values [2]int64
	for side, reading := range readings {
		values[side] = reading.value.Integer()
		if maps := strip.Maps[field.Name]; maps != nil {
			if maps[side].IsReversed() {
				values[side] = -values[side]
			}
			values[side] += maps[side].Offset
		}
	}
	for _, name := range overlap.Tiles {
		owner, tile := c.getTile(nil, name)
		if tile == nil || !owner.IsRunning() {
			return fmt.Sprintf("tile %s has no owner", name)
		}
		results, _ := owner.StateMachine().SummarizePairs([]*topology.LocalTile{tile}, window)
		if len(results) == 0 {
			return fmt.Sprintf("tile %s has no summary", name)
		}
		summaries := slices.DeleteFunc(results[0].Summaries, func(summary pairing.Summary) bool {
			return summary.Overlap.Name != overlap.Name || summary.Strip.Name != strip.Name || summary.Field.Name != field.Name
		})
		if len(summaries) != 1 {
			return fmt.Sprintf("tile %s has %d summaries of overlap %s", name, len(summaries), overlap.Name)
		}
		deviation := int64(summaries[0].Mean) - (values[1] - values[0])
		if field.Modulus != 0 {
			deviation %= field.Modulus
		}
		if summaries[0].Count != 1 || deviation != 0 {
			return fmt.Sprintf("tile %s has %+v on overlap %s for the values %d", name, summaries[0].Statistics, overlap.Name, values)
		}
	}
	c.PairCount++
	return ""
}
