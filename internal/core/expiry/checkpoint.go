package expiry

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

const (
	// The interval between two checkpoints doubles from stepInterval up to 1/checkpointsPerTTL of the shortest TTL, within
	// these bounds. A shorter one costs an idle tile more commits, and a longer one delays expiries more after a failover.
	minCheckpointInterval = 500 * time.Millisecond
	maxCheckpointInterval = 30 * time.Second
	checkpointsPerTTL     = 32
	// maxAgeCount makes a record about minRecordBytes.
	maxAgeCount = 1536
	// maxUnloggedCount makes a checkpoint due at once, since a handover waits for all stamps that the log lacks.
	maxUnloggedCount = 8 * maxAgeCount
)

// checkpoints holds what the log lacks of the tile time and the stamps.
type checkpoints struct {
	unlogged []*heldValue
	// dueAt is a tile time. interval led to it, and shortestTTL is of all values that the tracker has scheduled.
	dueAt, interval, shortestTTL time.Duration
	isPending                    bool
	// restated holds the values for LogRestatedAges.
	restated []*heldValue
}

func (c *checkpoints) addValue(v *heldValue) {
	if !v.isUnlogged {
		v.isUnlogged, c.unlogged = true, append(c.unlogged, v)
	}
}

// followTTL keeps the next checkpoint within the interval that ttl permits.
func (c *checkpoints) followTTL(ttl, now time.Duration) {
	if c.shortestTTL == 0 || ttl < c.shortestTTL {
		c.shortestTTL, c.interval, c.dueAt = ttl, stepInterval, now+stepInterval
	}
}

func computeHash(key valueKey, timestamp uint64) uint64 {
	var version [16]byte
	binary.LittleEndian.PutUint64(version[:], uint64(key.origin))
	binary.LittleEndian.PutUint64(version[8:], timestamp)
	return xxh3.HashSeed(version[:], key.cell.KeyHash)
}

// reindexLoadedValue must run before v gets timestamp.
func (t *Tracker) reindexLoadedValue(v *heldValue, timestamp uint64) {
	if t.loading == nil {
		t.loading = map[uint64]*heldValue{}
	}
	delete(t.loading, computeHash(v.valueKey, v.timestamp))
	if timestamp != 0 {
		t.loading[computeHash(v.valueKey, timestamp)] = v
	}
}

// LoadAges applies a stored.RecordAges of the log. Tile time falls in it if a log rewrite has restated no stamp, and the next
// owner has loaded only that rewrite. This replica may have loaded the earlier records too, whose stamps then mean nothing.
func (t *Tracker) LoadAges(ages *stored.Ages) {
	recordTime := time.Duration(ages.TileTimeMs) * time.Millisecond
	if recordTime < t.tileTime.elapsed {
		for _, v := range t.values {
			v.isStamped = false
		}
	}
	t.tileTime.elapsed = recordTime
	for _, age := range ages.Values {
		if v := t.loading[age.Hash]; v != nil && !v.isStamped {
			v.stamp, v.isStamped = recordTime-time.Duration(age.AgeMs)*time.Millisecond, true
		}
	}
}

func (t *Tracker) logCheckpointIfDue(now time.Duration) {
	c := &t.checkpoints
	if now < c.dueAt && len(c.unlogged) < maxUnloggedCount || c.isPending || len(t.deadlines) == 0 {
		return
	}
	c.interval = min(2*c.interval, max(c.shortestTTL/checkpointsPerTTL, minCheckpointInterval), maxCheckpointInterval)
	c.dueAt = now + c.interval
	t.logCheckpoint(now)
}

// logCheckpoint appends the tile time, and the first stamps that the log lacks.
func (t *Tracker) logCheckpoint(now time.Duration) {
	c := &t.checkpoints
	count := min(len(c.unlogged), maxAgeCount)
	var logged, waiting []*heldValue
	for _, v := range c.unlogged[:count] {
		switch {
		case v.isStamped && v.cell.IsUnlogged:
			waiting = append(waiting, v)
		case v.isStamped:
			v.isUnlogged, logged = false, append(logged, v)
		default:
			v.isUnlogged = false
		}
	}
	c.unlogged, c.isPending = append(dropFirst(c.unlogged, count), waiting...), true
	continues := count == maxAgeCount && len(waiting) < count
	t.appendRecord(encodeAges(logged, now), func(err error) {
		c.isPending = false
		switch {
		case err != nil:
			for _, v := range logged {
				c.addValue(v)
			}
		case continues && t.owner != nil:
			c.dueAt = now
			t.timer.SetNoLaterThan(t.clock.Now + stepPause)
		}
	})
}

func encodeAges(values []*heldValue, now time.Duration) []byte {
	ages := stored.Ages{TileTimeMs: uint64(now.Milliseconds()), Values: make([]stored.Age, len(values))}
	for index, v := range values {
		ages.Values[index] = stored.Age{Hash: computeHash(v.valueKey, v.timestamp), AgeMs: uint64((now - v.stamp).Milliseconds())}
	}
	return (&stored.Record{Type: stored.RecordAges, Ages: ages}).Append(nil)
}

// PrepareHandover logs a checkpoint now, so that the successor loses only the time of the handover.
func (t *Tracker) PrepareHandover() {
	if len(t.values) == 0 || t.owner.CheckWritable() != nil {
		return
	}
	now := t.advanceTileTime()
	for len(t.arriving) > 0 {
		t.stampArrivals(now)
	}
	for range len(t.checkpoints.unlogged)/maxAgeCount + 1 {
		t.logCheckpoint(now)
	}
}

// RestateAges notes the stamps of a cell that a log rewrite is about to append. LogRestatedAges must follow that record.
func (t *Tracker) RestateAges(c *section.Cell) {
	if c.Field.TTL == 0 {
		return
	}
	for entry := range c.Register().Entries() {
		if v := t.values[valueKey{c, entry.Origin}]; v != nil && v.isStamped {
			t.checkpoints.restated = append(t.checkpoints.restated, v)
		}
	}
}

// LogRestatedAges appends what RestateAges has noted. The log rewrite repeats a step that an abort has removed.
func (t *Tracker) LogRestatedAges() {
	if restated := t.checkpoints.restated; len(restated) > 0 {
		t.checkpoints.restated = nil
		t.owner.AppendRecord(encodeAges(restated, t.advanceTileTime()), func(error) {})
	}
}
