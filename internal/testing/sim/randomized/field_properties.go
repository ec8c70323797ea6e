package randomized

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// maxTTL exceeds most runs, so some values expire only after several changes of owner.
const maxTTL = 4 * time.Second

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
		if random.IntN(2) == 0 {
			drawn[index].TTLMs = new(pick[int64](random, 1, 300, 1000, maxTTL.Milliseconds()))
		}
	}
	if field := &drawn[len(drawn)-1]; random.IntN(2) == 0 {
		field.Supersedes, field.Exclusive = "", new(true)
	}
	return drawn
}

// hasFieldProperties reports that drawFields has changed a field, and so that the cluster is finalized.
func (r *run) hasFieldProperties() bool {
	return slices.ContainsFunc(r.layout.fields, func(field topology.FieldSpec) bool { return field.CheckSupported(version.Lowest) != nil })
}

// drawObservationTimes gives a third of the writes a time, of which some have waited in a queue.
func (r *run) drawObservationTimes(request *promise.Request) {
	if !r.hasFieldProperties() {
		return
	}
	for _, write := range request.Writes {
		if r.random.IntN(3) == 0 {
			write.ObservedAtMs = uint64((r.cluster.Now() + pick(r.random, 0, time.Second, time.Second)).Milliseconds()) + 1
		}
	}
}

// awaitEarlierExpiries also ends the effect of a fault beyond P8: a value that has outlasted that must not be agreed beyond its
// TTL, and cannot expire before its tile has run for that long.
func (r *run) awaitEarlierExpiries() {
	r.waitUntilNone("expiry: expected every value to expire", r.checker.FindUnexpired)
}

// checkExpiry requires of a recovered cluster that every value expires, and with the default limits that a new one does so in time.
func (r *run) checkExpiry() {
	index := slices.IndexFunc(r.layout.fields, func(field topology.FieldSpec) bool { return field.TTLMs != nil })
	if index < 0 || r.cluster.Err() != nil {
		return
	}
	r.awaitEarlierExpiries()
	if !r.hasDefaultLimits || r.cluster.Err() != nil {
		return
	}
	tile, field := r.pickTile(), r.cluster.Topology.FieldsByName[r.layout.fields[index].Name]
	key := promise.Key{Strip: pick(r.random, tile.Strips...).Name, Field: field.Name, Name: "timed"}
	attempt := r.checker.SubmitWrite(&promise.Request{Tile: tile.Name, Writes: []*promise.Write{{Key: key}}}, nil)
	r.cluster.RunUntil(progressTimeout, func() bool { return attempt.Outcome != promise.OutcomePending })
	if attempt.Outcome == promise.OutcomeAcknowledged {
		r.cluster.RunFor(field.TTL)
		r.waitFor(promise.MaxExpiryDelay, "expiry: expected a value to expire in time", func() string {
			return r.checker.FindFreshValue(r.checker.QualifyKey(key))
		})
	}
	r.awaitEarlierExpiries()
}
