// Package saver is 'sheaf snapshot save'. It runs a logcopy.Copier against a real cluster, and merges the logs with package cut.
package saver

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/cut"
	"github.com/sarnhold-transit/sheafstore/internal/core/logcopy"
	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Options holds the settings of Save. logcopy.Options documents those that it shares.
type Options struct {
	// Client must have DisableRetries, since the copier repeats calls itself.
	Client *client.Client
	// TemporaryFile must be safe for concurrent use.
	TemporaryFile      spill.File
	Timeout            time.Duration
	NodeBytesPerSecond uint64
	OnProgress         func(description string)
}

type saver struct {
	Options
	progress *Progress
}

// Save writes a snapshot to output.
func Save(ctx context.Context, output io.Writer, options Options) error {
	s, beganAt := &saver{options, NewProgress(options.OnProgress)}, time.Now()
	copier, err := s.copyLogs(ctx)
	if err != nil {
		return err
	}
	merger, err := copier.NewMerger()
	if err != nil {
		return err
	}
	readLog := func(definition *topology.LocalTile) (cut.Log, error) { return copier.ReadLog(definition.ID) }
	err = s.progress.AddLogs(ctx, merger, len(copier.Topology().Routes), readLog)
	if err != nil {
		return err
	}
	return s.progress.WriteSnapshot(ctx, merger, output, beganAt)
}

// copyLogs is the copier's event loop.
func (s *saver) copyLogs(ctx context.Context) (*logcopy.Copier, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cluster, clock, startTime := newRemoteCluster(ctx, s.Client), new(timer.Clock), time.Now()
	copier := logcopy.Start(logcopy.Options{
		Cluster: cluster, Clock: clock, Store: spill.NewStore(s.TemporaryFile), Reader: rand.Uint64(),
		Timeout: s.Timeout, PageBytes: tile.MaxLogPageBytes, NodeBytesPerSecond: s.NodeBytesPerSecond,
	})
	wakeup := time.NewTimer(0)
	defer wakeup.Stop()
	for !copier.IsDone {
		handleResult := func() {}
		select {
		case handleResult = <-cluster.results:
		case <-wakeup.C:
		case <-ctx.Done():
		}
		// The failures of cancelled calls say nothing about the cluster.
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		clock.Now = time.Since(startTime)
		handleResult()
		clock.RunDueTimers()
		wakeup.Reset(min(clock.NextDeadline()-clock.Now, progressInterval))
		if copier.Err == nil && (copier.IsDone || s.progress.isDue()) {
			s.reportCopy(copier.GetProgress())
		}
	}
	return copier, copier.Err
}

func (s *saver) reportCopy(progress logcopy.Progress) {
	description := fmt.Sprintf("copying tiles: %d of %d, %.1f MB", progress.CopiedTileCount, progress.TileCount,
		float64(progress.CopiedBytes)/1e6)
	if progress.TileCount == 0 {
		description = "reading the topology"
	}
	if progress.Failure != nil {
		description += fmt.Sprint("; waiting: ", progress.Failure)
	}
	s.progress.report("%s", description)
}
