package daemon

// Nothing but a checkpoint frees the log's space, so one that does not fit is retried. The node's data may shrink meanwhile,
// so its capture is renewed: with the next write while appends succeed, and in place of the write once one is blocked.

import (
	"errors"
	"iter"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// recaptureInterval is the least time between two captures of a checkpoint that does not fit.
const recaptureInterval = time.Second

// startCheckpoint writes blocks in the background. They replace the log up to its present end.
func (w *diskWriter) startCheckpoint(blocks iter.Seq[[]byte]) {
	position, cancellation := w.store.Position(), make(chan struct{})
	w.checkpointCancellation = cancellation
	w.checkpointing.Go(func() { w.writeCheckpoint(position, blocks, cancellation) })
}

// cancelCheckpoint ends the retries of startCheckpoint, and waits for an attempt in progress.
func (w *diskWriter) cancelCheckpoint() {
	if w.checkpointCancellation != nil {
		close(w.checkpointCancellation)
		w.checkpointCancellation = nil
		w.checkpointing.Wait()
	}
}

// writeCheckpoint retries until the checkpoint is stored or cancellation is closed.
func (w *diskWriter) writeCheckpoint(position storage.Position, blocks iter.Seq[[]byte], cancellation <-chan struct{}) {
	var size int64
	startTime, hasRequestedSuccessor := time.Now(), false
	err := w.retryOperation(cancellation, func() (err error) {
		size, err = w.store.WriteCheckpoint(position, blocks)
		return err
	}, func(err error) {
		isFull := errors.Is(err, storage.ErrDiskFull)
		if isFull || !w.store.HasCheckpointSpace(postponedGrowthBytes) {
			w.store.SuspendGrowth()
		}
		if !w.isCheckpointPostponed.Swap(true) {
			w.logger.Warn("a checkpoint was postponed, and is retried until it succeeds", "error", err)
		}
		if isFull && !hasRequestedSuccessor && time.Since(startTime) >= recaptureInterval {
			hasRequestedSuccessor = true
			w.loop.submitCompletion(w.loop.skipIfStopped(func(n *node.Node) {
				n.CompleteCheckpoint(0)
				n.RequestCheckpoint()
			}))
		}
	})
	switch {
	case storage.IsRetryable(err): // It was cancelled, or the writer is closing.
	case err != nil:
		w.stopNode(err)
	case hasRequestedSuccessor:
		w.isCheckpointPostponed.Store(false)
	default:
		w.completeCheckpoint(size)
	}
}

func (w *diskWriter) completeCheckpoint(size int64) {
	w.isCheckpointPostponed.Store(false)
	w.loop.submitCompletion(w.loop.skipIfStopped(func(n *node.Node) { n.CompleteCheckpoint(size) }))
}

// replaceBlockedWrite replaces a write that waits for a checkpoint with a new capture, which includes later entries too.
func (w *diskWriter) replaceBlockedWrite(write *diskWrite) {
	// The node checks the space of its retained changes only with a write, and none follows this one.
	dropsChanges := w.checkRetentionSpace()
	if dropsChanges {
		w.retentionFreeBytes = 0
	}
	if write.checkpoint == nil && !w.isCheckpointPostponed.Load() && !dropsChanges {
		return
	}
	w.cancelCheckpoint()
	if blocks := w.recaptureCheckpoint(); blocks != nil {
		write.block, write.checkpoint = nil, blocks
	}
}

// recaptureInLoop is the default of diskWriter.recaptureCheckpoint.
func (w *diskWriter) recaptureInLoop() iter.Seq[[]byte] {
	captures := make(chan iter.Seq[[]byte], 1)
	w.loop.submitCompletion(w.loop.skipIfStopped(func(n *node.Node) {
		// A flush queues the entries of every change that the capture will include.
		if w.loop.performOutput(n.Flush()); w.loop.disk != nil {
			captures <- n.RecaptureCheckpoint()
		}
	}))
	select {
	case blocks := <-captures:
		return blocks
	case <-w.closing:
		return nil
	}
}
