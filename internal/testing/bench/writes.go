package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/platform/affinity"
)

const (
	// maxRatePerPacer is about a fifth of what one goroutine can send, so that bursts cause no send delay.
	maxRatePerPacer = 20_000
	// coresPerSender leaves cores for the responses and events that each closed-loop sender causes.
	coresPerSender = 6
	// The open loop uses processorsPerPacer processors for each pacer, and at least minProcessorCount. More
	// only wake each other, and their idle collector workers take the cores of local nodes (journal/decisions/packed-tail.md).
	processorsPerPacer = 2
	minProcessorCount  = 6
)

// plannedWrite is a write that has been drawn and not yet sent.
type plannedWrite struct {
	route       *route
	key         uint32
	value       *sheafv1.Value
	scheduledAt time.Duration
}

// writeSource draws writes and groups them into requests, one open batch for each tile.
type writeSource struct {
	*plan
	// group holds the routes that drawWrites uses.
	group  routeGroup
	random *rand.Rand
	// batches is by tile index. openTiles lists those that may be non-empty, for the open loop.
	batches   [][]plannedWrite
	openTiles []int32
	// complete holds the batches that are ready to send.
	complete [][]plannedWrite
}

func newWriteSource(p *plan, index int) *writeSource {
	return &writeSource{
		plan: p, group: routeGroup{p.routes, p.routeSampler}, random: p.newRandom(streamWrites, index),
		batches: make([][]plannedWrite, len(p.model.tiles)),
	}
}

// drawWrites adds one write, and sometimes a racing write to the same key at another tile.
func (s *writeSource) drawWrites(scheduledAt time.Duration) {
	r := s.group.routes[s.group.sampler.drawIndex(s.random)]
	if !s.isIdle(r.border, scheduledAt) {
		s.drawRouteWrites(r, scheduledAt)
	}
}

func (s *writeSource) drawRouteWrites(r *route, scheduledAt time.Duration) {
	key := r.firstKey + uint32(s.keyRanks.drawIndex(s.random))
	s.addWrite(r, key, scheduledAt)
	if r.racingRoute != nil && s.random.Float64() < s.raceProbability {
		s.addWrite(r.racingRoute, key, scheduledAt)
	}
}

func (s *writeSource) addWrite(r *route, key uint32, scheduledAt time.Duration) {
	tileIndex := r.member.tile.index
	batch := &s.batches[tileIndex]
	if len(*batch) == 0 && !s.Saturate {
		s.openTiles = append(s.openTiles, tileIndex)
	}
	*batch = append(*batch, plannedWrite{r, key, drawValue(s.random, s.getField(key)), scheduledAt})
	if len(*batch) == s.BatchSize {
		s.complete, *batch = append(s.complete, *batch), nil
	}
}

// takeDueBatches returns every write drawn so far. The result is valid until the next draw.
func (s *writeSource) takeDueBatches() [][]plannedWrite {
	batches := s.complete
	for _, tileIndex := range s.openTiles {
		if batch := s.batches[tileIndex]; len(batch) > 0 {
			batches, s.batches[tileIndex] = append(batches, batch), nil
		}
	}
	s.complete, s.openTiles = batches[:0], s.openTiles[:0]
	return batches
}

// takeFullBatch draws until some tile has a full batch.
func (s *writeSource) takeFullBatch() []plannedWrite {
	for len(s.complete) == 0 {
		s.drawWrites(0)
	}
	batch := s.complete[len(s.complete)-1]
	s.complete = s.complete[:len(s.complete)-1]
	return batch
}

// writeSender sends requests and records them. One goroutine uses it.
type writeSender struct {
	*run
	records *chunkList[writeRecord]
	// messages is reused, since the client encodes a request before WriteAsync returns.
	messages []*sheafv1.Write
	// onComplete is called after each request has its outcome.
	onComplete func()
	// probeNumber is copied to each writeRecord.
	probeNumber int32
}

func (r *run) newWriteSender(onComplete func()) *writeSender {
	s := &writeSender{run: r, records: &chunkList[writeRecord]{}, onComplete: onComplete}
	for range r.BatchSize {
		s.messages = append(s.messages, &sheafv1.Write{})
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.writes = append(r.history.writes, s.records)
	return s
}

func (s *writeSender) sendBatch(ctx context.Context, batch []plannedWrite) {
	records := make([]*writeRecord, len(batch))
	for index, planned := range batch {
		field, message := s.getField(planned.key), s.messages[index]
		message.Strip, message.Field, message.Key, message.Value = planned.route.strip.name, field.Name, s.getKeyName(planned.key), planned.value
		records[index] = s.records.add(writeRecord{
			key: planned.key, routeIndex: planned.route.index, scheduledAt: planned.scheduledAt, probeNumber: s.probeNumber,
			value: planned.route.member.computeFingerprint(field, decodeValue(planned.value)),
		})
	}
	writer := batch[0].route.member.tile
	store := s.gateways.getClient(writer)
	store.WriteAsync(ctx, writer.name, s.messages[:len(batch)], func(results []*sheafv1.WriteResult, err error) {
		s.recordResponse(writer, records, results, err)
		s.onComplete()
	})
}

func (r *run) recordResponse(writer *tile, records []*writeRecord, results []*sheafv1.WriteResult, err error) {
	if err != nil {
		r.errors.addf("write to tile %q: %v", writer.name, err)
		if errors.Is(err, client.ErrRefused) {
			for _, record := range records {
				record.outcome = outcomeRefused
			}
		}
		return
	}
	if len(results) != len(records) {
		r.violations.addf("tile %q returned %d results for %d writes", writer.name, len(results), len(records))
		return
	}
	now := r.readClock()
	for index, record := range records {
		result := results[index]
		if result.GetVersion().GetOrigin() != writer.name {
			r.violations.addf("%s: a write to tile %q returned version {%v}", r.describeKey(record.key), writer.name, result.GetVersion())
			continue
		}
		record.outcome, record.completedAt, record.timestamp = outcomeCommitted, now, result.Version.Timestamp
		for position, encoded := range result.Supersedes {
			predecessor, err := r.decodeVersion(encoded)
			switch {
			case err != nil:
				r.violations.addf("%s: supersedes: %v", r.describeKey(record.key), err)
			case position == 0:
				record.predecessor = predecessor
			default:
				r.mutex.Lock()
				r.history.predecessors = append(r.history.predecessors, predecessorRecord{record.key, version{record.timestamp, writer.index}, predecessor})
				r.mutex.Unlock()
			}
		}
	}
}

// sendWrites returns when every write of the run has its outcome.
func (r *run) sendWrites(ctx context.Context) {
	// A stall of the generator would be charged to the cluster. After a failure it runs on every core.
	_ = affinity.AvoidDiskInterruptCore()
	switch {
	case r.routeSampler.getTotal() == 0:
	case r.Saturate:
		r.sendClosedLoop(ctx)
	default:
		r.sendOpenLoop(ctx)
	}
}

func (r *run) sendOpenLoop(ctx context.Context) {
	var group sync.WaitGroup
	pacerCount := 1 + int(r.routeSampler.getTotal()/maxRatePerPacer)
	if limit := max(processorsPerPacer*pacerCount, minProcessorCount); os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > limit {
		runtime.GOMAXPROCS(limit)
		defer runtime.SetDefaultGOMAXPROCS()
	}
	for index, routes := range r.divideRoutes(pacerCount) {
		source := newWriteSource(r.plan, index)
		source.group = routes
		r.startPacer(ctx, &group, source, routes.sampler.getTotal(), source.drawWrites)
	}
	r.startRushHour(ctx, &group, pacerCount)
	group.Wait()
}

// startPacer calls drawWrites at rate and sends what it adds to source. group also waits for the outcomes.
func (r *run) startPacer(ctx context.Context, group *sync.WaitGroup, source *writeSource, rate float64, drawWrites func(time.Duration)) {
	sender := r.newWriteSender(group.Done)
	group.Go(func() {
		var delays Histogram
		r.paceArrivals(ctx, source.random, rate, drawWrites, func() {
			for _, batch := range source.takeDueBatches() {
				if _, isMeasured := r.getSecond(batch[0].scheduledAt); isMeasured {
					delays.Record(r.readClock() - batch[0].scheduledAt)
				}
				group.Add(1)
				sender.sendBatch(ctx, batch)
			}
		})
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.result.Latencies[SendDelay].merge(delays)
	})
}

// closedLoopSourceCount is the number of goroutines that draw writes, each at most about 800,000 a second.
// More would leave more writes of the quiet tiles in batches that never fill.
const closedLoopSourceCount = 2

// sendClosedLoop draws each source's writes over all tiles, so the tiles keep their proportions and the
// slowest sets the rate.
func (r *run) sendClosedLoop(ctx context.Context) {
	var group sync.WaitGroup
	var sources sync.WaitGroup
	batches := make(chan []plannedWrite, r.InFlight/r.BatchSize)
	isSending := func() bool { return ctx.Err() == nil && r.readClock() < r.Warmup+r.Duration }
	for index := range closedLoopSourceCount {
		sources.Go(func() {
			for source := newWriteSource(r.plan, index); isSending(); {
				batches <- source.takeFullBatch()
			}
		})
	}
	requestsInFlight := make(chan struct{}, r.InFlight/r.BatchSize)
	for range 1 + runtime.GOMAXPROCS(0)/coresPerSender {
		sender := r.newWriteSender(func() {
			<-requestsInFlight
			group.Done()
		})
		group.Go(func() {
			for batch := range batches {
				if !isSending() {
					continue
				}
				requestsInFlight <- struct{}{}
				now := r.readClock()
				for index := range batch {
					batch[index].scheduledAt = now
				}
				group.Add(1)
				sender.sendBatch(ctx, batch)
			}
		})
	}
	sources.Wait()
	close(batches)
	group.Wait()
}
