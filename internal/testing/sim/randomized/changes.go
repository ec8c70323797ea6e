package randomized

import (
	"math/rand/v2"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// consumers is the part of a run that streams its changes.
type consumers struct {
	// consumerRandom is apart from the run's source, so that the draws here change no other.
	consumerRandom *rand.Rand
	// live follows the tiles among the faults. stopped gets its cursors early, and resumes only after the recovery.
	live, stopped *promise.Consumer
	// changeRetention and changeRetentionBytes are 0 unless the run has little retention.
	changeRetention      time.Duration
	changeRetentionBytes int64
}

// hasConsumers selects three in eleven seeds.
func hasConsumers(seed uint64) bool { return seed%11 < 3 }

// drawRetention lets a third of those runs trim their cursors.
func (r *run) drawRetention(seed uint64) {
	r.consumerRandom = rand.New(rand.NewPCG(seed, 15))
	switch r.consumerRandom.IntN(6) {
	case 0:
		r.changeRetention = pick(r.consumerRandom, 300*time.Millisecond, 2*time.Second)
	case 1:
		r.changeRetentionBytes = pick[int64](r.consumerRandom, 1, 100<<10)
	}
}

func (r *run) configureRetention(config *node.Config) {
	// No run lasts an hour. The smallest segment counts as 8 KiB, and a run may rewrite its logs after every record.
	config.ChangeRetention, config.ChangeRetentionBytes = time.Hour, ampleMemoryBytes
	if r.changeRetention != 0 {
		config.ChangeRetention = r.changeRetention
	}
	if r.changeRetentionBytes != 0 {
		config.ChangeRetentionBytes = r.changeRetentionBytes
	}
}

func (r *run) startConsumers() {
	if !hasConsumers(r.cluster.Options.Seed) {
		return
	}
	random := r.consumerRandom
	r.live, r.stopped = r.checker.NewConsumer(), r.checker.NewConsumer()
	for _, consumer := range []*promise.Consumer{r.live, r.stopped} {
		consumer.IsFromNow, consumer.PageBytes = random.IntN(2) == 0, pick(random, 50, 1000, 64<<10)
		consumer.MayBeTrimmed = r.changeRetention != 0 || r.changeRetentionBytes != 0
	}
	r.live.PickServer = func(tile string) *sim.Node {
		if deposed := r.findEarliestOwner(node.LogRequest{Tile: tile}); deposed != nil && random.IntN(2) == 0 {
			return deposed
		}
		return r.cluster.GetOwner(tile)
	}
	maxInterval := pick[time.Duration](random, 20, 100, 500) * time.Millisecond
	r.cluster.Schedule(sim.Latency{Max: time.Second}.Draw(random), func() { r.pollConsumers(maxInterval, true) })
}

// permitTrimmedCursors precedes a lack of memory, which takes the retained logs first.
func (r *run) permitTrimmedCursors() {
	if r.live != nil {
		r.live.MayBeTrimmed, r.stopped.MayBeTrimmed = true, true
	}
}

func (r *run) pollConsumers(maxInterval time.Duration, isStarting bool) {
	if r.live.PickServer == nil {
		return
	}
	if r.cluster.IsCreated() {
		if r.consumerRandom.IntN(8) == 0 {
			r.live.Disconnect()
		}
		r.live.Poll()
		isStarting = isStarting && r.stopped.Poll() != ""
	}
	r.cluster.Schedule(sim.Latency{Max: maxInterval}.Draw(r.consumerRandom), func() { r.pollConsumers(maxInterval, isStarting) })
}

// stopConsumers follows the faults, since the recovery must not depend on a reader.
func (r *run) stopConsumers() {
	if r.live != nil {
		r.live.PickServer = nil
	}
}

// checkConsumers follows the recovery, and requires that both streams catch up and are complete.
func (r *run) checkConsumers() {
	for _, n := range r.listMembers() {
		if r.live == nil || r.cluster.Err() != nil || !n.Local.ClusterVersion.Supports(version.Changes) {
			return
		}
	}
	for _, consumer := range []*promise.Consumer{r.stopped, r.live} {
		consumer.Disconnect()
		r.waitUntilNone("P15: expected the stream to catch up", consumer.Poll)
		if r.cluster.Err() != nil {
			return
		}
		consumer.CheckComplete()
		r.waitUntilNone("P15: expected every expiry", func() string {
			consumer.Poll()
			return consumer.FindMissingExpiry()
		})
	}
}
