package client

// A request waits in its connection during a dial, and behind a full window. If one of its calls expires meanwhile, the unsent
// requests of its tile return to the queue, which fails that call alone. The later ones return too, since they may name its sequence.
// A repeated attempt keeps its sequence and its members. Once all of its calls have expired, it returns to the next retry round, which fails it.

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

// isRecallable reports that no node can have received the sequence of an unsent attempt.
func (a writeAttempt) isRecallable() bool {
	return a.request != nil && a.request.producer != nil && !a.isRepeated && a.request.fencedRequest == nil
}

func (r *writeRequest) hasExpiredCall(now time.Time) bool {
	if r.members == nil {
		return r.writer.checkQueued(r, now) != nil
	}
	return slices.ContainsFunc(r.members, func(member *writeRequest) bool { return member.hasExpiredCall(now) })
}

func (a writeAttempt) isExpiredRepetition(now time.Time) bool {
	if a.request == nil || !a.isRepeated {
		return false
	}
	isLive := func(member *writeRequest) bool { return !member.hasExpiredCall(now) }
	return a.request.hasExpiredCall(now) && !slices.ContainsFunc(a.request.members, isLive)
}

// recallExpiredWrites precedes takeWrites.
func (c *connection) recallExpiredWrites() {
	writers := c.listWritersWithExpiredCalls()
	if len(writers) == 0 {
		return
	}
	// Under a lasting backlog each batch recalls every busy tile. The rotation lets each of them lead a batch.
	for _, writer := range append(writers[1:], writers[0]) {
		writer.recallAttempts(c)
	}
	c.grantTurns()
}

// listWritersWithExpiredCalls also drops the unsent attempts that were abandoned, whose calls have failed or been retried.
func (c *connection) listWritersWithExpiredCalls() (writers []*tileWriter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	q := &c.writes
	if q.unsent.Len() == 0 || q.inFlightBytes >= multiplex.WriteWindowBytes {
		return nil
	}
	now, hasAbandoned := time.Now(), false
	for _, attempt := range q.listUnsentAttempts() {
		hasAbandoned = hasAbandoned || attempt.request == nil
		if attempt.request == nil || slices.Contains(writers, attempt.request.writer) {
			continue
		}
		if attempt.isRecallable() && attempt.request.hasExpiredCall(now) || attempt.isExpiredRepetition(now) {
			writers = append(writers, attempt.request.writer)
		}
	}
	if hasAbandoned {
		q.removeUnsentAttempts(func(attempt writeAttempt) bool { return attempt.request == nil })
	}
	return writers
}

func (q *writeQueue) listUnsentAttempts() []writeAttempt {
	return q.attempts.list()[q.sentCount-q.firstIndex:]
}

// removeUnsentAttempts removes the selected attempts with their frames, and returns their requests.
func (q *writeQueue) removeUnsentAttempts(isSelected func(writeAttempt) bool) (removed []*writeRequest) {
	frames, attempts, keptBytes, keptCount := q.unsent.Bytes(), q.listUnsentAttempts(), 0, 0
	remainingFrames := frames
	for _, attempt := range attempts {
		if isSelected(attempt) {
			removed = append(removed, attempt.request)
		} else {
			keptBytes += copy(frames[keptBytes:], remainingFrames[:attempt.size])
			attempts[keptCount] = attempt
			keptCount++
		}
		remainingFrames = remainingFrames[attempt.size:]
	}
	clear(attempts[keptCount:])
	q.attempts.items = q.attempts.items[:len(q.attempts.items)-len(removed)]
	q.unsent.Truncate(keptBytes)
	return removed
}

// recallAttempts returns the writer's unsent first attempts on c to its queue, and its expired repetitions to the failed requests.
func (w *tileWriter) recallAttempts(c *connection) {
	w.mutex.Lock()
	defer w.unlockAndReport()
	c.mutex.Lock()
	recalled := c.writes.removeUnsentAttempts(func(attempt writeAttempt) bool { return attempt.isRecallable() && attempt.request.writer == w })
	now := time.Now()
	repeated := c.writes.removeUnsentAttempts(func(attempt writeAttempt) bool {
		return attempt.isExpiredRepetition(now) && attempt.request.writer == w
	})
	c.mutex.Unlock()
	if len(recalled)+len(repeated) == 0 {
		return
	}
	for _, request := range repeated {
		w.attemptCount--
		w.repeatedCount--
		w.route.cancelAttempt()
		request.isRepeated, request.attemptedAt = false, time.Time{}
		w.addFailedRequest(request)
	}
	freedBytes := 0
	for _, request := range slices.Backward(recalled) {
		producer := request.producer
		freedBytes += len(request.body)
		w.attemptCount--
		w.route.cancelAttempt()
		w.releaseSequence(request, false)
		producer.reuseSequence(request.sequence)
		w.requeue(request)
	}
	w.restoreCallOrder()
	w.scheduleRetryRound()
	// The writer keeps its share of a backlogged connection.
	w.postponeForTurn()
	w.turn.remainingBytes = freedBytes
	w.sendQueued(time.Now())
	w.turn.remainingBytes = 0
}

// reuseSequence takes a released sequence that was never sent. As a gap it would occupy the window until all before it have ended.
func (p *producer) reuseSequence(sequence uint64) {
	if sequence == p.nextSequence-1 && sequence > p.fencedSequence {
		p.nextSequence, p.oldestSequence = sequence, min(p.oldestSequence, sequence)
	}
}

// cancelAttempt replaces endAttempt for an attempt that was never sent.
func (r *route) cancelAttempt() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.countEndedAttempt()
}
