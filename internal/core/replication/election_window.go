package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/fifo"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A tile costs its new owner about a millisecond, so thousands of elections at once would stop the event loop for seconds. The peers
// would find the node silent and take its tiles, with the same effect on them (journal/decisions/election-window.md). An election
// therefore needs a slot for the queries of its first phase, and keeps that until the tile has an owner that serves:
//
//  1. The next election begins when one has ended, so the pace is that of the slowest node among the replicas.
//  2. A slot expires, so that elections which lack a quorum block no others. Their repeats may fill only half of the window.
//  3. An election that a rival's query reaches needs no free slot. The rival would otherwise win in place of the better
//     candidate, and its own window bounds such queries.
//
// The window only delays messages, which no invariant depends on.

const (
	// electionSlotCount exceeds the elections that the failure of a site causes at a node of 80 tiles.
	electionSlotCount = 128
	// electionSlotDuration exceeds an election across sites.
	electionSlotDuration = 200 * time.Millisecond
)

type electionWindow struct {
	// electing lists the replicas that have taken a slot, oldest first.
	electing []*Log
	// firstAttempts holds the waiting elections of tiles that have just lost their owner, and laterAttempts all others.
	firstAttempts, laterAttempts fifo.Queue[*election]
	// slotTimer only causes a Flush.
	slotTimer timer.Timer
}

func (l *Log) holdsElectionSlot() bool {
	return l.host.Clock.Now < l.slotExpiresAt && (l.election != nil || l.owner != nil && l.owner.phase == ownerStarting)
}

func (h *Host) releaseElectionSlots() {
	h.electing = slices.DeleteFunc(h.electing, func(l *Log) bool {
		if !l.holdsElectionSlot() {
			l.slotExpiresAt = 0
		}
		return l.slotExpiresAt == 0
	})
}

func (e *election) takeSlot() {
	l, h := e.log, e.log.host
	if l.slotExpiresAt == 0 {
		h.electing = append(h.electing, l)
	}
	l.slotExpiresAt, e.isQueued = h.Clock.Now+electionSlotDuration, false
}

// acquireSlot reports whether the election may send the queries of phaseQuery. If not, admitElections sends them later.
func (e *election) acquireSlot() bool {
	l, h := e.log, e.log.host
	if e.isQueued || l.tile == topology.StateTile || l.holdsElectionSlot() {
		return !e.isQueued
	}
	queue, slotCount := &h.firstAttempts, electionSlotCount
	if e.missCount > 0 || l.owner != nil {
		queue, slotCount = &h.laterAttempts, electionSlotCount/2
	}
	if queue.Len() == 0 && len(h.electing) < slotCount {
		e.takeSlot()
		return true
	}
	e.isQueued, e.queuedAt = true, h.Clock.Now
	queue.Push(e)
	return false
}

// admitElections runs in each Flush.
func (h *Host) admitElections() {
	h.releaseElectionSlots()
	h.admitQueue(&h.firstAttempts, electionSlotCount)
	h.admitQueue(&h.laterAttempts, electionSlotCount/2)
	if h.firstAttempts.Len()+h.laterAttempts.Len() > 0 {
		h.slotTimer.Set(h.electing[0].slotExpiresAt)
	}
}

func (h *Host) admitQueue(queue *fifo.Queue[*election], slotCount int) {
	for queue.Len() > 0 && len(h.electing) < slotCount {
		queue.Pop().leaveQueue()
	}
}

// leaveQueue sends the queries that the election has waited to send, unless it has ended or gone on without them.
func (e *election) leaveQueue() {
	wasQueued := e.isQueued
	e.isQueued = false
	if !wasQueued || e.phase != phaseQuery || e.round == 0 {
		return
	}
	e.takeSlot()
	if e.log.host.Clock.Now-e.queuedAt > electionSlotDuration {
		// The tile may have got an owner since the earlier answers, which would let this candidate depose it.
		e.beginRound()
	} else {
		e.sendQueries()
	}
}
