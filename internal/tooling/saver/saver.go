// Package saver is 'sheaf snapshot save'. It runs a logcopy.Copier against a real cluster, and merges the logs with package cut.
package saver

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/cut"
	"github.com/sarnhold-transit/sheafstore/internal/core/logcopy"
	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

const (
	// progressInterval spaces the calls of Options.OnProgress within one stage.
	progressInterval = time.Second
	// maxDecoderCount logs are decoded at once, on at most half of the cores, since the machine may also run nodes.
	maxDecoderCount = 4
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
	reportedAt time.Time
}

// Save writes a snapshot to output.
func Save(ctx context.Context, output io.Writer, options Options) error {
	s, beganAt := &saver{Options: options}, time.Now()
	copier, err := s.copyLogs(ctx)
	if err != nil {
		return err
	}
	merger, err := copier.NewMerger()
	if err != nil {
		return err
	}
	err = s.decodeLogs(ctx, copier, merger)
	if err != nil {
		return err
	}
	return merger.Write(output, beganAt, func(doneCount, stripCount int) error {
		if doneCount == 0 || s.isProgressDue() {
			s.reportProgress("writing strips: %d of %d", doneCount, stripCount)
		}
		return context.Cause(ctx)
	})
}

func (s *saver) isProgressDue() bool { return time.Since(s.reportedAt) >= progressInterval }

func (s *saver) reportProgress(format string, arguments ...any) {
	s.reportedAt = time.Now()
	s.OnProgress(fmt.Sprintf(format, arguments...))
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
	s.reportedAt = startTime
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
		if copier.Err == nil && (copier.IsDone || s.isProgressDue()) {
			s.reportCopy(copier.GetProgress())
		}
	}
	return copier, copier.Err
}

func (s *saver) reportCopy(progress logcopy.Progress) {
	description := fmt.Sprintf("copying tiles: %d of %d, %.1f MB", progress.CopiedTileCount, progress.TileCount, float64(progress.CopiedBytes)/1e6)
	if progress.TileCount == 0 {
		description = "reading the topology"
	}
	if progress.Failure != nil {
		description += fmt.Sprint("; waiting: ", progress.Failure)
	}
	s.reportProgress("%s", description)
}

func (s *saver) decodeLogs(ctx context.Context, copier *logcopy.Copier, merger *cut.Merger) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(min(max(runtime.GOMAXPROCS(0)/2, 1), maxDecoderCount))
	var doneCount atomic.Int64
	for definition := range merger.DefineTiles() {
		if groupContext.Err() != nil {
			break
		}
		if s.isProgressDue() {
			s.reportProgress("decoding tiles: %d of %d", doneCount.Load(), len(copier.Topology().Routes))
		}
		group.Go(func() error {
			defer doneCount.Add(1)
			log, err := copier.ReadLog(definition.ID)
			if err != nil {
				return err
			}
			return merger.AddLog(definition, log)
		})
	}
	err := group.Wait()
	if err != nil {
		return err
	}
	return context.Cause(ctx)
}
