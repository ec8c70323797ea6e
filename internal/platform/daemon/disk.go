package daemon

import (
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"runtime"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/migration"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// diskFullRetryInterval is the delay before a block is appended again to a full disk. Meanwhile the
// node sees a stalled disk and refuses writes.
const diskFullRetryInterval = 100 * time.Millisecond

// maxRingProcessorCount is the most processors with which appends use io_uring. With more, a thread that
// blocks in fdatasync leaves enough of them, and saves the two wake-ups of the ring (journal/write-path.md).
const maxRingProcessorCount = 2

// diskWriter performs one node's disk writes outside the event loop and reports their completion.
type diskWriter struct {
	store  *storage.Store
	loop   *eventLoop
	logger *slog.Logger
	// writes never blocks the loop, because the node has at most one write in progress.
	writes chan diskWrite
	// writeEnds receives a value after the completion of a write has been submitted.
	writeEnds  chan struct{}
	waitTimer  *time.Timer
	closing    chan struct{}
	goroutines sync.WaitGroup
}

type diskWrite struct {
	block           []byte
	checkpoint      iter.Seq[[]byte]
	shrinksSegments bool
}

func openDiskWriter(config Config, replay func([]byte) error, loop *eventLoop) (*diskWriter, error) {
	local, logger := config.Node.Topology, config.Node.Logger
	store, recovery, err := storage.Open(config.DataDirectory, storage.Identity{ClusterID: local.ClusterID, NodeName: local.Self.Name},
		storage.Options{ConvertFormat1: migration.Convert}, replay)
	if err != nil {
		return nil, err
	}
	if !config.DisableIOURing {
		if err := store.EnableRing(); err != nil {
			logger.Info("io_uring is unavailable, so each write costs more CPU", "error", err)
		}
	}
	if recovery.Damage != nil {
		logger.Error("the data directory is damaged; its files were set aside and the node recovers from its backups",
			"data_directory", config.DataDirectory, "file_prefix", recovery.SetAsidePrefix, "error", recovery.Damage)
	}
	if recovery.IsConverted {
		logger.Info("converted the data directory to format 3; earlier releases refuse it from now on", "data_directory", config.DataDirectory)
	}
	if recovery.TornBytes > 0 {
		logger.Info("dropped an incomplete block from the end of the log", "byte_count", recovery.TornBytes)
	}
	return startDiskWriter(store, loop, logger), nil
}

func startDiskWriter(store *storage.Store, loop *eventLoop, logger *slog.Logger) *diskWriter {
	w := &diskWriter{
		store: store, loop: loop, logger: logger, writes: make(chan diskWrite, 1), closing: make(chan struct{}),
		writeEnds: make(chan struct{}, 1), waitTimer: time.NewTimer(0),
	}
	w.goroutines.Go(w.run)
	return w
}

// close waits for the write and the checkpoint in progress. The node must have stopped.
func (w *diskWriter) close() error {
	close(w.closing)
	close(w.writes)
	w.goroutines.Wait()
	return w.store.Close()
}

func (w *diskWriter) startWrite(output *node.Output) {
	select {
	case <-w.writeEnds:
	default:
	}
	w.writes <- diskWrite{block: output.DiskWrite, checkpoint: output.Checkpoint, shrinksSegments: output.ShrinksSegments}
}

// waitForWrite returns when the write of startWrite is durable, or after timeout.
func (w *diskWriter) waitForWrite(timeout time.Duration) {
	w.waitTimer.Reset(timeout)
	select {
	case <-w.writeEnds:
	case <-w.waitTimer.C:
	}
}

func (w *diskWriter) run() {
	completeWrite := w.loop.skipIfStopped((*node.Node).CompleteDiskWrite)
	for write := range w.writes {
		w.store.SetRingBypassed(runtime.GOMAXPROCS(0) > maxRingProcessorCount)
		if err := w.appendBlock(write.block); err != nil {
			w.stopNode(err)
			return
		}
		w.loop.submitCompletion(completeWrite)
		select {
		case w.writeEnds <- struct{}{}:
		default:
		}
		if write.shrinksSegments {
			// On a full disk the segments keep their size.
			if err := w.store.ShrinkSegments(); err != nil && !storage.IsRetryable(err) {
				w.stopNode(err)
				return
			}
		}
		if write.checkpoint != nil {
			position := w.store.Position()
			w.goroutines.Go(func() { w.writeCheckpoint(position, write.checkpoint) })
		}
	}
}

// appendBlock retries for as long as the disk is full.
func (w *diskWriter) appendBlock(block []byte) error {
	metrics := w.loop.metrics
	for isRetry := false; ; isRetry = true {
		startTime := w.loop.Now()
		err := w.store.Append(block)
		if !errors.Is(err, storage.ErrDiskFull) {
			metrics.appendSeconds.Observe((w.loop.Now() - startTime).Seconds())
			if isRetry && err == nil {
				metrics.isDiskFull.Set(0)
				w.logger.Info("the disk has space again")
			}
			return err
		}
		if !isRetry {
			metrics.isDiskFull.Set(1)
			w.loop.submitCompletion(w.loop.skipIfStopped((*node.Node).NoteFullDisk))
			w.logger.Error("the disk is full; the node refuses writes until space is freed", "error", err)
		}
		select {
		case <-w.closing:
			metrics.isDiskFull.Set(0)
			return err
		case <-time.After(diskFullRetryInterval):
		}
	}
}

func (w *diskWriter) writeCheckpoint(position storage.Position, blocks iter.Seq[[]byte]) {
	size, err := w.store.WriteCheckpoint(position, blocks)
	if storage.IsRetryable(err) {
		w.logger.Warn("a checkpoint was postponed, so the log keeps growing", "error", err)
		size = 0
	} else if err != nil {
		w.stopNode(err)
		return
	}
	w.loop.submitCompletion(w.loop.skipIfStopped(func(n *node.Node) { n.CompleteCheckpoint(size) }))
}

// stopNode ends the process. After a failed fsync the kernel may report the lost pages as written, so
// only a restart, which verifies the log and recovers from the backups, is safe.
func (w *diskWriter) stopNode(err error) {
	w.loop.submitCompletion(w.loop.skipIfStopped(func(*node.Node) { w.loop.stopNode(fmt.Errorf("disk failure: %w", err)) }))
}
