package bench

import (
	"math/rand/v2"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Source draws the load of a Workload for a driver other than the client API, such as the simulator.
type Source struct {
	plan   *plan
	writes *writeSource
	random *rand.Rand
}

// Write is one write that a Source has drawn.
type Write struct {
	Tile, Strip, Key string
	Field            *topology.Field
	Value            cell.Value
}

// Side names an overlap as one of its tiles reads it.
type Side struct{ Tile, Overlap string }

// NewSource returns the whole load of workload on a topology.
func NewSource(compiled *topology.Topology, workload Workload) (*Source, error) {
	p, err := newPlan(newModel(compiled), workload, Shard{Count: 1})
	if err != nil {
		return nil, err
	}
	return &Source{plan: p, writes: newWriteSource(p, 0), random: p.newRandom(streamOverlapReads, 0)}, nil
}

func (s *Source) describeWrite(planned plannedWrite) Write {
	return Write{
		Tile: planned.route.member.tile.name, Strip: planned.route.strip.name, Key: s.plan.getKeyName(planned.key),
		Field: s.plan.getField(planned.key), Value: decodeValue(planned.value),
	}
}

// VisitPreload passes one write of every key to visit, strip by strip.
func (s *Source) VisitPreload(visit func([]Write)) {
	random, isVisited := s.plan.newRandom(streamPreload, 0), map[*strip]bool{}
	for _, r := range s.plan.routes {
		if isVisited[r.strip] {
			continue
		}
		isVisited[r.strip] = true
		writes := make([]Write, s.plan.KeysPerStrip)
		for number := range writes {
			key := r.firstKey + uint32(number)
			writes[number] = s.describeWrite(plannedWrite{route: r, key: key, value: drawValue(random, s.plan.getField(key))})
		}
		visit(writes)
	}
}

// ListWatches returns the watched sides.
func (s *Source) ListWatches() (sides []Side) {
	for _, watched := range s.plan.watchers {
		sides = append(sides, Side{watched.getTile().name, watched.overlap.name})
	}
	return sides
}

// DrawWrites passes a write, and sometimes its racing write, to send. It returns the time to the next draw.
// Like the other draws, it requires a positive rate in the workload.
func (s *Source) DrawWrites(send func(Write)) time.Duration {
	s.writes.drawWrites(0)
	for _, batch := range s.writes.takeDueBatches() {
		for _, planned := range batch {
			send(s.describeWrite(planned))
		}
	}
	return drawInterval(s.writes.random, s.plan.routeSampler.getTotal())
}

// DrawOverlapRead returns a side to read, and the time to the next draw.
func (s *Source) DrawOverlapRead() (Side, time.Duration) {
	read := s.plan.drawReadSide(s.random)
	return Side{read.getTile().name, read.overlap.name}, drawInterval(s.random, s.plan.overlapSampler.getTotal())
}

// DrawTileRead returns a tile to read, and the time to the next draw.
func (s *Source) DrawTileRead() (string, time.Duration) {
	return s.plan.tiles[s.random.IntN(len(s.plan.tiles))].name, drawInterval(s.random, s.plan.tileReadRate)
}
