package directory

// A late owner delays the calls and the exchanges of all its tiles, at every node that deals with it. Queries for each tile would
// multiply its load and that of its backups. A node therefore asks about the tiles of one owner in rounds, which share their
// datagrams and have a budget. A replica remembers who has asked, and tells that node as soon as it has taken the tile. The end of a
// failover thus waits for no round.

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Priority decides which part of the budget a query may use.
type Priority uint8

const (
	// PriorityUrgent is for an owner that has only just fallen silent. A failover may wait for the query.
	PriorityUrgent Priority = iota
	// PriorityRoutine is for an owner that still answers, or whose replicas have been asked already.
	PriorityRoutine
	priorityCount
)

const (
	// RoundInterval is the time in which the budget of one owner gains a round.
	RoundInterval = 500 * time.Millisecond
	// MaxRoundCount is the size of that budget. Routine queries use only routineRoundCount of it.
	MaxRoundCount, routineRoundCount = 12, 4
	// MaxRoundTileCount queries fit in one datagram.
	MaxRoundTileCount = 48
	// Within the budget, rounds are half of their series' age apart. maxRoundGap continues the owner's test of its client port.
	minRoundGap, maxRoundGap = 20 * time.Millisecond, 75 * time.Millisecond
	// queryLifetime is how long a query waits for a round, and how long a replica remembers its sender.
	queryLifetime = 4 * RoundInterval
)

// query is the part of an Entry that waits for a round.
type query struct {
	// queuedAt holds the time of the latest call of Locate with each priority.
	queuedAt [priorityCount]time.Duration
	// isQueued reports which queues of the present owner list the entry.
	isQueued [priorityCount]bool
	class    wire.Class
	sentAt   time.Duration
}

// isRemembered reports that the tile's replicas should hold an inquiry of this node.
func (q *query) isRemembered(now time.Duration) bool {
	return q.sentAt != 0 && now-q.sentAt < queryLifetime
}

// queuedEntry is outdated once the entry has another node or epoch.
type queuedEntry struct {
	entry *Entry
	node  topology.NodeID
	epoch uint64
}

func (q queuedEntry) isOutdated() bool { return q.entry.Node.ID != q.node || q.entry.Epoch != q.epoch }

// locator sends the queries about the tiles of one owner.
type locator struct {
	directory                  *Directory
	queues                     [priorityCount][]queuedEntry
	budget                     timer.TokenBucket
	seriesBeganAt, lastRoundAt time.Duration
	// firstQueriesUntil is queryLifetime after the news that a queried tile has a later owner.
	firstQueriesUntil  time.Duration
	areFirstQueriesDue bool
	roundTimer         timer.Timer
}

// inquiry is a query that this node has received.
type inquiry struct {
	peer       *link.Peer
	receivedAt time.Duration
}

// Locate asks a tile's replicas for a later owner, unless that was requested within minInterval. The queries travel in the class of
// the message that got no answer, if its budget allows: a higher one would lengthen the queue that may have delayed that message.
func (d *Directory) Locate(entry *Entry, class wire.Class, priority Priority, minInterval time.Duration) {
	now := d.clock.Now
	if queuedAt := entry.queuedAt[priority]; queuedAt != 0 && now-queuedAt < minInterval {
		return
	}
	if slices.Contains(entry.Route.Replicas, d.local.Self) {
		d.handler.HandleSuspicion(entry.Route.ID)
	}
	l := d.getLocator(entry.Node.ID)
	if entry.queuedAt[priority], entry.class = now, class; !entry.isQueued[priority] {
		entry.isQueued[priority] = true
		l.queues[priority] = append(l.queues[priority], queuedEntry{entry, entry.Node.ID, entry.Epoch})
	}
	l.areFirstQueriesDue = l.areFirstQueriesDue || now < l.firstQueriesUntil && !entry.isRemembered(now)
	l.scheduleRound()
}

func (d *Directory) getLocator(owner topology.NodeID) *locator {
	l := d.locators[owner]
	if l == nil {
		l = &locator{directory: d, budget: timer.TokenBucket{Capacity: MaxRoundCount, Interval: RoundInterval}, lastRoundAt: d.clock.Now - RoundInterval}
		d.clock.Init(&l.roundTimer, l.runRound)
		d.locators[owner] = l
	}
	return l
}

// cancelQueries precedes a change of the entry's node or epoch.
func (d *Directory) cancelQueries(entry *Entry) {
	if l := d.locators[entry.Node.ID]; l != nil && entry.isRemembered(d.clock.Now) {
		l.firstQueriesUntil, l.areFirstQueriesDue = d.clock.Now+queryLifetime, true
		l.scheduleRound()
	}
	entry.query = query{}
}

// getAvailableTime returns when the budget has a round for priority.
func (l *locator) getAvailableTime(priority Priority) time.Duration {
	if priority == PriorityRoutine {
		return l.budget.GetAvailableTime(MaxRoundCount - routineRoundCount)
	}
	return l.budget.GetAvailableTime(0)
}

func (l *locator) scheduleRound() {
	now := l.directory.clock.Now
	for priority, queue := range l.queues {
		if len(queue) == 0 {
			continue
		}
		dueAt := l.lastRoundAt + min(max((l.lastRoundAt-l.seriesBeganAt)/2, minRoundGap), maxRoundGap)
		if l.areFirstQueriesDue {
			l.roundTimer.SetNoLaterThan(max(now, l.lastRoundAt+minRoundGap))
		}
		l.roundTimer.SetNoLaterThan(max(now, dueAt, l.getAvailableTime(Priority(priority))))
	}
}

func (l *locator) runRound() {
	now := l.directory.clock.Now
	if now-l.lastRoundAt > 2*maxRoundGap {
		l.seriesBeganAt = now
	}
	l.lastRoundAt = now
	if now >= l.getAvailableTime(PriorityRoutine) || len(l.queues[PriorityUrgent]) > 0 && now >= l.getAvailableTime(PriorityUrgent) {
		l.sendBudgetedQueries()
	}
	if l.areFirstQueriesDue && now < l.firstQueriesUntil {
		l.sendFirstQueries()
	}
	l.areFirstQueriesDue = false
	l.scheduleRound()
}

// dequeue reports whether the query is still needed.
func (l *locator) dequeue(queued queuedEntry, priority Priority) bool {
	if queued.isOutdated() {
		return false
	}
	now, entry := l.directory.clock.Now, queued.entry
	entry.isQueued[priority] = false
	return now-entry.queuedAt[priority] < queryLifetime && entry.sentAt != now
}

func (l *locator) sendBudgetedQueries() {
	tileCount := 0
	for priority := range priorityCount {
		queue := l.queues[priority]
		for ; len(queue) > 0 && tileCount < MaxRoundTileCount; queue = queue[1:] {
			if l.dequeue(queue[0], priority) {
				l.directory.sendQuery(queue[0].entry, true)
				tileCount++
			}
		}
		l.queues[priority] = append(l.queues[priority][:0], queue...)
	}
	if tileCount > 0 {
		l.budget.TakeToken(l.directory.clock.Now, 0)
	}
}

// sendFirstQueries covers the tiles whose replicas do not remember this node, since those may have lost their owner too.
// It is outside the budget, and spares the owner.
func (l *locator) sendFirstQueries() {
	now := l.directory.clock.Now
	for priority := range priorityCount {
		l.queues[priority] = slices.DeleteFunc(l.queues[priority], func(queued queuedEntry) bool {
			isRemembered := queued.entry.isRemembered(now)
			if !isRemembered && l.dequeue(queued, priority) {
				l.directory.sendQuery(queued.entry, false)
			}
			return !isRemembered || queued.isOutdated()
		})
	}
}

func (d *Directory) sendQuery(entry *Entry, includesOwner bool) {
	entry.sentAt = d.clock.Now
	class := entry.class
	for _, node := range entry.Route.Replicas {
		if node.ID == d.local.Self.ID || node.ID == entry.Node.ID && !includesOwner || d.local.NodesByID[node.ID] == nil {
			continue
		}
		if !d.link.Budgets[class].IsAvailable() {
			class = wire.ClassCommit
		}
		d.link.Send(d.link.GetPeer(node.ID), class, d.encode(entry, wire.TypeLocate))
	}
}

// recordInquiry makes Announce tell peer too, if this node takes the tile within queryLifetime.
func (d *Directory) recordInquiry(entry *Entry, peer *link.Peer) {
	now := d.clock.Now
	entry.inquiries = slices.DeleteFunc(entry.inquiries, func(i inquiry) bool { return i.peer == peer || now-i.receivedAt >= queryLifetime })
	entry.inquiries = append(entry.inquiries, inquiry{peer, now})
}

// takeInquirers returns the nodes that have asked about the tile within queryLifetime.
func (d *Directory) takeInquirers(entry *Entry) (nodes []*topology.Peer) {
	for _, i := range entry.inquiries {
		if node := d.local.NodesByID[i.peer.ID]; node != nil && d.clock.Now-i.receivedAt < queryLifetime {
			nodes = append(nodes, node)
		}
	}
	entry.inquiries = nil
	return nodes
}
