package store

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
)

// explainMissingRecord warns of the damage that may have held a time, or of a name that the archive has at no time. That is no error,
// because the archiver may have yet to watch an overlap that was just added.
func (r *Reader) explainMissingRecord(overlap string, at int64) {
	if r.warnOfRetiredJournals(at); len(r.Warnings) == 0 && !r.mayHaveOverlap(overlap) {
		r.warn(fmt.Errorf("overlap %q: the archive has no record of that overlap at any time; check its name, and which overlaps 'sheaf archive' records", overlap))
	}
}

// warnOfRetiredJournals names the files in damagedDirectory that were open between the last segment before at and a later recovery.
func (r *Reader) warnOfRetiredJournals(at int64) {
	var previousNumber uint64
	for _, segment := range r.segments {
		if segment.Start < at {
			previousNumber = segment.Number
		}
	}
	entries, _ := os.ReadDir(r.directory.getPath(damagedDirectory)) // Most archives lack the directory.
	for _, entry := range entries {
		var number uint64
		var retiredAt int64
		_, err := fmt.Sscanf(entry.Name(), "%d-%d", &number, &retiredAt)
		if err == nil && at <= retiredAt && (number == previousNumber || number == previousNumber+1) {
			r.warn(fmt.Errorf("%s has an interrupted or damaged part, which may have had this time", r.directory.getPath(damagedDirectory, entry.Name())))
		}
	}
}

// mayHaveOverlap reports that a segment has a row of overlap, or cannot be read.
func (r *Reader) mayHaveOverlap(overlap string) (isFound bool) {
	for _, segment := range slices.Backward(r.segments) {
		err := r.visitRowsBackwards(segment.Number, overlap, math.MaxInt64, func(rows []borderRow) bool {
			isFound = len(rows) > 0
			return !isFound
		})
		if isFound || err != nil && !errors.Is(err, os.ErrNotExist) {
			return true
		}
	}
	return false
}
