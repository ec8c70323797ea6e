// Package ingest writes the vehicles of GTFS Realtime feeds to the line strips of an imported network.
//
// A vehicle has one reading of its position, at the nearest tile. An observation is written once, so the reading of a
// vehicle that stops reporting expires. Only a feed that omits a vehicle removes it, and a failed fetch or an outdated
// response does not.
package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/gtfs"
)

const (
	maxBatchSize           = 1000
	maxConcurrentCallCount = 64
)

// Options configures an Ingester.
type Options struct {
	Sources []Source
	// Headers holds the HTTP headers for each source.
	Headers map[Source]http.Header
	// Interval is the time between two fetches of a source. With 0 there is one fetch of each, and one round.
	Interval time.Duration
	// MaxAge bounds the age of an observation, and the time for which a vehicle may be absent from the feeds.
	MaxAge time.Duration
	// IsRecording measures ages from the time in each feed's header.
	IsRecording bool
	// Schedule serves the vehicles without a route_id or a stop_id, and those near several branches.
	Schedule gtfs.Schedule
}

// Ingester remembers between rounds where each vehicle has a reading.
type Ingester struct {
	store   *client.Client
	options Options

	generation uint64
	network    *gtfs.Network
	// hasOwnReadings is false if a write of a position replaces those of other tiles.
	hasOwnReadings bool

	// feeds is parallel to options.Sources. results is nil until the first round.
	feeds   []feedState
	results chan fetchResult

	vehicles map[string]*vehicle
	// loadedStrips holds those whose readings from before the first round are in vehicles.
	loadedStrips map[string]bool
	// deniedStrips holds those with a tile outside a limited token's scope. They are read only at the tile of an observation.
	deniedStrips map[string]bool
	// backgroundReads, unless nil, has the results that loadOtherLines has not taken yet. hasWaitedForReads is set by its first call.
	backgroundReads   <-chan stripRead
	hasWaitedForReads bool
	// startTime is that of New, and rereadTime that of the last background reads of all strips.
	startTime, rereadTime time.Time

	lateWrites *lateWrites
}

// holder is a tile's part of a strip.
type holder struct{ tile, strip string }

type vehicle struct {
	// isListed is set once a feed has had the vehicle. Until then the key may belong to another writer.
	isListed bool
	// unlistedDurations holds, by index in Ingester.feeds, for how long a feed has omitted the vehicle since any feed had it.
	unlistedDurations map[int]time.Duration
	// feedIndexes holds, by strip, the feed that last placed the vehicle there. It lacks the strips of earlier runs.
	feedIndexes map[string]int
	// isRetired is set if the key stands for no vehicle any more. successor, unless nil, is the vehicle under its new key.
	isRetired bool
	successor *vehicle
	// latest is the last stored observation. holders may have a reading, and include that of latest.
	latest  observation
	holders map[holder]bool
	// isInDoubt is set after a write with an unknown outcome, whose reading may be the vehicle's only one.
	isInDoubt bool
}

// New returns an Ingester that has made no call yet.
func New(store *client.Client, options Options) *Ingester {
	return &Ingester{
		store: store, options: options, feeds: make([]feedState, len(options.Sources)), lateWrites: newLateWrites(options.computeCallTimeout()),
		vehicles: map[string]*vehicle{}, loadedStrips: map[string]bool{}, deniedStrips: map[string]bool{}, startTime: time.Now(), rereadTime: time.Now(),
	}
}

func (i *Ingester) getVehicle(key string) *vehicle {
	if i.vehicles[key] == nil {
		i.vehicles[key] = &vehicle{holders: map[holder]bool{}, unlistedDurations: map[int]time.Duration{}, feedIndexes: map[string]int{}}
	}
	return i.vehicles[key]
}

// UpdateNetwork fetches the topology unless the client knows of no newer generation.
func (i *Ingester) UpdateNetwork(ctx context.Context) error {
	routing, err := i.store.GetTopology(ctx)
	if err != nil || i.network != nil && routing.Generation == i.generation {
		return err
	}
	current, err := i.store.GetTopologyFile(ctx)
	if err != nil {
		return err
	}
	file, err := topology.Parse(current.File)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(file.Fields, func(field topology.FieldSpec) bool { return field.Name == generate.FieldPosition })
	if index < 0 || file.Fields[index].Type != "integer" {
		return fmt.Errorf("the topology has no integer field %q, expected one from 'sheaf topology import-gtfs'", generate.FieldPosition)
	}
	network, err := gtfs.NewNetwork(file)
	if err == nil {
		i.network, i.generation, i.hasOwnReadings = network, current.Generation, file.Fields[index].Supersedes == topology.SupersedesOwn
	}
	return err
}

// RunRound waits for the next responses of the feeds and writes their changes. After an error the report covers what succeeded,
// and the next round repeats the rest. UpdateNetwork must have succeeded once. The fetches end with the ctx of the first round.
func (i *Ingester) RunRound(ctx context.Context) (*Report, error) {
	results, report := i.receiveResults(ctx), new(Report)
	if len(results) == 0 {
		return report, ctx.Err()
	}
	networkError := i.UpdateNetwork(ctx)
	listings, cancelled := i.readResults(results, time.Now(), report)
	loadError := i.loadListedLines(ctx, listings)
	i.loadOtherLines(ctx)
	observations := i.collectObservations(listings, cancelled, report)
	// The new reading precedes the delete of the old one, so that a watcher never loses the vehicle.
	writeError := i.writeObservations(ctx, observations, report)
	deleteError := i.deleteReadings(ctx, report)
	i.lateWrites.forgetSlowTiles(i.feeds)
	var errs []error
	for _, result := range results {
		errs = append(errs, result.err)
	}
	return report, errors.Join(append(errs, cmp.Or(writeError, deleteError, loadError, networkError))...)
}

func (i *Ingester) writeObservations(ctx context.Context, observations map[string]observation, report *Report) (firstError error) {
	writes := map[string][]*sheafv1.Write{}
	readContext, cancel := context.WithTimeout(ctx, i.options.computeCallTimeout())
	defer cancel()
	for key, observed := range observations {
		switch v := i.vehicles[key]; {
		case observed.timeMs != 0 && observed.timeMs < v.latest.timeMs:
			report.addSkipped(errOutOfOrder, fmt.Sprintf("vehicle %.80q", key))
		// A vehicle that changes its route at a terminus may keep its timestamp.
		case observed == v.latest || observed.timeMs != 0 && observed.timeMs == v.latest.timeMs && observed.Strip == v.latest.Strip:
			report.UnchangedCount++
		default:
			write := &sheafv1.Write{
				Strip: observed.Strip, Field: generate.FieldPosition, Key: key, ObservedAtMs: observed.timeMs,
				Value: &sheafv1.Value{Kind: &sheafv1.Value_Integer{Integer: observed.Position}},
			}
			if i.hasOrphanedReading(v, observed.Strip) {
				// After a failed read, or at a tile that lacks that reading so far, a later observation supersedes it.
				write.Precondition, _ = i.readOrphanPrecondition(readContext, holder{observed.Tile, observed.Strip}, key)
			}
			writes[observed.Tile] = append(writes[observed.Tile], write)
		}
	}
	i.sendWrites(ctx, writes, func(tile string, write *sheafv1.Write, err error) {
		v, observed := i.vehicles[write.Key], observations[write.Key]
		if !errors.Is(err, client.ErrRefused) {
			v.holders[holder{tile, write.Strip}], v.isInDoubt = true, err != nil
		}
		if err != nil {
			report.FailedCount++
			firstError = cmp.Or(firstError, fmt.Errorf("write vehicle %q at tile %q: %w", write.Key, tile, err))
			return
		}
		v.latest = observed
		i.forgetSupersededOrphans(write)
		report.WrittenCount++
		if observed.IsAtStop {
			report.AtStopCount++
		}
		if observed.timeMs == 0 {
			report.UntimedCount++
		}
	})
	return firstError
}

// hasLeft reports whether the vehicle has a reading under a new key, or every feed is current and has omitted it for MaxAge.
func (i *Ingester) hasLeft(v *vehicle) bool {
	if v.isRetired && (v.successor == nil || v.successor.latest.Tile != "") {
		return true
	}
	for index, feed := range i.feeds {
		if !feed.isCurrent || v.unlistedDurations[index] <= i.options.MaxAge {
			return false
		}
	}
	return true
}

// mayBeOtherVehicle reports that v's reading on strip may be of another vehicle with its key, whose feed has failed or is outdated.
func (i *Ingester) mayBeOtherVehicle(v *vehicle, strip string) bool {
	if strip == cmp.Or(v.successor, v).latest.Strip {
		return false
	}
	if feedIndex, isKnown := v.feedIndexes[strip]; isKnown {
		return !i.feeds[feedIndex].isAuthoritative
	}
	return slices.ContainsFunc(i.feeds, func(feed feedState) bool { return !feed.isAuthoritative })
}

// deleteReadings deletes each listed vehicle's readings except the latest, and that too if it has left.
func (i *Ingester) deleteReadings(ctx context.Context, report *Report) (firstError error) {
	writes := map[string][]*sheafv1.Write{}
	// Each orphaned reading of an unavailable strip would delay the round by a timeout.
	failedStrips := map[string]bool{}
	for key, v := range i.vehicles {
		if !v.isListed {
			continue
		}
		hasLeft := i.hasLeft(v)
		if hasLeft {
			v.latest = observation{}
		} else if v.isInDoubt {
			continue
		}
		for held := range v.holders {
			switch {
			case held == holder{v.latest.Tile, v.latest.Strip}, i.mayBeOtherVehicle(v, held.strip):
			case held.strip == v.latest.Strip && !i.hasOwnReadings:
				delete(v.holders, held)
			case (held.strip == v.latest.Strip || failedStrips[held.strip]) && i.isOrphaned(held):
			case i.isOrphaned(held):
				if err := i.deleteOrphanedReading(ctx, key, held, report); err != nil {
					failedStrips[held.strip] = true
					firstError = cmp.Or(firstError, fmt.Errorf("delete vehicle %q of the former tile %q: %w", key, held.tile, err))
				}
			default:
				writes[held.tile] = append(writes[held.tile], &sheafv1.Write{Strip: held.strip, Field: generate.FieldPosition, Key: key, Delete: true})
			}
		}
		if len(v.holders) == 0 && hasLeft {
			delete(i.vehicles, key)
		}
	}
	i.sendWrites(ctx, writes, func(tile string, write *sheafv1.Write, err error) {
		if err != nil {
			firstError = cmp.Or(firstError, fmt.Errorf("delete vehicle %q at tile %q: %w", write.Key, tile, err))
			return
		}
		report.DeletedCount++
		delete(i.vehicles[write.Key].holders, holder{tile, write.Strip})
	})
	return firstError
}

// sendWrites takes writes by tile, and calls handleResult for each, one call at a time.
func (i *Ingester) sendWrites(ctx context.Context, writes map[string][]*sheafv1.Write, handleResult func(string, *sheafv1.Write, error)) {
	var mutex sync.Mutex
	var sendBatch func(tile string, batch []*sheafv1.Write)
	sendBatch = func(tile string, batch []*sheafv1.Write) {
		err := i.lateWrites.runWrite(tile, func() error {
			_, err := i.store.Write(ctx, tile, batch...)
			return err
		})
		// A request is atomic, so one later observation of another writer, or one removed strip, refuses all of it.
		if code := connect.CodeOf(err); len(batch) > 1 && (code == connect.CodeFailedPrecondition || code == connect.CodeNotFound) {
			sendBatch(tile, batch[:len(batch)/2])
			sendBatch(tile, batch[len(batch)/2:])
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, write := range batch {
			handleResult(tile, write, err)
		}
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentCallCount)
	for tile, tileWrites := range writes {
		for batch := range slices.Chunk(tileWrites, maxBatchSize) {
			group.Go(func() error {
				sendBatch(tile, batch)
				return nil
			})
		}
	}
	_ = group.Wait()
}
