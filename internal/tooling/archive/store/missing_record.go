package store

import (
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"
)

// watchStartDuration is how long a new archive may lack an overlap because its watch has yet to start.
const watchStartDuration = 2 * time.Second

// ErrUnknownOverlap is the error for a name that an intact archive has at no time.
var ErrUnknownOverlap = errors.New("the archive has no record of that overlap at any time")

// explainMissingRecord warns of the damage that may have held a time, or returns an error if the name of the overlap is the cause.
func (r *Reader) explainMissingRecord(overlap string, at int64) error {
	r.warnOfRetiredJournals(at)
	var recordedDuration time.Duration
	for _, segment := range r.segments {
		recordedDuration += time.Duration(segment.End-segment.Start) * time.Microsecond
	}
	if recordedDuration < watchStartDuration || len(r.Warnings) > 0 || r.mayHaveOverlap(overlap) {
		return nil
	}
	return fmt.Errorf("overlap %q: %w; check its name, and which overlaps 'sheaf archive' records", overlap, ErrUnknownOverlap)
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
