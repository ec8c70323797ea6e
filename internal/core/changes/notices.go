package changes

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	// noticeDelay lets the notice of an expiry that the tile has learned leave with other records.
	noticeDelay = 20 * time.Millisecond
	// maxPendingNoticeBytes bounds the uncommitted notices, so that they cannot make a write miss its commit timeout.
	maxPendingNoticeBytes = 64 << 10
	// noticeOverheadBytes is the encoding of a stored.Expiry without its key.
	noticeOverheadBytes = 18
)

// Notices logs a stored.RecordExpiries for each value of the tile's own that becomes expired in its cells, by its own timer or a
// neighbour's. The load of a log repeats those changes, so a new owner logs the notices that its predecessor has not. It may repeat
// one whose expiry the predecessor had shown without logging it.
type Notices struct {
	tile *section.Tile
	// queue holds the expiries without a notice, in order.
	queue []stored.Expiry
	// loaded numbers the expiries without a notice until Start. early holds the timestamps whose notices precede their expiry in the log.
	loaded       map[stored.Expiry]int
	loadedCount  int
	early        map[*section.Cell]uint64
	pendingBytes int
	// owner is nil unless the notices run.
	owner Owner
	clock *timer.Clock
	timer timer.Timer
}

// Follow must precede the load of tile. It keeps the handler that the tile has.
func (n *Notices) Follow(tile *section.Tile) {
	next := tile.OnExpiringChange
	n.tile = tile
	tile.OnExpiringChange = func(c *section.Cell, previous cell.Register) {
		next(c, previous)
		n.handleChange(c, previous)
	}
}

func findOwnEntry(c *section.Cell, register cell.Register) cell.Entry {
	for entry := range register.Entries() {
		if entry.Origin == c.Strip.Origin {
			return entry
		}
	}
	return cell.Entry{}
}

func mayExpire(entry cell.Entry, timestamp uint64) bool {
	return entry.Timestamp == timestamp && entry.IsLive() && !entry.IsExpired
}

func (n *Notices) handleChange(c *section.Cell, previous cell.Register) {
	after, noticedTimestamp := findOwnEntry(c, c.Register()), n.early[c]
	if noticedTimestamp != 0 && !mayExpire(after, noticedTimestamp) {
		delete(n.early, c)
	}
	// A log rewrite restates an expired value without the state before it.
	if !after.IsExpired || after.Timestamp == noticedTimestamp || !mayExpire(findOwnEntry(c, previous), after.Timestamp) {
		return
	}
	switch expiry := (stored.Expiry{Strip: c.Strip.StoredID, Key: c.Key, Timestamp: after.Timestamp}); {
	case n.clock == nil:
		if n.loaded == nil {
			n.loaded = map[stored.Expiry]int{}
		}
		n.loadedCount++
		n.loaded[expiry] = n.loadedCount
	case n.owner != nil:
		n.queue = append(n.queue, expiry)
		n.timer.SetNoLaterThan(n.clock.Now + noticeDelay)
	}
}

// Load applies a stored.RecordExpiries.
func (n *Notices) Load(record *stored.Record) {
	for _, expiry := range record.Expiries {
		delete(n.loaded, expiry)
		strip := n.tile.StripsByStoredID[expiry.Strip]
		if strip == nil {
			continue
		}
		c := strip.FindCell([]byte(expiry.Key))
		if c == nil || !mayExpire(findOwnEntry(c, c.Register()), expiry.Timestamp) {
			continue
		}
		if n.early == nil {
			n.early = map[*section.Cell]uint64{}
		}
		n.early[c] = expiry.Timestamp
	}
}

// Start follows the load.
func (n *Notices) Start(owner Owner, clock *timer.Clock) {
	n.queue = slices.SortedFunc(maps.Keys(n.loaded), func(a, b stored.Expiry) int { return cmp.Compare(n.loaded[a], n.loaded[b]) })
	n.owner, n.clock, n.loaded = owner, clock, nil
	clock.Init(&n.timer, n.Flush)
	if len(n.queue) > 0 {
		n.timer.SetAfter(0)
	}
}

// Stop ends the timer. The next owner finds the remaining expiries in the log.
func (n *Notices) Stop() {
	n.owner = nil
	n.timer.Stop()
}

// Flush appends the next notices, if the tile accepts records.
func (n *Notices) Flush() {
	if len(n.queue) == 0 {
		return
	}
	n.timer.SetAfter(retryInterval)
	if n.pendingBytes >= maxPendingNoticeBytes || n.owner.CheckWritable() != nil {
		return
	}
	count, byteCount := 0, 0
	for ; count < len(n.queue) && n.pendingBytes+byteCount < maxPendingNoticeBytes; count++ {
		byteCount += noticeOverheadBytes + len(n.queue[count].Key)
	}
	expiries := n.queue[:count:count]
	n.queue, n.pendingBytes = n.queue[count:], n.pendingBytes+byteCount
	if len(n.queue) == 0 {
		n.queue = nil
	}
	n.owner.AppendRecord(&stored.Record{Type: stored.RecordExpiries, Time: n.clock.Wall, Expiries: expiries}, func(err error) {
		n.pendingBytes -= byteCount
		if err != nil && n.owner != nil {
			n.queue = append(expiries, n.queue...)
			n.timer.SetNoLaterThan(n.clock.Now + retryInterval)
		}
	})
}

// IsBehind reports that a log rewrite must wait. It would restate an expired value, and so hide the expiry from the next owner.
func (n *Notices) IsBehind() bool { return len(n.queue) > 0 }
