package mixing

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// tracker records when each write has reached every live tile, and checks the position that each
// tile shows. It is safe for concurrent use.
type tracker struct {
	line   *line
	isDead []bool

	mutex  sync.Mutex
	writes map[string]*trackedWrite
	// missingKeys lists, for each tile, the keys that it has not shown yet.
	missingKeys [][]string
	latencies   []time.Duration
	err         error
}

type trackedWrite struct {
	sentAt time.Duration
	// position is in the coordinates of tile 0.
	position     int64
	missingCount int
}

func newTracker(l *line, isDead []bool) *tracker {
	return &tracker{line: l, isDead: isDead, writes: map[string]*trackedWrite{}, missingKeys: make([][]string, l.countTiles())}
}

func (t *tracker) addWrite(origin int, key string, position int64, sentAt time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	write := &trackedWrite{sentAt: sentAt, position: t.line.toFirst[origin].Apply(position, 0)}
	for tile, isDead := range t.isDead {
		if !isDead {
			t.missingKeys[tile] = append(t.missingKeys[tile], key)
			write.missingCount++
		}
	}
	t.writes[key] = write
}

func (t *tracker) listMissingKeys(tile int) []string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.missingKeys[tile])
}

func (t *tracker) recordArrival(tile int, key string, position int64, now time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := slices.Index(t.missingKeys[tile], key)
	if index < 0 {
		return
	}
	t.missingKeys[tile] = slices.Delete(t.missingKeys[tile], index, index+1)
	write := t.writes[key]
	if expected := t.line.toFirst[tile].Invert(0).Apply(write.position, 0); position != expected && t.err == nil {
		t.err = fmt.Errorf("tile %d shows position %d for key %q, expected %d", tile, position, key, expected)
	}
	if write.missingCount--; write.missingCount == 0 {
		t.latencies = append(t.latencies, now-write.sentAt)
	}
}

// listLatencies returns, in increasing order, the latencies of the writes that have reached every live tile.
func (t *tracker) listLatencies() ([]time.Duration, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Sorted(slices.Values(t.latencies)), t.err
}
