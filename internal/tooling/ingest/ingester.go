// Package ingest writes the vehicles of GTFS Realtime feeds to the line strips of an imported network.
//
// A vehicle has one reading of its position, at the nearest tile. An observation is written once, so the reading of a
// vehicle that stops reporting expires. Only a feed that omits a vehicle removes it, and a failed fetch does not.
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
	realtime "github.com/MobilityData/gtfs-realtime-bindings/golang/gtfs"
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
	Header  http.Header
	// MaxAge bounds the age of an observation, and the time for which a vehicle may be absent from the feeds.
	MaxAge time.Duration
	// IsRecording measures ages from the time in each feed's header.
	IsRecording bool
	// RouteIDsByTripID serves the vehicles without a route_id.
	RouteIDsByTripID map[string]string
}

// Ingester remembers between rounds where each vehicle has a reading.
type Ingester struct {
	store   *client.Client
	options Options

	generation uint64
	network    *gtfs.Network
	// hasOwnReadings is false if a write of a position replaces those of other tiles.
	hasOwnReadings bool

	vehicles map[string]*vehicle
	// loadedStrips holds those whose readings from before the first round are in vehicles.
	loadedStrips map[string]bool
}

// holder is a tile's part of a strip.
type holder struct{ tile, strip string }

type vehicle struct {
	// listedTime is that of the last round whose feeds had the vehicle, or zero if none had.
	listedTime time.Time
	// latest is the last stored observation. holders may have a reading, and include that of latest.
	latest  observation
	holders map[holder]bool
	// isInDoubt is set after a write with an unknown outcome, whose reading may be the vehicle's only one.
	isInDoubt bool
}

// New returns an Ingester that has made no call yet.
func New(store *client.Client, options Options) *Ingester {
	return &Ingester{store: store, options: options, vehicles: map[string]*vehicle{}, loadedStrips: map[string]bool{}}
}

func (i *Ingester) getVehicle(key string) *vehicle {
	if i.vehicles[key] == nil {
		i.vehicles[key] = &vehicle{holders: map[holder]bool{}}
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

// RunRound fetches the feeds and writes their changes. After an error the report covers what succeeded, and the next round
// repeats the rest. UpdateNetwork must have succeeded once.
func (i *Ingester) RunRound(ctx context.Context) (*Report, error) {
	feeds, fetchErrors := make([]*realtime.FeedMessage, len(i.options.Sources)), make([]error, len(i.options.Sources))
	var group sync.WaitGroup
	for index, source := range i.options.Sources {
		group.Go(func() { feeds[index], fetchErrors[index] = source.Fetch(ctx, i.options.Header) })
	}
	group.Wait()
	fetchError, networkError := errors.Join(fetchErrors...), i.UpdateNetwork(ctx)

	now, report, observations := time.Now(), new(Report), map[string]observation{}
	for _, feed := range feeds {
		if feed != nil {
			i.collectObservations(feed, now, observations, report)
		}
	}
	loadError := i.loadReadings(ctx, observations)
	// The new reading precedes the delete of the old one, so that a watcher never loses the vehicle.
	writeError := i.writeObservations(ctx, observations, report)
	deleteError := i.deleteReadings(ctx, report, func(v *vehicle) bool { return fetchError == nil && now.Sub(v.listedTime) > i.options.MaxAge })
	return report, errors.Join(fetchError, cmp.Or(writeError, deleteError, loadError, networkError))
}

// loadReadings finds what earlier runs have left on the strips of observations.
func (i *Ingester) loadReadings(ctx context.Context, observations map[string]observation) error {
	tilesByStrip := map[string]string{}
	for _, observed := range observations {
		if !i.loadedStrips[observed.Strip] {
			tilesByStrip[observed.Strip] = observed.Tile
		}
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(maxConcurrentCallCount)
	for strip, tile := range tilesByStrip {
		group.Go(func() error {
			response, err := i.store.ReadTile(ctx, &sheafv1.ReadTileRequest{Tile: tile, Strips: []string{strip}, Local: true})
			if err != nil {
				return fmt.Errorf("read strip %q at tile %q: %w", strip, tile, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			i.loadedStrips[strip] = true
			for _, stored := range response.Cells {
				i.addStoredReading(stored, stored.Deleted, stored.Version, stored.ObservedAtMs)
				for _, other := range stored.Conflicts {
					i.addStoredReading(stored, other.Deleted, other.Version, other.ObservedAtMs)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (i *Ingester) addStoredReading(stored *sheafv1.Cell, isDeleted bool, version *sheafv1.Version, timeMs uint64) {
	if isDeleted || stored.Field != generate.FieldPosition {
		return
	}
	v := i.getVehicle(stored.Key)
	v.holders[holder{version.GetOrigin(), stored.Strip}] = true
	// A timestamp from the future would block the vehicle for good.
	if timeMs >= v.latest.timeMs && timeMs <= uint64(time.Now().Add(maxClockSkew).UnixMilli()) {
		v.latest = observation{gtfs.Placement{Tile: version.GetOrigin(), Strip: stored.Strip}, timeMs}
	}
}

func (i *Ingester) writeObservations(ctx context.Context, observations map[string]observation, report *Report) (firstError error) {
	writes := map[string][]*sheafv1.Write{}
	for key, observed := range observations {
		switch v := i.vehicles[key]; {
		case observed.timeMs != 0 && observed.timeMs < v.latest.timeMs:
			report.addSkipped(errOutOfOrder, fmt.Sprintf("vehicle %.80q", key))
		case observed == v.latest || observed.timeMs != 0 && observed.timeMs == v.latest.timeMs:
			report.UnchangedCount++
		default:
			writes[observed.Tile] = append(writes[observed.Tile], &sheafv1.Write{
				Strip: observed.Strip, Field: generate.FieldPosition, Key: key, ObservedAtMs: observed.timeMs,
				Value: &sheafv1.Value{Kind: &sheafv1.Value_Integer{Integer: observed.Position}},
			})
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

// deleteReadings deletes each listed vehicle's readings except the latest, and that too if hasLeft.
func (i *Ingester) deleteReadings(ctx context.Context, report *Report, hasLeft func(*vehicle) bool) (firstError error) {
	writes := map[string][]*sheafv1.Write{}
	for key, v := range i.vehicles {
		if v.listedTime.IsZero() {
			continue // The key may belong to another writer.
		}
		if hasLeft(v) {
			v.latest = observation{}
		} else if v.isInDoubt {
			continue
		}
		for held := range v.holders {
			switch {
			case held == holder{v.latest.Tile, v.latest.Strip}:
			case held.strip == v.latest.Strip && !i.hasOwnReadings:
				delete(v.holders, held)
			default:
				writes[held.tile] = append(writes[held.tile], &sheafv1.Write{Strip: held.strip, Field: generate.FieldPosition, Key: key, Delete: true})
			}
		}
		if len(v.holders) == 0 && hasLeft(v) {
			delete(i.vehicles, key)
		}
	}
	i.sendWrites(ctx, writes, func(tile string, write *sheafv1.Write, err error) {
		if err == nil {
			report.DeletedCount++
		} else if connect.CodeOf(err) != connect.CodeNotFound {
			firstError = cmp.Or(firstError, fmt.Errorf("delete vehicle %q at tile %q: %w", write.Key, tile, err))
			return
		}
		delete(i.vehicles[write.Key].holders, holder{tile, write.Strip})
	})
	return firstError
}

// sendWrites takes writes by tile, and calls handleResult for each, one call at a time.
func (i *Ingester) sendWrites(ctx context.Context, writes map[string][]*sheafv1.Write, handleResult func(string, *sheafv1.Write, error)) {
	var mutex sync.Mutex
	var sendBatch func(tile string, batch []*sheafv1.Write)
	sendBatch = func(tile string, batch []*sheafv1.Write) {
		_, err := i.store.Write(ctx, tile, batch...)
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
