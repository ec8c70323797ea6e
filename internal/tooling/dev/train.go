package dev

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// A train reports stepsPerCrossing positions on each overlap, stepLength apart, and waits
	// stepInterval after each.
	stepInterval     = 250 * time.Millisecond
	stepsPerCrossing = 16
	stepLength       = 125
	// handoverStepCount is the number of steps in the middle of a crossing that both tiles report.
	handoverStepCount = 2
	// writeTimeout keeps a train moving past a paused node.
	writeTimeout = 500 * time.Millisecond
	// maxPendingDeletes bounds the failed deletes that a train retries. Older ones are dropped, and
	// their keys stay until the train crosses that overlap again.
	maxPendingDeletes = 32
	// keyPrefix keeps trains from overwriting and deleting the keys that a user writes.
	keyPrefix    = "demo-"
	occupancyKey = keyPrefix + "block"
	// All trains stop for the first stopDuration of every stopPeriod, because a cluster is reported as
	// settled only while nobody writes.
	stopPeriod   = 12 * time.Second
	stopDuration = 2 * time.Second
)

// tileWriter is the part of client.Client that trains use.
type tileWriter interface {
	Write(ctx context.Context, tile string, writes ...*sheafv1.Write) ([]*sheafv1.WriteResult, error)
}

// train makes a random walk over the overlaps and writes its position as trackside gateways would:
// first to the tile that it leaves, then to both, then to the tile that it enters.
type train struct {
	network        *railNetwork
	store          tileWriter
	key            string
	random         *rand.Rand
	pendingDeletes []pendingDelete
}

// pendingDelete names a strip on which tile may still hold the train's keys.
type pendingDelete struct{ tile, strip string }

func newTrain(network *railNetwork, store tileWriter, number int) *train {
	return &train{network: network, store: store, key: fmt.Sprintf("%strain-%d", keyPrefix, number), random: rand.New(rand.NewPCG(uint64(number), 0))}
}

// run moves the train until ctx ends, and then removes it from the map. Failed writes are expected
// while a fault is injected, and the next position replaces them.
func (t *train) run(ctx context.Context) {
	tiles := slices.Sorted(maps.Keys(t.network.crossings))
	current := t.chooseCrossing(tiles[t.random.IntN(len(tiles))], "")
	delay := time.Duration(t.random.Int64N(int64(stepInterval)))
	for step := t.random.IntN(stepsPerCrossing); ; {
		if wait.Sleep(ctx, delay) != nil {
			t.withdrawReadings(context.WithoutCancel(ctx), current)
			t.leaveCrossing(context.WithoutCancel(ctx), current)
			return
		}
		delay = stepInterval
		if isStopTime(time.Now()) {
			continue
		}
		if step == stepsPerCrossing {
			t.leaveCrossing(ctx, current)
			current, step = t.chooseCrossing(current.getDestination(), current.overlap.Tiles[current.side]), 0
		}
		// A write that shutdown interrupted could be applied after the final delete.
		t.reportStep(context.WithoutCancel(ctx), current, step)
		step++
	}
}

func isStopTime(now time.Time) bool { return now.Sub(now.Truncate(stopPeriod)) < stopDuration }

// chooseCrossing returns a random exit of tile. The train reverses only at a dead end.
func (t *train) chooseCrossing(tile, previousTile string) crossing {
	exits := slices.DeleteFunc(slices.Clone(t.network.crossings[tile]), func(exit crossing) bool { return exit.getDestination() == previousTile })
	if len(exits) == 0 {
		exits = t.network.crossings[tile]
	}
	return exits[t.random.IntN(len(exits))]
}

func (t *train) reportStep(ctx context.Context, current crossing, step int) {
	// Positions in the overlap's coordinates rise from its first tile to its second.
	position := int64(step) * stepLength
	if current.side == 1 {
		position = (stepsPerCrossing-1)*stepLength - position
	}
	var sides []int
	if step < (stepsPerCrossing+handoverStepCount)/2 {
		sides = append(sides, current.side)
	}
	if step == (stepsPerCrossing+handoverStepCount)/2 {
		t.withdrawReadings(ctx, current)
	}
	if step >= (stepsPerCrossing-handoverStepCount)/2 {
		sides = append(sides, 1-current.side)
	}
	for _, side := range sides {
		field := t.network.positionField
		writes := []*sheafv1.Write{client.Put(current.strip.Name, field.Name, t.key, convertPosition(current.strip, field, side, position))}
		if field := t.network.occupancyField; field != nil {
			occupancy := math.Round(100*math.Sin(math.Pi*float64(step+1)/stepsPerCrossing)) / 100
			writes = append(writes, client.Put(current.strip.Name, field.Name, t.getOccupancyKey(), client.Number(occupancy)))
		}
		_ = t.writeWithTimeout(ctx, current.overlap.Tiles[side], writes...)
	}
}

// getOccupancyKey returns the train's own key if the tiles' readings are compared, since two trains on one border differ.
func (t *train) getOccupancyKey() string {
	if t.network.occupancyField.SupersedesOwn {
		return t.key
	}
	return occupancyKey
}

// convertPosition returns a position in the overlap's coordinates as a value of field in those of one side.
func convertPosition(strip *topology.StripSpec, field *topology.Field, side int, position int64) *sheafv1.Value {
	switch field.Type {
	case cell.KindInteger:
		fromOverlap := strip.GetRestriction(field)[side].Invert(field.Modulus)
		return client.Integer(fromOverlap.Apply(sheaf.Reduce(position, field.Modulus), field.Modulus))
	case cell.KindNumber:
		return client.Number(float64(position))
	default:
		return client.Text(fmt.Sprintf("at %d", position))
	}
}

// withdrawReadings deletes at the tile that the train leaves what the other tile's writes do not supersede.
func (t *train) withdrawReadings(ctx context.Context, current crossing) {
	if t.network.positionField.SupersedesOwn {
		t.deleteKeys(ctx, pendingDelete{current.overlap.Tiles[current.side], current.strip.Name})
	}
}

func (t *train) leaveCrossing(ctx context.Context, left crossing) {
	t.deleteKeys(ctx, pendingDelete{left.getDestination(), left.strip.Name})
}

// deleteKeys also retries earlier deletes, until one fails.
func (t *train) deleteKeys(ctx context.Context, latest pendingDelete) {
	t.pendingDeletes = slices.Insert(t.pendingDeletes[:min(len(t.pendingDeletes), maxPendingDeletes-1)], 0, latest)
	for len(t.pendingDeletes) > 0 {
		next := t.pendingDeletes[0]
		writes := []*sheafv1.Write{client.Delete(next.strip, t.network.positionField.Name, t.key)}
		if field := t.network.occupancyField; field != nil && field.SupersedesOwn {
			writes = append(writes, client.Delete(next.strip, field.Name, t.getOccupancyKey()))
		}
		if t.writeWithTimeout(ctx, next.tile, writes...) != nil {
			return
		}
		t.pendingDeletes = t.pendingDeletes[1:]
	}
}

func (t *train) writeWithTimeout(ctx context.Context, tile string, writes ...*sheafv1.Write) error {
	ctx, cancel := context.WithTimeout(ctx, writeTimeout)
	defer cancel()
	_, err := t.store.Write(ctx, tile, writes...)
	return err
}
