package storage

import "time"

const (
	// bulkSyncBytes is the most of a spare segment or a checkpoint between two fsyncs. Every append
	// that shares the disk waits for such an fsync, whichever node it belongs to (journal/decisions/packed-node.md).
	bulkSyncBytes = 512 << 10
	// A file that is not urgent is written in steps of bulkStepBytes with bulkPause between them, which is 3 MiB/s.
	bulkStepBytes = 128 << 10
	bulkPause     = 40 * time.Millisecond
	// A file is urgent unless it has grown by minBulkLead times as much as the log. A spare segment must be
	// complete when the log has grown by a third of its size.
	minBulkLead = 5
)

// bulkWriter writes a large file from start to end, beside the appends. Unpaced, such a file fills the disk's queue and
// a small machine's core for hundreds of milliseconds, and every commit in that time is late (journal/decisions/dense-tail.md).
type bulkWriter struct {
	store                        *Store
	file                         File
	size, stepStart, syncedBytes uint64
	// These are readings of Store.appendedBytes, from the start of the file and of the present step's pause.
	initialAppendedBytes, previousAppendedBytes uint64
}

func (s *Store) newBulkWriter(file File) *bulkWriter {
	appendedBytes := s.appendedBytes.Load()
	return &bulkWriter{store: s, file: file, initialAppendedBytes: appendedBytes, previousAppendedBytes: appendedBytes}
}

// Write implements io.Writer. The caller syncs the end of the file.
func (w *bulkWriter) Write(data []byte) (writtenCount int, err error) {
	for writtenCount < len(data) && err == nil {
		if w.size-w.stepStart == bulkStepBytes {
			err = w.finishStep()
			continue
		}
		count := min(len(data)-writtenCount, int(w.stepStart+bulkStepBytes-w.size))
		count, err = w.file.WriteAt(data[writtenCount:][:count], int64(w.size))
		writtenCount, w.size = writtenCount+count, w.size+uint64(count)
	}
	return writtenCount, err
}

// finishStep does not pause for a log without appends, so neither Open nor Close waits.
func (w *bulkWriter) finishStep() error {
	appendedBytes := w.store.appendedBytes.Load()
	mustPause := appendedBytes > w.previousAppendedBytes && w.size > minBulkLead*(appendedBytes-w.initialAppendedBytes) && !w.store.options.IsSynchronous
	if w.stepStart, w.previousAppendedBytes = w.size, appendedBytes; !mustPause && w.size-w.syncedBytes < bulkSyncBytes {
		return nil
	}
	err := w.store.syncFile(w.file)
	if w.syncedBytes = w.size; mustPause && err == nil {
		time.Sleep(bulkPause)
	}
	return err
}

// syncFile is File.Sync for a goroutine other than the appending one. It uses a ring if it can, because a
// goroutine in fdatasync keeps its processor, which may be the only one, for up to 20 ms.
func (s *Store) syncFile(file File) error {
	if s.bulkRing == nil {
		return file.Sync()
	}
	s.bulkRingMutex.Lock()
	defer s.bulkRingMutex.Unlock()
	if err := s.bulkRing.syncFile(file.(osFile).Fd()); !isInterrupted(err) {
		return err
	}
	return file.Sync()
}
