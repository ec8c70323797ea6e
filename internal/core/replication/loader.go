package replication

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Loading takes about a second for a million cells, so the next owner of a planned change does it beforehand:
//
//	A -> B  Append(Preloads)        repeated each PreloadPollInterval, while A serves the tile
//	B                               applies the committed records to a state machine that serves nothing
//	B -> A  AppendAck(IsPreloaded)
//	A                               hands over; B's election applies only the rest of the adopted log
//
// Invariant: a preload has read only bytes that the replica has not truncated or replaced since.

const (
	// PreloadPollInterval is how often the owner asks whether a preload is complete.
	PreloadPollInterval = 10 * time.Millisecond
	// A node preloads preloadStepBytes each preloadStepInterval, which takes about half of a core.
	preloadStepBytes    = 24 << 10
	preloadStepInterval = 2 * time.Millisecond
	// loadStepBytes is the step of a load for which clients wait.
	loadStepBytes = 2 * preloadStepBytes
	// A busy loop runs less often than that, so a step grows with the time since the previous one, up to maxStepFactor times.
	// A longer stall of the loop would delay the tiles that the node already owns, and could pass for its failure.
	maxStepFactor = 5
	// It also loads twice what has committed meanwhile, up to maxPreloadStepBytes, so that it outruns the writes.
	maxPreloadStepBytes = 512 << 10
	// preloadRetention is how long a preload that nobody asks for keeps its memory.
	preloadRetention = 2 * time.Second
	// An owner waits at most preloadTimeout for its successor, and not beyond leavingPreloadTimeout after its node has begun to shut down.
	preloadTimeout        = time.Minute
	leavingPreloadTimeout = 700 * time.Millisecond
)

// scaleStep returns the bytes of a step that follows the previous one after elapsed.
func scaleStep(stepBytes int, elapsed time.Duration) int {
	return stepBytes * int(min(max(elapsed/preloadStepInterval, 1), maxStepFactor))
}

// advanceLoads runs in each Flush, for the elections that have been won.
func (h *Host) advanceLoads() {
	budget := scaleStep(loadStepBytes, h.Clock.Now-h.flushedAt)
	h.flushedAt = h.Clock.Now
	for budget > 0 && len(h.loading) > 0 {
		budget -= h.loading[0].continueLoad(budget)
		h.loading = slices.DeleteFunc(h.loading, func(e *election) bool { return e.phase != phaseLoad })
	}
}

// loader applies a log to a state machine in steps.
type loader struct {
	machine StateMachine
	// machine has applied the records up to loadedEnd. partial holds the bytes after that which have been read.
	loadedEnd uint64
	partial   []byte
}

func (d *loader) getReadEnd() uint64 { return d.loadedEnd + uint64(len(d.partial)) }

// loadStep reads up to maxBytes of the log of r as plan would change it, and applies the whole records.
func (d *loader) loadStep(r *replica, plan *splice, maxBytes int) (byteCount int, err error) {
	from := d.getReadEnd()
	to := min(from+uint64(maxBytes), plan.getEnd())
	d.partial = r.readSpliced(d.partial, plan, from, to)
	records := TrimPartialRecord(d.partial)
	err = d.machine.Load(records)
	d.loadedEnd, d.partial = d.loadedEnd+uint64(len(records)), slices.Delete(d.partial, 0, len(records))
	return int(to - from), err
}

// preload is a loader that runs before its election.
type preload struct {
	loader
	loadIdentity
	// It reads until pausesAt, and is dropped at expiresAt.
	pausesAt, expiresAt time.Duration
	// seenEnd is the end of the committed records at the previous step. creditBytes is what their growth still adds to the steps.
	seenEnd, creditBytes uint64
	// isComplete reports that it has once reached the end of the committed records, or has failed.
	isComplete, hasFailed bool
	// isUrgent reports that the owner has been suspected.
	isUrgent bool
}

// loadIdentity is what a state machine was created with.
type loadIdentity struct {
	definition *topology.LocalTile
	// fieldsRevision distinguishes an added field, which changes no definition. start is the offset of the first record.
	fieldsRevision, start uint64
}

func (l *Log) newPreload(definition *topology.LocalTile, machine StateMachine) *preload {
	identity := loadIdentity{definition: definition, fieldsRevision: l.host.Topology.FieldsRevision, start: l.log.start}
	return &preload{loader: loader{machine: machine, loadedEnd: l.log.start}, loadIdentity: identity}
}

// isCurrent reports that p, which may be nil, decodes records as a new state machine for definition would.
func (l *Log) isCurrent(p *preload, definition *topology.LocalTile) bool {
	return p != nil && p.definition == definition && p.fieldsRevision == l.host.Topology.FieldsRevision
}

func (l *Log) isPreloading() bool {
	return l.preload != nil && !l.preload.isComplete && l.host.Clock.Now < l.preload.pausesAt
}

// Preload begins or prolongs the loading of a state machine for definition. It reports whether an owner epoch could begin
// without a long load.
func (l *Log) Preload(definition *topology.LocalTile, newMachine func() StateMachine) bool {
	return !l.needsPreload() || l.runPreload(definition, newMachine, preloadRetention).isComplete
}

func (l *Log) newStateMachine() StateMachine { return l.host.Application.NewStateMachine(l.tile) }

// runPreload lets the preload for definition read for duration.
func (l *Log) runPreload(definition *topology.LocalTile, newMachine func() StateMachine, duration time.Duration) *preload {
	h := l.host
	if l.preload == nil {
		l.promoteStandby()
	}
	if !l.isCurrent(l.preload, definition) {
		l.preload = l.newPreload(definition, newMachine())
	}
	l.preload.pausesAt, l.preload.expiresAt = h.Clock.Now+duration, h.Clock.Now+preloadRetention
	h.preloadTimer.SetNoLaterThan(h.Clock.Now + preloadStepInterval)
	return l.preload
}

// preloadTiles loads, for duration, the tiles that this node would take from c. Each unanswered probe prolongs that a little,
// so a wrong suspicion costs only the work of a few probe intervals. The verdict prolongs it through the election.
func (c *contact) preloadTiles(duration time.Duration) {
	h, count := c.host, 0
	for _, l := range h.logs {
		// The others wait for the electionWindow, and are loaded then.
		if count < electionSlotCount && l.leader.contact == c && l.isFirstCandidate() && l.hasMemoryToLoad() {
			count++
			l.runPreload(h.Topology.TilesByID[l.tile], l.newStateMachine, duration).isUrgent = true
		}
	}
}

func (l *Log) needsPreload() bool {
	return l.tile != topology.StateTile && l.log.end-l.log.start > l.host.MinPreloadBytes
}

func (h *Host) getPreloadBudget() int {
	if len(h.loading) > 0 {
		// Those loads take the time of this step, and clients wait for them.
		return 1
	}
	stepBytes := preloadStepBytes
	if slices.ContainsFunc(h.logs, func(l *Log) bool { return l.preload != nil && l.preload.isUrgent && h.Clock.Now < l.preload.pausesAt }) {
		stepBytes = loadStepBytes
	}
	return scaleStep(stepBytes, preloadStepInterval+h.preloadTimer.Lateness())
}

func (h *Host) advancePreloads() {
	budget, extraBudget := h.getPreloadBudget(), maxPreloadStepBytes
	for _, l := range h.logs {
		p := l.preload
		if p == nil {
			continue
		}
		if h.Clock.Now >= p.expiresAt {
			l.demotePreload()
			continue
		}
		end, _ := l.GetCommitEnd()
		if p.seenEnd != 0 && h.Clock.Now < p.pausesAt {
			p.creditBytes += 2 * (end - min(p.seenEnd, end))
		}
		extraBytes := min(int(p.creditBytes), extraBudget)
		if p.seenEnd = end; budget+extraBytes > 0 && h.Clock.Now < p.pausesAt && !p.hasFailed && p.getReadEnd() < end {
			byteCount, err := p.loadStep(&l.replica, &splice{offset: end}, budget+extraBytes)
			budget, extraBudget, p.hasFailed = max(budget-byteCount, 0), extraBudget-extraBytes, err != nil
		}
		p.creditBytes -= uint64(extraBytes)
		p.isComplete = p.isComplete || p.hasFailed || p.getReadEnd() >= end
		h.preloadTimer.SetNoLaterThan(p.expiresAt)
	}
	if budget == 0 {
		h.preloadTimer.SetAfter(preloadStepInterval)
	}
}

// isValidAfter reports that the replica still continues what the preload has read once it has performed entry.
func (p *preload) isValidAfter(entry *stored.Entry) bool {
	switch entry.Type {
	case stored.EntryInstall:
		return p.isPrefixOf(&splice{Retention: entry.Retention, offset: entry.Offset})
	case stored.EntryTrim:
		return entry.Start <= p.loadedEnd
	}
	return true
}

func (p *preload) isPrefixOf(plan *splice) bool {
	return plan.Start < plan.offset && p.getReadEnd() <= plan.offset
}

// takeLoader returns a loader for the log that plan describes, which continues the preload if that is possible.
func (l *Log) takeLoader(plan *splice) loader {
	if l.preload == nil {
		l.promoteStandby()
	}
	p := l.preload
	l.preload = nil
	if l.isCurrent(p, l.host.Topology.TilesByID[l.tile]) && !p.hasFailed && p.isPrefixOf(plan) {
		return p.loader
	}
	return loader{machine: l.newStateMachine(), loadedEnd: plan.Start}
}

// preloadRequest is the owner's state of its successor's preload.
type preloadRequest struct {
	beganAt, expiresAt time.Duration
	isComplete         bool
}

// prepareSuccessor makes b preload the log, and reports whether the handover may begin.
func (o *Owner) prepareSuccessor(b *backup) bool {
	now, request := o.host.Clock.Now, &b.preload
	if !o.log.needsPreload() {
		return true
	}
	if o.host.isLeaving && now-o.host.leaveBeganAt >= leavingPreloadTimeout {
		return true
	}
	if !o.host.acquirePreloadSlot(b) {
		return false
	}
	if now >= request.expiresAt {
		*request = preloadRequest{beganAt: now}
	}
	request.expiresAt = now + preloadRetention/2
	pollInterval := PreloadPollInterval
	if request.isComplete {
		// These polls only keep the preload, until a handover slot is free.
		pollInterval = reviewInterval
	}
	if now-b.sentAt >= pollInterval {
		b.markDue()
	}
	o.reviewTimer.SetNoLaterThan(now + pollInterval)
	return request.isComplete || now-request.beganAt >= preloadTimeout
}
