package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	topologyPollInterval = 500 * time.Millisecond
	// pollTimeout is for a few kilobytes, and topologyFileTimeout for up to 48 MiB.
	pollTimeout, topologyFileTimeout = 2 * time.Second, 30 * time.Second
	// A generation that is not higher is that of a node which lags, unless it lasts, as after a restore of the directories.
	maxMismatchCount = 20
	// The watches start in batches, so that their snapshots do not all wait at once.
	startBatchSize, startInterval = 16, 25 * time.Millisecond
)

var errInvalidTopology = errors.New("is invalid")

// watchSet runs one watch for each tile, which has the overlaps that the tile coordinates. The watches go to the tiles' owners,
// and unlike a district's, each agreed event has exactly its version of every strip.
type watchSet struct {
	*run
	generation, digest uint64
	// mismatchCount counts the latest polls that have all shown another topology.
	mismatchCount int
	tiles         []string
	watches       map[string]*tileWatch
}

type tileWatch struct {
	overlaps []string
	cancel   context.CancelFunc
	done     chan struct{}
}

// followTopology keeps the watches in step with the topology until ctx ends.
func (s *watchSet) followTopology(ctx context.Context) error {
	defer s.replaceWatches(ctx, nil)
	for reportedAt := time.Now(); ; {
		switch err := s.pollTopology(ctx); {
		case isDenied(err) || errors.Is(err, errInvalidTopology):
			return fmt.Errorf("get the topology: %w", err)
		case err == nil:
			reportedAt = time.Now()
		case time.Since(reportedAt) > warningDelay:
			reportedAt = time.Now()
			s.options.Logger.Warn("no node sends the topology", "error", err)
		}
		if wait.Sleep(ctx, topologyPollInterval) != nil {
			return nil
		}
	}
}

// fetchChangedTopology asks the owner of a random tile, since any one node may be cut off. It returns nil for an unchanged topology.
func (s *watchSet) fetchChangedTopology(ctx context.Context) (_ *sheafv1.GetTopologyFileResponse, digest uint64, _ error) {
	pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	fileContext, cancel := context.WithTimeout(ctx, topologyFileTimeout)
	defer cancel()
	var address string
	var err error
	if len(s.tiles) > 0 {
		address, err = s.client.GetAddress(pollContext, s.tiles[rand.IntN(len(s.tiles))])
	}
	if len(s.tiles) == 0 || connect.CodeOf(err) == connect.CodeNotFound {
		response, err := s.client.GetTopologyFileAllowingStale(fileContext)
		return response, 0, err
	} else if err != nil {
		return nil, 0, err
	}
	outline, err := s.client.Service(address).GetTopology(pollContext, &sheafv1.GetTopologyRequest{MaxTileCount: 1})
	if err != nil || outline.TopologyDigest == s.digest {
		s.mismatchCount = 0
		return nil, 0, err
	}
	s.mismatchCount++
	if outline.Generation <= s.generation && s.mismatchCount < maxMismatchCount {
		return nil, 0, nil
	}
	response, err := s.client.Service(address).GetTopologyFile(fileContext, &sheafv1.GetTopologyFileRequest{})
	return response, outline.TopologyDigest, err
}

func (s *watchSet) pollTopology(ctx context.Context) error {
	response, digest, err := s.fetchChangedTopology(ctx)
	if err != nil || response == nil {
		return err
	}
	tiles, overlapsByTile, err := assignOverlaps(response.File, s.options.Tiles)
	if err != nil {
		return fmt.Errorf("generation %d %w: %w", response.Generation, errInvalidTopology, err)
	}
	isKnown := digest == 0 && response.Generation == s.generation
	s.generation, s.digest, s.mismatchCount = response.Generation, digest, 0
	if len(tiles) > 0 {
		s.tiles = tiles
	}
	s.replaceWatches(ctx, overlapsByTile)
	if !isKnown {
		s.options.Logger.Info("following the topology", "generation", s.generation, "tiles", len(tiles))
	}
	return nil
}

// assignOverlaps gives each overlap to the first of its tiles that is selected. An empty selection has all tiles.
func assignOverlaps(file []byte, selection []string) (tiles []string, overlapsByTile map[string][]string, _ error) {
	isSelected := map[string]bool{}
	for _, tile := range selection {
		isSelected[tile] = true
	}
	overlapsByTile = map[string][]string{}
	scanned, err := topology.Scan(topology.NewSource(file), func(text []byte) error {
		var overlap struct {
			Name  string
			Tiles []string
		}
		if err := json.Unmarshal(text, &overlap); err != nil {
			return err
		}
		if index := slices.IndexFunc(overlap.Tiles, func(tile string) bool { return len(selection) == 0 || isSelected[tile] }); index >= 0 {
			overlapsByTile[overlap.Tiles[index]] = append(overlapsByTile[overlap.Tiles[index]], overlap.Name)
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	for _, tile := range scanned.Tiles {
		if len(selection) == 0 || isSelected[tile.Name] {
			tiles = append(tiles, tile.Name)
		}
	}
	for _, overlaps := range overlapsByTile {
		slices.Sort(overlaps)
	}
	return tiles, overlapsByTile, nil
}

// replaceWatches restarts only the watches whose overlaps change. All of those end first, since an overlap may pass to another.
func (s *watchSet) replaceWatches(ctx context.Context, overlapsByTile map[string][]string) {
	endedOverlaps := map[string]bool{}
	for tile, watch := range s.watches {
		if slices.Equal(watch.overlaps, overlapsByTile[tile]) {
			continue
		}
		watch.cancel()
		<-watch.done
		delete(s.watches, tile)
		for _, overlap := range watch.overlaps {
			endedOverlaps[overlap] = true
		}
	}
	startedCount := 0
	for _, tile := range slices.Sorted(maps.Keys(overlapsByTile)) {
		if s.watches[tile] != nil {
			continue
		}
		for _, overlap := range overlapsByTile[tile] {
			delete(endedOverlaps, overlap)
		}
		watchContext, cancel := context.WithCancel(ctx)
		s.watches[tile] = &tileWatch{overlaps: overlapsByTile[tile], cancel: cancel, done: make(chan struct{})}
		go s.runWatch(watchContext, tile, s.watches[tile], time.Duration(startedCount/startBatchSize)*startInterval)
		startedCount++
	}
	for overlap := range endedOverlaps {
		s.recorder.removeOverlap(overlap)
	}
}

// runWatch repeats a watch that ends with not_found, until the next topology replaces it.
func (s *watchSet) runWatch(ctx context.Context, tile string, watch *tileWatch, startDelay time.Duration) {
	defer close(watch.done)
	request := &sheafv1.WatchRequest{
		Tile: tile, Overlaps: watch.overlaps, IncludeExpiry: true,
		TimeoutMs: uint32(s.options.Timeout.Milliseconds()), HeartbeatIntervalMs: uint32(s.options.HeartbeatInterval.Milliseconds()),
	}
	addEvent := func(event *sheafv1.WatchEvent, getAge func() time.Duration) error {
		return s.recorder.addEvent(tile, event, getAge)
	}
	for delay := startDelay; wait.Sleep(ctx, delay) == nil; delay = topologyPollInterval {
		// With this limit the client replaces a stream whose slow start or clock drift would make all events too old for the recorder.
		err := s.client.WatchWithMaxAge(ctx, request, s.recorder.maxEventAge, addEvent)
		s.recorder.loseContact(watch.overlaps)
		if isDenied(err) || connect.CodeOf(err) == connect.CodeInvalidArgument {
			s.stop(fmt.Errorf("watch tile %q: %w", tile, err))
		}
	}
}

func isDenied(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied
}
