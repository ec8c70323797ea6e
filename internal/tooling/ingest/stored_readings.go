package ingest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/gtfs"
)

// rereadInterval is the time between two reads of a loaded strip. The tile of the first may have lacked readings of an earlier run, as in a partition.
const rereadInterval = 10 * time.Second

// stripRead holds what earlier runs have left on a strip, or err.
type stripRead struct {
	strip string
	cells []*sheafv1.Cell
	err   error
}

// loadListedLines loads the strips on which this round may write.
func (i *Ingester) loadListedLines(ctx context.Context, listings []*listing) (firstError error) {
	tilesByStrip := map[string]string{}
	for _, l := range listings {
		if l.err == nil && !i.loadedStrips[l.observed.Strip] {
			tilesByStrip[l.observed.Strip] = l.observed.Tile
		}
	}
	// loadOtherLines takes over a strip that is slower.
	ctx, cancel := context.WithTimeout(ctx, i.options.computeCallTimeout())
	defer cancel()
	for read := range i.startReads(ctx, tilesByStrip) {
		firstError = cmp.Or(firstError, i.applyRead(read))
	}
	return firstError
}

// loadOtherLines loads the remaining strips, since a vehicle may come from a line that no feed mentions any more. Such a line may be
// unavailable, so only the first round waits, for at most maxRoundDelay, and a failed read is repeated without an error.
func (i *Ingester) loadOtherLines(ctx context.Context) {
	if i.backgroundReads == nil {
		i.backgroundReads = i.startReads(ctx, i.selectBackgroundReads())
	}
	delay := maxRoundDelay
	if i.hasWaitedForReads {
		delay = time.Millisecond
	}
	i.hasWaitedForReads = true
	for timeout := time.After(delay); i.backgroundReads != nil; {
		select {
		case read, isOpen := <-i.backgroundReads:
			if isOpen {
				_ = i.applyRead(read)
			} else {
				i.backgroundReads = nil
			}
		case <-timeout:
			return
		}
	}
}

// selectBackgroundReads returns a tile for each strip that is not loaded, and once in rereadInterval for the others too.
func (i *Ingester) selectBackgroundReads() (tilesByStrip map[string]string) {
	isRereadDue := time.Since(i.rereadTime) >= rereadInterval
	tilesByStrip = i.network.ListLines()
	maps.DeleteFunc(tilesByStrip, func(strip, _ string) bool { return i.deniedStrips[strip] || i.loadedStrips[strip] && !isRereadDue })
	if isRereadDue {
		i.rereadTime = time.Now()
		for _, v := range i.vehicles {
			if v.isListed && i.deniedStrips[v.latest.Strip] {
				tilesByStrip[v.latest.Strip] = v.latest.Tile
			}
		}
	}
	return tilesByStrip
}

// startReads closes the channel after the last result.
func (i *Ingester) startReads(ctx context.Context, tilesByStrip map[string]string) <-chan stripRead {
	reads := make(chan stripRead, len(tilesByStrip))
	go func() {
		defer close(reads)
		var group errgroup.Group
		group.SetLimit(maxConcurrentCallCount)
		for strip, tile := range tilesByStrip {
			group.Go(func() error {
				response, err := i.store.ReadTile(ctx, &sheafv1.ReadTileRequest{Tile: tile, Strips: []string{strip}, Local: true})
				if err != nil {
					err = fmt.Errorf("read strip %q at tile %q: %w", strip, tile, err)
				}
				reads <- stripRead{strip, response.GetCells(), err}
				return nil
			})
		}
		_ = group.Wait()
	}()
	return reads
}

func (i *Ingester) applyRead(read stripRead) error {
	if connect.CodeOf(read.err) == connect.CodePermissionDenied {
		i.deniedStrips[read.strip] = true
		return nil
	}
	if read.err != nil {
		return read.err
	}
	addReading := i.addStoredReading
	if i.loadedStrips[read.strip] {
		addReading = i.addMissedReading
	}
	i.loadedStrips[read.strip] = true
	for _, stored := range read.cells {
		if stored.Field != generate.FieldPosition {
			continue
		}
		if !stored.Deleted {
			addReading(stored, stored.Version, stored.ObservedAtMs)
		}
		for _, other := range stored.Conflicts {
			if !other.Deleted {
				addReading(stored, other.Version, other.ObservedAtMs)
			}
		}
	}
	return nil
}

// addMissedReading takes only an outdated reading from before this run. The read may precede this run's writes, and must not
// make it delete those of another program that is running.
func (i *Ingester) addMissedReading(stored *sheafv1.Cell, version *sheafv1.Version, timeMs uint64) {
	isOfEarlierRun := version.GetTimestamp() <= uint64(i.startTime.Add(maxClockSkew).UnixMicro())
	if v := i.vehicles[stored.Key]; v != nil && v.latest.Tile != "" && isOfEarlierRun && timeMs <= v.latest.timeMs {
		v.holders[holder{version.GetOrigin(), stored.Strip}] = true
	}
}

func (i *Ingester) addStoredReading(stored *sheafv1.Cell, version *sheafv1.Version, timeMs uint64) {
	v := i.getVehicle(stored.Key)
	v.holders[holder{version.GetOrigin(), stored.Strip}] = true
	// A timestamp from the future would block the vehicle for good.
	if timeMs >= v.latest.timeMs && timeMs <= uint64(time.Now().Add(maxClockSkew).UnixMilli()) {
		v.latest = observation{gtfs.Placement{Tile: version.GetOrigin(), Strip: stored.Strip}, timeMs}
	}
}
