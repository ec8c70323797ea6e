package ingest

// A call to an unavailable tile fails only after the client's RetryTimeout, and a round that waited for it would delay the vehicles of
// every other tile. A round therefore takes a write without a timely result for one of unknown outcome, and lets it go on. The tile gets no
// other write meanwhile. If the late write commits, the tile is only slow, and rounds wait for it as long as it stays so and gets writes.

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/client"
)

var errEarlierWrite = fmt.Errorf("%w: an earlier write to the tile has no result yet", client.ErrRefused)

// computeCallTimeout returns how long a round waits for a tile. A single round waits for every result.
func (o Options) computeCallTimeout() time.Duration {
	if o.Interval == 0 {
		return math.MaxInt64
	}
	return max(maxRoundDelay, o.Interval/2)
}

// lateWrites is safe for concurrent use.
type lateWrites struct {
	timeout time.Duration

	mutex sync.Mutex
	// countsByTile counts the writes that go on without a waiting round.
	countsByTile map[string]int
	// slowCommitTimes holds the end of each tile's last write, if that has committed after timeout.
	slowCommitTimes map[string]time.Time
}

func newLateWrites(timeout time.Duration) *lateWrites {
	return &lateWrites{timeout: timeout, countsByTile: map[string]int{}, slowCommitTimes: map[string]time.Time{}}
}

// runWrite returns the error of write, or one that matches client.ErrRefused or client.ErrUnknownOutcome in its place.
func (l *lateWrites) runWrite(tile string, write func() error) error {
	l.mutex.Lock()
	lateCount, isSlow := l.countsByTile[tile], !l.slowCommitTimes[tile].IsZero()
	l.mutex.Unlock()
	if lateCount > 0 {
		return errEarlierWrite
	}
	var err error
	finished, startTime := make(chan struct{}), time.Now()
	go func() {
		defer close(finished)
		err = write()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		delete(l.slowCommitTimes, tile)
		if err == nil && time.Since(startTime) >= l.timeout {
			l.slowCommitTimes[tile] = time.Now()
		}
	}()
	if isSlow {
		<-finished
		return err
	}
	select {
	case <-finished:
		return err
	case <-time.After(l.timeout):
	}
	l.addToCount(tile, 1)
	go func() {
		<-finished
		l.addToCount(tile, -1)
	}()
	return fmt.Errorf("%w: the tile has not answered within %v", client.ErrUnknownOutcome, l.timeout)
}

// forgetSlowTiles follows a round. A tile stops counting as slow once each of feeds has had a round without a write to it.
// A timeout would not do, since the repetition of a late write may wait for its feed, or for a round with slower tiles.
func (l *lateWrites) forgetSlowTiles(feeds []feedState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.slowCommitTimes, func(_ string, commitTime time.Time) bool {
		return !slices.ContainsFunc(feeds, func(feed feedState) bool { return !feed.isAuthoritative || !feed.resultTime.After(commitTime) })
	})
}

func (l *lateWrites) addToCount(tile string, difference int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.countsByTile[tile] += difference
}
