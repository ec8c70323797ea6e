package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// diskFullRetryInterval is the least delay before a block is appended again to a full disk. Meanwhile the
	// node sees a stalled disk and refuses writes.
	diskFullRetryInterval = 100 * time.Millisecond
	// openRetryInterval is longer, because each attempt verifies all files.
	openRetryInterval = time.Second
	// A failed checkpoint fills the disk for a moment, so the delay grows by up to retryDelayFactor times the attempt's
	// duration, and at most by maxRetryDelay. It is random, since nodes that share a disk may fit only in turn.
	retryDelayFactor = 20
	maxRetryDelay    = 5 * time.Second
	// postponedGrowthBytes allows for the appends between two attempts of a checkpoint that lacks a file descriptor.
	postponedGrowthBytes = 64 << 20
)

// maxRingProcessorCount is the most processors with which appends use io_uring. With more, a thread that
// blocks in fdatasync leaves enough of them, and saves the two wake-ups of the ring (journal/decisions/write-path.md).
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
	// checkpointing and checkpointCancellation belong to the goroutine of run.
	checkpointing          sync.WaitGroup
	checkpointCancellation chan struct{}
	// retentionFreeBytes, which also does, is that of the last write with any. A blocked write resets it.
	retentionFreeBytes uint64
	// isCheckpointPostponed lasts from a failed attempt in the background until any checkpoint is stored.
	isCheckpointPostponed atomic.Bool
	// isNearlyFull holds the result of the last measureSpace.
	isNearlyFull atomic.Bool
	// recaptureCheckpoint returns node.Node.RecaptureCheckpoint, or nil if the node has stopped.
	recaptureCheckpoint func() iter.Seq[[]byte]
	// checkRequests receives the channels on which callers of checkStorage expect a result.
	checkRequests chan chan error
}

type diskWrite struct {
	// block is nil once only checkpoint holds all entries of the write.
	block              []byte
	checkpoint         iter.Seq[[]byte]
	shrinksSegments    bool
	requiredFreeBytes  uint64
	retentionFreeBytes uint64
}

// countCopiedBytes returns the size of the block's entries that stage the copy of a log.
func (d *diskWrite) countCopiedBytes() (byteCount uint64) {
	if d.requiredFreeBytes == 0 {
		return 0
	}
	// The count only paces other writes, so an error may end it early.
	_ = codec.VisitFrames(d.block, func(frame []byte) error {
		var entry stored.Entry
		err := entry.Decode(frame)
		if entry.Type == stored.EntryStage {
			byteCount += uint64(len(frame))
		}
		return err
	})
	return byteCount
}

// openStore waits, until ctx ends, while the disk has no space for the store's first files. Such a failure replays nothing.
func openStore(ctx context.Context, config Config, replay func([]byte) error) (*storage.Store, storage.Recovery, error) {
	identity := storage.Identity{ClusterID: config.Node.Topology.ClusterID, NodeName: config.Node.Topology.Self.Name}
	options := storage.Options{Finalization: config.Node.Finalization, BeforeConversion: config.beforeConversion}
	var damage error
	for isFirstAttempt := true; ; isFirstAttempt = false {
		store, recovery, err := storage.Open(config.DataDirectory, identity, options, replay)
		damage = cmp.Or(damage, recovery.Damage)
		if recovery.Damage = damage; !errors.Is(err, storage.ErrDiskFull) {
			return store, recovery, err
		}
		if isFirstAttempt {
			config.Node.Logger.Error("the disk is full; the node starts when space is freed", "error", err)
		}
		if wait.Sleep(ctx, openRetryInterval) != nil {
			return nil, recovery, err
		}
	}
}

func openDiskWriter(ctx context.Context, config Config, replay func([]byte) error, loop *eventLoop) (*diskWriter, error) {
	logger := config.Node.Logger
	store, recovery, err := openStore(ctx, config, replay)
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
		logger.Info("converted the data directory to format 5; releases with an earlier format refuse it from now on", "data_directory", config.DataDirectory)
	}
	if recovery.TornBytes > 0 {
		logger.Info("dropped an incomplete block from the end of the log", "byte_count", recovery.TornBytes)
	}
	return startDiskWriter(store, loop, logger), nil
}

func startDiskWriter(store *storage.Store, loop *eventLoop, logger *slog.Logger) *diskWriter {
	w := &diskWriter{
		store: store, loop: loop, logger: logger, writes: make(chan diskWrite, 1), closing: make(chan struct{}),
		writeEnds: make(chan struct{}, 1), waitTimer: time.NewTimer(0), checkRequests: make(chan chan error),
	}
	w.recaptureCheckpoint = w.recaptureInLoop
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
	w.writes <- diskWrite{
		block: output.DiskWrite, checkpoint: output.Checkpoint, shrinksSegments: output.ShrinksSegments,
		requiredFreeBytes: output.RequiredFreeBytes, retentionFreeBytes: output.RetentionFreeBytes,
	}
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
	defer w.checkpointing.Wait()
	completeWrite := w.loop.skipIfStopped((*node.Node).CompleteDiskWrite)
	for write := range w.writes {
		w.store.SetRingBypassed(runtime.GOMAXPROCS(0) > maxRingProcessorCount)
		if write.requiredFreeBytes > 0 && !w.store.HasFreeSpace(write.requiredFreeBytes) {
			w.logger.Warn("the disk has little space for a copied log, so it is stored in one write, which may delay other tiles", "required_bytes", write.requiredFreeBytes)
			w.loop.submitCompletion(w.loop.skipIfStopped((*node.Node).NoteLowDiskSpace))
		}
		if write.retentionFreeBytes > 0 {
			w.retentionFreeBytes = write.retentionFreeBytes
			w.checkRetentionSpace()
		}
		if err := w.storeBlock(&write); err != nil {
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
			w.startCheckpoint(write.checkpoint)
		}
	}
}

// checkRetentionSpace reports whether the disk lacks w.retentionFreeBytes, and then tells the node how many sixteenths of that it has.
func (w *diskWriter) checkRetentionSpace() (isLow bool) {
	const stepCount = 16
	if w.retentionFreeBytes == 0 || w.store.HasFreeSpace(w.retentionFreeBytes) {
		return false
	}
	stepBytes := w.retentionFreeBytes / stepCount
	freeBytes := stepBytes * uint64(sort.Search(stepCount, func(step int) bool { return !w.store.HasFreeSpace(stepBytes * uint64(step+1)) }))
	w.loop.submitCompletion(w.loop.skipIfStopped(func(n *node.Node) { n.NoteLowRetentionSpace(freeBytes) }))
	return true
}

// storeBlock makes write.block durable, and retries for as long as the disk is full.
func (w *diskWriter) storeBlock(write *diskWrite) error {
	metrics, isFull := w.loop.metrics, false
	if write.checkpoint != nil {
		w.cancelCheckpoint()
	}
	var recapturedAt time.Time
	err := w.retryOperation(nil, func() error { return w.tryStoreBlock(write) }, func(err error) {
		if !isFull && errors.Is(err, storage.ErrDiskFull) {
			isFull = true
			metrics.isDiskFull.Set(1)
			w.loop.submitCompletion(w.loop.skipIfStopped((*node.Node).NoteFullDisk))
			w.logger.Error("the disk is full; the node refuses writes until space is freed", "error", err)
		}
		if errors.Is(err, storage.ErrDiskFull) && time.Since(recapturedAt) >= recaptureInterval {
			w.replaceBlockedWrite(write)
			recapturedAt = time.Now()
		}
	})
	if isFull {
		if metrics.isDiskFull.Set(0); err == nil {
			w.logger.Info("the disk has space again")
		}
	}
	return err
}

// tryStoreBlock appends write.block. If the log is damaged or cannot grow, it stores write.checkpoint instead, which
// includes that block, and removes it from write.
func (w *diskWriter) tryStoreBlock(write *diskWrite) error {
	damage := w.store.Damage()
	if write.checkpoint == nil {
		if damage != nil {
			w.checkpointing.Wait() // The node's next write then has the checkpoint that handleCheckResult requested.
		}
		return w.appendBlock(write)
	}
	if damage == nil && write.block != nil {
		if !w.store.HasCheckpointSpace(uint64(len(write.block))) {
			w.store.SuspendGrowth()
		}
		if err := w.appendBlock(write); !errors.Is(err, storage.ErrDiskFull) {
			return err
		}
	}
	size, err := w.store.RewriteFiles(write.checkpoint)
	if err != nil {
		return err
	}
	if damage != nil {
		w.logger.Error("the data directory was damaged, and the node has written it again from memory", "error", damage)
	}
	write.checkpoint, write.shrinksSegments = nil, false
	w.completeCheckpoint(size)
	return nil
}

func (w *diskWriter) appendBlock(write *diskWrite) error {
	startTime := w.loop.Now()
	err := w.store.AppendWithCopy(write.block, write.countCopiedBytes())
	if !errors.Is(err, storage.ErrDiskFull) {
		w.loop.metrics.appendSeconds.Observe((w.loop.Now() - startTime).Seconds())
	}
	return err
}

// retryOperation repeats operation until its error is not retryable, the writer closes or cancellation does. onWait precedes each delay.
func (w *diskWriter) retryOperation(cancellation <-chan struct{}, operation func() error, onWait func(error)) error {
	for {
		startTime := time.Now()
		err := operation()
		if !storage.IsRetryable(err) {
			return err
		}
		if errors.Is(err, storage.ErrDiskFull) && w.store.RemoveSetAsideFiles() {
			w.logger.Warn("deleted the damaged files that were set aside, because the disk is full")
			continue
		}
		if onWait(err); !w.sleepUnlessCancelled(cancellation, diskFullRetryInterval+rand.N(1+min(retryDelayFactor*time.Since(startTime), maxRetryDelay))) {
			return err
		}
	}
}

func (w *diskWriter) sleepUnlessClosed(duration time.Duration) (hasSlept bool) {
	return w.sleepUnlessCancelled(nil, duration)
}

func (w *diskWriter) sleepUnlessCancelled(cancellation <-chan struct{}, duration time.Duration) (hasSlept bool) {
	select {
	case <-cancellation:
		return false
	case <-w.closing:
		return false
	case <-time.After(duration):
		return true
	}
}

// stopNode ends the process. After a failed fsync the kernel may report the lost pages as written, so
// only a restart, which verifies the log and recovers from the backups, is safe.
func (w *diskWriter) stopNode(err error) {
	w.loop.submitCompletion(w.loop.skipIfStopped(func(*node.Node) { w.loop.stopNode(fmt.Errorf("disk failure: %w", err)) }))
}
