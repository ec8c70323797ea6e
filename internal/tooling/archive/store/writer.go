package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/atomicfile"
)

const (
	// defaultSegmentBytes bounds the memory of sealing, and what a replay reads of each open segment.
	defaultSegmentBytes = 64 << 20
	// maxWaitingJournalCount journals may wait behind the one that is being sealed. Append then waits too.
	maxWaitingJournalCount = 2
)

// Options holds the settings of a Writer.
type Options struct {
	Cluster Cluster
	// A segment is sealed at the age SegmentDuration, or once its journal has SegmentBytes, by default 64 MiB.
	SegmentDuration time.Duration
	SegmentBytes    int
	Logger          *slog.Logger
}

// Writer appends one run to an archive. It is not safe for concurrent use.
type Writer struct {
	directory directory
	options   Options
	lock      *os.File
	// Cursors holds, by tile, the cursor after the changes that the archive had at Open.
	Cursors map[string][]byte

	run, batchNumber uint64
	horizon          int64
	// number is that of the open segment. journal is nil until that has a batch.
	number       uint64
	journal      *os.File
	journalBytes int
	createdAt    time.Time

	// The goroutine of runSealer owns sealer and sealError until it closes sealerDone.
	sealer     sealer
	sealError  error
	unsealed   chan uint64
	sealerDone chan struct{}
}

// Open locks the archive at path, which it creates if necessary, and completes what an interrupted writer has left.
// The first Append covers no time.
func Open(path string, options Options) (*Writer, error) {
	options.SegmentBytes = cmp.Or(options.SegmentBytes, defaultSegmentBytes)
	w := &Writer{directory: directory(path), options: options}
	w.sealer = sealer{directory: w.directory, cursors: map[string][]byte{}, borders: map[string]*border{}}
	lock, err := w.directory.lock()
	if err != nil {
		return nil, err
	}
	err = w.directory.prepare(options.Cluster)
	if err == nil {
		err = w.recoverSegments()
	}
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	clear(w.sealer.borders)
	w.lock, w.run, w.Cursors = lock, w.number, maps.Clone(w.sealer.cursors)
	w.unsealed, w.sealerDone = make(chan uint64, maxWaitingJournalCount), make(chan struct{})
	go w.runSealer()
	return w, nil
}

func (w *Writer) warn(err error) { w.options.Logger.Warn(err.Error()) }

// Append makes batch durable. horizon must not fall, and each event of a later batch must have a time above it.
// After an error, only Close may be called.
func (w *Writer) Append(batch *Batch, horizon int64) error {
	select {
	case <-w.sealerDone:
		return w.sealError
	default:
	}
	if w.journal == nil {
		if err := w.createJournal(); err != nil {
			return err
		}
	}
	if w.batchNumber == 0 {
		w.horizon = horizon
	}
	header := appendNumbers(nil, w.run, w.batchNumber, uint64(w.horizon), uint64(horizon))
	for _, part := range [][]byte{append(appendFrameHeader(nil, w.number, header, batch.records), header...), batch.records} {
		if _, err := w.journal.Write(part); err != nil {
			return w.abandonJournal(err)
		}
		w.journalBytes += len(part)
	}
	if err := w.journal.Sync(); err != nil {
		return w.abandonJournal(err)
	}
	w.batchNumber, w.horizon = w.batchNumber+1, horizon
	if w.journalBytes >= w.options.SegmentBytes || time.Since(w.createdAt) >= w.options.SegmentDuration {
		return w.finishJournal()
	}
	return nil
}

func (w *Writer) createJournal() (err error) {
	path := w.directory.getSegmentPath(journalDirectory, w.number)
	w.journal, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, fileMode)
	if err != nil {
		return err
	}
	w.journalBytes, w.createdAt = 0, time.Now()
	if err := atomicfile.SyncParent(path); err != nil {
		return w.abandonJournal(err)
	}
	return nil
}

// abandonJournal leaves the journal to the next Open.
func (w *Writer) abandonJournal(cause error) error {
	err := errors.Join(cause, w.journal.Close())
	w.journal = nil
	return err
}

func (w *Writer) finishJournal() error {
	if err := w.abandonJournal(nil); err != nil {
		return err
	}
	select {
	case w.unsealed <- w.number:
		w.number++
		return nil
	case <-w.sealerDone:
		return w.sealError
	}
}

func (w *Writer) runSealer() {
	defer close(w.sealerDone)
	for number := range w.unsealed {
		w.sealError = w.sealFinishedJournal(number)
		if w.sealError != nil {
			return
		}
	}
}

func (w *Writer) sealFinishedJournal(number uint64) error {
	j, err := w.directory.readJournal(number)
	if err != nil {
		return err
	}
	if j.hasInvalidEnd || len(j.batches) == 0 {
		return fmt.Errorf("%s %w; a restart fetches its changes again", w.directory.getSegmentPath(journalDirectory, number), ErrDamaged)
	}
	if _, err := w.sealJournal(j); err != nil {
		return err
	}
	return w.retireJournal(j, true)
}

func (w *Writer) sealJournal(j *journal) (*segmentInfo, error) {
	info, err := w.sealer.sealJournal(j)
	if err != nil {
		return nil, err
	}
	return info, w.directory.extendCatalog(info, w.warn)
}

// Close seals all segments, and unlocks the archive.
func (w *Writer) Close() (err error) {
	if w.journal != nil {
		err = w.finishJournal()
	}
	close(w.unsealed)
	<-w.sealerDone
	return cmp.Or(err, w.sealError, w.lock.Close())
}
