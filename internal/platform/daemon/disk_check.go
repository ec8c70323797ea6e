package daemon

import (
	"context"
	"errors"
	"syscall"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

const (
	// fileCheckInterval bounds the time for which a node runs without its files, unless a status request comes first.
	fileCheckInterval = time.Second
	// A scrub verifies every stored block, at scrubBytesPerSecond, and the next begins scrubInterval after it.
	scrubBytesPerSecond = 4 << 20
	scrubInterval       = 3 * time.Second
	// uncachedScrubBytesPerSecond is the mean rate of the scrubs that bypass the page cache, which alone find a bad sector
	// under a cached page. It is low because many nodes may share a disk.
	uncachedScrubBytesPerSecond = 64 << 10
)

// startChecks makes the node notice the loss of its files, and measure its free space. The event loop must be running.
func (w *diskWriter) startChecks(dataDirectory string) {
	w.goroutines.Go(func() { w.runFileChecks(dataDirectory) })
	w.goroutines.Go(w.runScrubs)
}

// checkStorage is the server's Config.CheckStorage. One goroutine runs all checks, so a hung disk blocks only one thread.
func (w *diskWriter) checkStorage(ctx context.Context) error {
	requests, result := w.checkRequests, make(chan error, 1)
	for {
		select {
		case requests <- result:
			requests = nil
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (w *diskWriter) runFileChecks(dataDirectory string) {
	w.measureSpace(dataDirectory)
	ticker := time.NewTicker(fileCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-w.closing:
			return
		case <-ticker.C:
			w.measureSpace(dataDirectory)
			w.handleCheckResult(w.store.CheckFiles())
		case result := <-w.checkRequests:
			err := w.store.CheckFiles()
			w.handleCheckResult(err)
			result <- err
		}
	}
}

func (w *diskWriter) runScrubs() {
	// An uncached scrub also reads the segments' unused space.
	var storedBytes, uncachedBytes uint64
	for uncachedAt := time.Now(); w.sleepUnlessClosed(scrubInterval); {
		bypassesCache := time.Since(uncachedAt).Seconds()*uncachedScrubBytesPerSecond > float64(max(storedBytes, uncachedBytes)) && storedBytes > 0
		if storedBytes = 0; bypassesCache {
			uncachedAt = time.Now()
		}
		w.handleCheckResult(w.store.VerifyBlocks(bypassesCache, func(byteCount uint64) error {
			if storedBytes += byteCount; !w.sleepUnlessClosed(time.Duration(byteCount) * time.Second / scrubBytesPerSecond) {
				return storage.ErrClosed
			}
			return nil
		}))
		if bypassesCache {
			uncachedBytes = storedBytes
		}
	}
}

// handleCheckResult does not stop the node for damage, because its memory may hold the last intact copy.
func (w *diskWriter) handleCheckResult(err error) {
	switch {
	case err == nil || storage.IsRetryable(err) || errors.Is(err, syscall.ENOMEM) || errors.Is(err, storage.ErrClosed):
	case errors.Is(err, storage.ErrDamaged):
		w.loop.submitCompletion(w.loop.skipIfStopped((*node.Node).RequestCheckpoint))
	default:
		w.stopNode(err)
	}
}
