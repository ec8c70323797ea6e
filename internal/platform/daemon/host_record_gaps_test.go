package daemon

import (
	"path/filepath"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// A restore adds two gaps, and each restart one more. A discarded copy with a revision below the last passed for an old one.
func TestRecordShowsADiscardedCopyAfterFurtherGaps(t *testing.T) {
	backup := &clusterstate.State{Revision: 2}
	discarded := backup.BeginRevisionAfterGap(1000, nil)
	history := []*clusterstate.State{backup}
	path := filepath.Join(t.TempDir(), "record")
	for gapCount := 1; gapCount <= clusterstate.RecentGapCount; gapCount++ {
		state := history[len(history)-1].BeginRevisionAfterGap(5000, nil)
		history = append(history, state)
		written := hostRecord{origin: 1, mark: clusterstate.NewMark(state, 1), dataDirectory: "/data\n"}
		if err := writeRecord(path, written); err != nil {
			t.Fatal(err)
		}
		record := readRecord(path)
		if record != written || !record.mark.Discards(discarded) {
			t.Fatalf("after %d gaps the record is %v, expected %v, which discards revision %d", gapCount, record, written, discarded.Revision)
		}
		for _, ancestor := range history {
			if record.mark.Discards(ancestor) {
				t.Fatalf("after %d gaps the record discards revision %d, expected it to be an ancestor", gapCount, ancestor.Revision)
			}
		}
	}
}
