package randomized

import (
	"math/rand/v2"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// drawFields gives the fields of half the seeds that begin finalized the properties of cluster version 6. Its source is apart
// from the run's, so that the other seeds stay as they are.
func (r *run) drawFields(seed uint64) []topology.FieldSpec {
	random, drawn := rand.New(rand.NewPCG(seed, 39)), slices.Clone(fields)
	if !r.drawClusterVersion(seed).Supports(version.Readings) || random.IntN(2) == 0 {
		return drawn
	}
	for index := range drawn {
		if random.IntN(2) == 0 {
			drawn[index].Supersedes = topology.SupersedesOwn
		}
	}
	return drawn
}
