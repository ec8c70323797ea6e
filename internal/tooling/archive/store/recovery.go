package store

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/atomicfile"
)

// recoverSegments seals the journals that an earlier writer has left, as far as they continue the sealed segments.
// The cluster sends the changes of the others again, or reports a gap.
func (w *Writer) recoverSegments() error {
	last, err := w.loadLastSegment()
	if err != nil {
		return err
	}
	numbers, err := w.directory.listSegments(journalDirectory)
	if err != nil {
		return err
	}
	if err := w.checkNoUndescribedTables(last.Number, numbers); err != nil {
		return err
	}
	if err := w.directory.rewriteCatalog(w.warn); err != nil {
		return err
	}
	for _, number := range numbers {
		j, err := w.directory.readJournal(number)
		if err != nil {
			return err
		}
		isNext := number == last.Number+1 && len(j.batches) > 0 && (j.FirstBatch == 0 || j.continues(last))
		if isNext {
			last, err = w.sealJournal(j)
		}
		if err != nil {
			return err
		}
		if err := w.retireJournal(j, number <= last.Number); err != nil {
			return err
		}
	}
	w.number = last.Number + 1
	return w.checkNoUndescribedTables(last.Number, nil)
}

// loadLastSegment returns segment 0 for an archive that has none.
func (w *Writer) loadLastSegment() (*segmentInfo, error) {
	numbers, err := w.directory.listSegments(descriptorDirectory)
	if err != nil || len(numbers) == 0 {
		return new(segmentInfo), err
	}
	number := numbers[len(numbers)-1]
	described, err := w.directory.readDescriptor(number, &w.sealer.cursors)
	if errors.Is(err, ErrDamaged) {
		return nil, fmt.Errorf("%w, and it has the cursors; %s", err, w.describeRepair(number))
	} else if err != nil {
		return nil, err
	}
	return &described.segmentInfo, nil
}

// checkNoUndescribedTables keeps a new segment from replacing a table whose descriptor is lost.
func (w *Writer) checkNoUndescribedTables(lastSealed uint64, journals []uint64) error {
	for _, name := range []string{changesTable, bordersTable} {
		numbers, err := w.directory.listSegments(name)
		if err != nil {
			return err
		}
		for _, number := range numbers {
			if number > lastSealed && !slices.Contains(journals, number) {
				return fmt.Errorf("%s has no descriptor in %s; %s",
					w.directory.getSegmentPath(name, number), w.directory.getPath(descriptorDirectory), w.describeRepair(number))
			}
		}
	}
	return nil
}

func (*Writer) describeRepair(number uint64) string {
	return fmt.Sprintf("restore that file, or move the files */%010d* out of the archive to fetch their changes again", number)
}

// retireJournal deletes a journal, or keeps it in damagedDirectory if it has anything that is not sealed.
func (w *Writer) retireJournal(j *journal, isSealed bool) error {
	path := w.directory.getSegmentPath(journalDirectory, j.Number)
	if !j.hasInvalidEnd && (isSealed || len(j.batches) == 0) {
		return errors.Join(os.Remove(path), atomicfile.SyncParent(path))
	}
	keptPath := w.directory.getPath(damagedDirectory, fmt.Sprintf("%010d-%d", j.Number, time.Now().UnixMicro()))
	if err := os.MkdirAll(w.directory.getPath(damagedDirectory), subdirectoryMode); err != nil {
		return err
	}
	w.warn(fmt.Errorf("%s has an interrupted or damaged part, or follows one, and is kept as %s; its missing changes are fetched again",
		path, keptPath))
	return errors.Join(os.Rename(path, keptPath), atomicfile.SyncParent(path))
}
