// Package archive is `sheaf archive`: a client that stores a cluster's changes and the agreement of its overlaps.
//
// StreamChanges says who wrote what, and resumes without a gap. Watches say what each overlap held and whether that was agreed,
// which the cluster does not retain, so a time without an archiver stays unknown. Package store has the files.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/archive/store"
)

const (
	// syncInterval is the time between two batches, and so about the agreement that a crash loses.
	syncInterval = 250 * time.Millisecond
	// The default heartbeat interval gives 40,000 heartbeats a second, which cost the archiver about a sixth of a core.
	heartbeatIntervalPerOverlap                              = 25 * time.Microsecond
	minDefaultHeartbeatInterval, maxDefaultHeartbeatInterval = 250 * time.Millisecond, 10 * time.Second
	// An overlap is unknown after silenceHeartbeatCount intervals without an event. The client reports most silences after two.
	silenceHeartbeatCount = 3
	// retryInterval is the pause after a failed call.
	retryInterval = 500 * time.Millisecond
)

// Options holds the settings of an archiver.
type Options struct {
	Directory string
	// Tiles limits the archive to their changes and overlaps, unless it is empty.
	Tiles []string
	// Timeout and HeartbeatInterval are those of the watches. The default interval follows the number of overlaps at the start.
	Timeout, HeartbeatInterval time.Duration
	// SegmentDuration is the longest time until a record is in a Parquet file.
	SegmentDuration time.Duration
	Logger          *slog.Logger
}

// Run archives until ctx ends, which is not an error, or until the directory fails or the cluster refuses the archiver.
func Run(ctx context.Context, cluster *client.Client, options Options) error {
	identity, tiles, err := identifyCluster(ctx, cluster, options.Tiles)
	if err == nil && options.HeartbeatInterval == 0 {
		options.HeartbeatInterval, err = chooseHeartbeatInterval(ctx, cluster, options.Tiles)
	}
	for err == nil && ctx.Err() == nil {
		err = executeRun(ctx, &run{client: cluster, options: options}, identity, tiles)
		if errors.Is(err, errClockWentBack) {
			options.Logger.Warn("the wall clock has gone back, so a new run begins; times that two runs cover need 'sheaf replay --run'")
			err = nil
		}
	}
	return err
}

func chooseHeartbeatInterval(ctx context.Context, cluster *client.Client, selection []string) (interval time.Duration, _ error) {
	response, err := cluster.GetTopologyFileAllowingStale(ctx)
	if err != nil {
		return 0, err
	}
	_, overlapsByTile, err := assignOverlaps(response.File, selection)
	for _, overlaps := range overlapsByTile {
		interval += time.Duration(len(overlaps)) * heartbeatIntervalPerOverlap
	}
	return min(max(interval.Truncate(time.Millisecond), minDefaultHeartbeatInterval), maxDefaultHeartbeatInterval), err
}

// identifyCluster also returns the selected tiles that exist. StreamChanges refuses any other unless the archive has its cursor.
func identifyCluster(ctx context.Context, cluster *client.Client, selection []string) (_ store.Cluster, tiles []string, _ error) {
	routing, err := cluster.GetTopology(ctx)
	if err != nil {
		return store.Cluster{}, nil, err
	}
	for _, tile := range routing.Tiles {
		if len(selection) == 0 || slices.Contains(selection, tile.Name) {
			tiles = append(tiles, tile.Name)
		}
	}
	identity, err := cluster.GetClusterIdentity(ctx)
	return store.Cluster{ID: routing.ClusterId, Identity: identity}, tiles, err
}

// run is the time for which the archive is open and the wall clock has not gone back.
type run struct {
	client   *client.Client
	options  Options
	recorder *recorder
	// stop ends the run with an error.
	stop context.CancelCauseFunc
}

func executeRun(parent context.Context, r *run, identity store.Cluster, tiles []string) error {
	options := r.options
	writer, err := store.Open(options.Directory, store.Options{Cluster: identity, SegmentDuration: options.SegmentDuration, Logger: options.Logger})
	if err != nil {
		return err
	}
	options.Logger.Info("archiving", "directory", options.Directory, "cluster", identity.ID, "identity", identity.Identity,
		"heartbeat", options.HeartbeatInterval)
	ctx, stop := context.WithCancelCause(context.WithoutCancel(parent))
	maxEventAge := min(max(options.HeartbeatInterval, options.Timeout), maxUnverifiedAge)
	r.stop, r.recorder = stop, newRecorder(time.Now, silenceHeartbeatCount*options.HeartbeatInterval, maxEventAge, options.Timeout)
	defer context.AfterFunc(parent, func() { stop(errStopped) })()
	// The sources outlast the last batch, which thus ends with the overlaps' real states.
	sourceContext, cancelSources := context.WithCancel(context.WithoutCancel(parent))
	var sources sync.WaitGroup
	sources.Go(func() { stop(r.followChanges(sourceContext, writer.Cursors)) })
	sources.Go(func() {
		stop((&watchSet{run: r, tiles: tiles, watches: map[string]*tileWatch{}}).followTopology(sourceContext))
	})
	err = r.appendBatches(ctx, writer)
	stop(err)
	r.recorder.stop()
	cancelSources()
	sources.Wait()
	err = cmp.Or(err, writer.Close())
	if cause := context.Cause(ctx); !errors.Is(cause, errStopped) {
		return cause
	}
	return err
}

// appendBatches returns after the batch that follows the end of ctx.
func (r *run) appendBatches(ctx context.Context, writer *store.Writer) error {
	ticker := time.NewTicker(syncInterval)
	defer ticker.Stop()
	for batch := new(store.Batch); ; batch.Reset() {
		isLast := ctx.Err() != nil
		full, horizon, recorderError := r.recorder.takeBatch(batch)
		batch = full
		if err := cmp.Or(writer.Append(batch, horizon), recorderError); err != nil || isLast {
			return err
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// followChanges owns cursors. It returns the error that ends the run.
func (r *run) followChanges(ctx context.Context, cursors map[string][]byte) error {
	request := &sheafv1.StreamChangesRequest{Tiles: r.options.Tiles, Cursors: cursors, AllowGaps: true}
	if len(request.Tiles) > 0 {
		maps.DeleteFunc(cursors, func(tile string, _ []byte) bool { return !slices.Contains(request.Tiles, tile) })
	}
	progress := &progressLog{logger: r.options.Logger}
	for {
		err := r.client.StreamChanges(ctx, request, func(response *sheafv1.StreamChangesResponse) error {
			for _, part := range response.Tiles {
				switch {
				case part.Gap != sheafv1.Gap_GAP_TILE_REMOVED:
					cursors[part.Tile] = part.Cursor
				case len(request.Tiles) > 0:
					part.Cursor = cursors[part.Tile] // A name outlasts its tile only with the last cursor, so the archive keeps that.
				default:
					delete(cursors, part.Tile)
				}
			}
			progress.logResponse(response, time.Now())
			return r.recorder.addChanges(response.Tiles)
		})
		if code := connect.CodeOf(err); code != connect.CodeUnavailable && code != connect.CodeDeadlineExceeded {
			return fmt.Errorf("stream the changes: %w", err)
		}
		r.options.Logger.Warn("no node streams the changes", "error", err)
		if err := wait.Sleep(ctx, retryInterval); err != nil {
			return err
		}
	}
}
