package saver

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sarnhold-transit/sheafstore/internal/core/cut"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// progressInterval spaces the calls of onProgress within one stage.
	progressInterval = time.Second
	// maxDecoderCount logs are decoded at once, on at most half of the cores, since the machine may also run nodes.
	maxDecoderCount = 4
)

// Progress runs the stages that every source of a snapshot has, and reports them.
type Progress struct {
	onProgress func(description string)
	reportedAt time.Time
}

// NewProgress returns a Progress that calls onProgress.
func NewProgress(onProgress func(description string)) *Progress {
	return &Progress{onProgress, time.Now()}
}

func (p *Progress) isDue() bool { return time.Since(p.reportedAt) >= progressInterval }

func (p *Progress) report(format string, arguments ...any) {
	p.reportedAt = time.Now()
	p.onProgress(fmt.Sprintf(format, arguments...))
}

// ReportIfDue reports a description unless the last one is recent.
func (p *Progress) ReportIfDue(format string, arguments ...any) {
	if p.isDue() {
		p.report(format, arguments...)
	}
}

// AddLogs gives merger the log of each of its tileCount tiles. readLog must be safe for concurrent use.
func (p *Progress) AddLogs(ctx context.Context, merger *cut.Merger, tileCount int, readLog func(*topology.LocalTile) (cut.Log, error)) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(min(max(runtime.GOMAXPROCS(0)/2, 1), maxDecoderCount))
	var doneCount atomic.Int64
	visitErr := merger.VisitTiles(func(definition *topology.LocalTile) error {
		p.ReportIfDue("decoding tiles: %d of %d", doneCount.Load(), tileCount)
		group.Go(func() error {
			defer doneCount.Add(1)
			log, err := readLog(definition)
			if err != nil {
				return err
			}
			return merger.AddLog(definition, log)
		})
		return groupContext.Err()
	})
	return cmp.Or(group.Wait(), context.Cause(ctx), visitErr)
}

// WriteSnapshot follows AddLogs.
func (p *Progress) WriteSnapshot(ctx context.Context, merger *cut.Merger, output io.Writer, beganAt time.Time) error {
	p.report("writing strips: 0%%")
	return merger.Write(output, beganAt, func(donePercent int) error {
		p.ReportIfDue("writing strips: %d%%", donePercent)
		return context.Cause(ctx)
	})
}
