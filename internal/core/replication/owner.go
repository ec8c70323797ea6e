package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/fifo"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxPendingBytes bounds the uncommitted records of a node. It holds a few of the largest requests.
const maxPendingBytes = 24 << 20

// The reasons for which an owner refuses a record before it logs or sends anything, besides ErrNotOwner.
var (
	ErrNoBackup    = errors.New("no backup is reachable and caught up, so a write cannot be made durable on two machines")
	ErrDiskStalled = errors.New("the local disk is slow, stalled or full")
	ErrAborting    = errors.New("earlier writes missed the commit timeout, and their abort waits for the local disk")
	ErrOverloaded  = fmt.Errorf("more than %d bytes of writes wait for their commit", maxPendingBytes)
)

// Pending is the caller's state of an appended record.
type Pending interface {
	// Finish is called once, in log order, with nil if the record committed.
	Finish(err error)
}

type pendingRecord struct {
	Pending
	end        uint64
	appendedAt time.Duration
}

type ownerPhase uint8

const (
	// ownerStarting waits for its first epoch to commit, and for the previous owner's lease to end.
	ownerStarting ownerPhase = iota
	ownerServing
	// ownerHandingOver admits nothing, and waits until its successor has the whole log.
	ownerHandingOver
	ownerStopped
)

type epochState uint8

const (
	// epochWriting waits for the owner's own disk (invariant 5).
	epochWriting epochState = iota
	epochReplicating
	epochCommitted
)

// Owner writes the log of one tile for one owner epoch.
type Owner struct {
	log        *Log
	host       *Host
	machine    StateMachine
	ownerEpoch uint64
	phase      ownerPhase
	epoch      epochState
	// takeoverCount, unless nil, is the counter of Counters that this owner epoch raises once it serves.
	takeoverCount *uint64
	servingSince  time.Duration
	// firstPreferred was the preferred node at servingSince.
	firstPreferred topology.NodeID
	// isShedding reports that this node hands the tile over for its lag, and wasShed that firstPreferred has lost it like that.
	isShedding, wasShed bool
	// isOutranked reports that a replica has a higher fence, so that only a new epoch can use it again.
	isOutranked bool
	// unsyncedHolderCount counts the holders whose addition to the header is not durable yet.
	unsyncedHolderCount int

	backups []*backup
	// primary is the backup that gets each record at once.
	primary *backup

	// The log's offsets obey commitEnd <= durableEnd <= queuedEnd <= log.end.
	commitEnd, durableEnd, queuedEnd uint64
	// compressedEnd is the end of the pages that startPageCompression has passed to a task.
	compressedEnd uint64
	// truncationCount invalidates the disk completions of records that an abort removed.
	truncationCount  uint64
	pending          fifo.Queue[pendingRecord]
	aborted          []pendingRecord
	hasUsedGrace     bool
	transferProgress transferProgress
	// nextRetention is a completed log rewrite that waits for the backups before it trims the log.
	nextRetention *stored.Retention
	// trimDelayBytes bounds the records that this wait retains.
	trimDelayBytes uint64
	trimHolds      trimHolds

	confirmations
	cutOff                   cutOffEvidence
	successor                *backup
	evacuation               evacuation
	isReviewDue, needsReload bool
	returnRequestExpiresAt   time.Duration

	commitTimer, abortTimer, hedgeTimer, reviewTimer timer.Timer
}

func (l *Log) becomeOwner(e *election) {
	h := l.host
	o := &Owner{log: l, host: h, machine: e.machine, ownerEpoch: e.number}
	h.Clock.Init(&o.commitTimer, o.checkCommitTimeout)
	// Until the abort is durable a restart revives the records, so they have no commit timeout yet.
	h.Clock.Init(&o.abortTimer, func() { o.failAborted(ErrDiskStalled) })
	h.Clock.Init(&o.hedgeTimer, o.hedge)
	h.Clock.Init(&o.reviewTimer, o.review)
	h.Clock.Init(&o.confirmTimer, o.handleConfirmTimeout)
	h.Clock.Init(&o.trimHolds.expiryTimer, l.markDirty)
	switch {
	case l.tile == topology.StateTile:
	case l.resignation.Number != 0 && l.resignation.Number == e.parent.Epoch.Number:
		o.takeoverCount = &h.HandoverCount
	case e.parent.Epoch.Number != 0 && l.route.Node != h.Topology.Self || l.hasHadOwner:
		o.takeoverCount = &h.FailoverCount
	}
	header := e.makeHeader(o.ownerEpoch, e.plan.getEnd())
	l.owner, o.commitEnd, o.durableEnd = o, header.BaseLength, header.BaseLength
	l.setRetention(isRetaining(e.machine))
	o.installEpoch(header, e.plan)
	for _, b := range o.backups {
		// The first append then carries what the replica lacks, which saves a round trip.
		if v := e.FindVote(b.node.ID); v != nil {
			b.assumePosition(v.Nonce, getCommonLength(&header, &v.Log.Header, v.Log.End))
		}
	}
	o.choosePrimary()
}

// startEpoch continues the first header.BaseLength bytes of the log in a new epoch.
func (o *Owner) startEpoch(header stored.Header) {
	o.queueTail()
	o.isOutranked = o.isOutranked && header.Epoch.Number == o.log.header.Epoch.Number
	o.installEpoch(header, splice{Retention: o.log.getRetention(), offset: header.BaseLength})
}

func (o *Owner) installEpoch(header stored.Header, plan splice) {
	l := o.log
	l.install(header, plan)
	o.queuedEnd, o.compressedEnd, o.epoch = header.BaseLength, 0, epochWriting
	o.reviewTimer.SetNoLaterThan(o.host.Clock.Now + reviewInterval)
	o.updateBackups()
	for _, b := range o.backups {
		b.resetForEpoch()
	}
	o.host.Disk.AfterDurable(func() {
		if o.phase != ownerStopped && l.header.Epoch == header.Epoch {
			o.epoch = epochReplicating
			o.reviewSoon()
		}
	})
}

// OwnerEpoch returns the number of the epoch with which this node took the tile. It rises with each new owner.
func (o *Owner) OwnerEpoch() uint64 { return o.ownerEpoch }

// CommitEnd returns the end of the committed records.
func (o *Owner) CommitEnd() uint64 { return o.commitEnd }

// Resign ends the owner epoch, so that the tile gets a new one.
func (o *Owner) Resign() { o.log.Outrank(o.ownerEpoch) }

// CheckWritable returns nil if Append may be called, or the reason for a refusal.
func (o *Owner) CheckWritable() error {
	switch {
	case o.phase != ownerServing:
		return ErrNotOwner
	case o.host.Disk.IsStalled():
		return ErrDiskStalled
	case !o.canCommit():
		return ErrNoBackup
	case len(o.aborted) > 0:
		return ErrAborting
	case o.host.pendingBytes > maxPendingBytes || o.host.Disk.IsFull():
		return ErrOverloaded
	}
	return nil
}

func (o *Owner) canCommit() bool {
	if header := &o.log.header; header.IsChanging() && !header.IsCompletedBy(o.canHold) {
		return false
	}
	return slices.ContainsFunc(o.backups, (*backup).canCommit)
}

// canHold reports that member is a holder of the change of voters, or is about to become one.
func (o *Owner) canHold(member stored.Member) bool {
	b := o.findBackup(member.Node)
	return member.IsHolder || b != nil && b.nonce == member.Nonce && b.canAcknowledge()
}

// CountPendingBytes returns the length of the uncommitted records.
func (o *Owner) CountPendingBytes() uint64 { return o.log.log.end - o.commitEnd }

// Append adds a record to the log. The next Flush writes and sends it.
func (o *Owner) Append(record []byte, pending Pending) {
	assert(o.phase == ownerServing, "only a serving owner appends")
	h := o.host
	h.data = codec.AppendBytes(h.data[:0], record)
	o.log.log.append(h.data)
	h.pendingBytes += uint64(len(h.data))
	o.addPending(pending)
	o.startPageCompression()
	o.log.markDirty()
}

// AfterCommit finishes pending together with the last record appended, or at once if that has committed.
func (o *Owner) AfterCommit(pending Pending) {
	if o.pending.Len() == 0 {
		pending.Finish(nil)
	} else {
		o.addPending(pending)
	}
}

func (o *Owner) addPending(pending Pending) {
	now := o.host.Clock.Now
	if o.pending.Len() == 0 {
		o.commitTimer.SetNoLaterThan(now + commitTimeout)
		o.hedgeTimer.Set(now + o.getHedgeDelay())
	}
	o.pending.Push(pendingRecord{pending, o.log.log.end, now})
}

// isFenced reports that the owner has fenced itself for its next epoch, so the present one gets no further.
func (o *Owner) isFenced() bool { return o.log.fence.Number > o.log.header.Epoch.Number }

func (o *Owner) flush() {
	if o.phase == ownerServing {
		o.machine.PrepareSend(o.queuedEnd < o.log.log.end)
	}
	if o.isReviewDue || o.phase == ownerHandingOver {
		if o.review(); o.phase == ownerStopped {
			return
		}
	}
	o.queueTail()
	if o.epoch != epochWriting && !o.isFenced() {
		o.trimLog()
		for _, b := range o.backups {
			b.sendRecords()
		}
	}
}

func (o *Owner) queueTail() {
	l, h, end := o.log, o.host, o.log.log.end
	if o.queuedEnd == end {
		return
	}
	h.data = l.log.read(h.data[:0], o.queuedEnd, end)
	entry := stored.Entry{Type: stored.EntryAppend, Tile: l.tile, Offset: o.queuedEnd, CommitEnd: l.commitEnd, Data: h.data}
	o.queuedEnd = end
	h.ownerWrites.AppendEntry(&entry, ownerWrite{o, end, o.truncationCount}, o.getMaxDiskDelay())
}

// ownerWrite is a disk write of an owner's log up to end.
type ownerWrite struct {
	owner                *Owner
	end, truncationCount uint64
}

func (w ownerWrite) complete() {
	if o := w.owner; o.truncationCount == w.truncationCount {
		o.durableEnd = w.end
		o.advanceCommit()
	}
}

func (o *Owner) advanceCommit() {
	var backedEnd uint64
	isBacked := false
	for _, b := range o.backups {
		if b.isInstalled && b.isVerified() {
			backedEnd, isBacked = max(backedEnd, b.received), true
		}
	}
	if !isBacked || o.log.header.IsChanging() || o.epoch == epochWriting || o.phase == ownerStopped {
		return
	}
	if o.epoch != epochCommitted {
		o.commitEpoch()
	}
	o.recordTransferProgress(backedEnd, o.host.Clock.Now)
	for o.pending.Len() > 0 && o.pending.Oldest().end <= min(backedEnd, o.durableEnd) {
		record := o.pending.Pop()
		o.host.pendingBytes -= record.end - o.commitEnd
		o.commitEnd, o.log.commitEnd, o.hasUsedGrace = record.end, record.end, false
		record.Finish(nil)
	}
	if o.pending.Len() == 0 {
		o.hedgeTimer.Stop()
	} else if backedEnd > o.durableEnd {
		o.host.Disk.EndDeferral()
	}
	o.log.markDirty()
}

func (o *Owner) commitEpoch() {
	assert(!o.log.header.IsChanging(), "nothing commits during a change of voters")
	o.epoch, o.log.commitEnd = epochCommitted, o.commitEnd
	for _, b := range o.backups {
		b.markDue()
	}
	o.review()
}

// beginServing runs once the first epoch has committed and no earlier owner can still have a lease.
func (o *Owner) beginServing() {
	l := o.log
	o.phase, o.servingSince, o.firstPreferred = ownerServing, o.host.Clock.Now, o.log.route.Node.ID
	o.recordTakeover()
	if o.takeoverCount == &o.host.FailoverCount {
		o.host.ChangeCounts[l.failoverCause]++
	}
	l.noteCommitted(&l.header)
	if o.takeoverCount != nil {
		*o.takeoverCount++
	}
	o.host.Logger.Info("owns a tile", "tile", l.getName(), "epoch", o.ownerEpoch, "is_failover", o.takeoverCount == &o.host.FailoverCount)
	for _, b := range o.backups {
		b.markDue()
	}
	o.updateConfirmations()
	o.machine.Activate(o)
}

// stop fails every uncommitted record with cause. Each may still be adopted by the next owner.
func (o *Owner) stop(cause error) {
	wasActive := o.phase != ownerStarting
	o.queueTail()
	o.phase = ownerStopped
	o.host.pendingBytes -= o.CountPendingBytes()
	for _, t := range []*timer.Timer{&o.commitTimer, &o.abortTimer, &o.hedgeTimer, &o.reviewTimer, &o.confirmTimer, &o.trimHolds.expiryTimer} {
		t.Stop()
	}
	o.primary.primaryCount--
	for _, b := range o.backups {
		b.remove()
	}
	if wasActive {
		o.host.Logger.Info("no longer owns a tile", "tile", o.log.getName(), "epoch", o.ownerEpoch)
		o.machine.Deactivate()
	}
	finishAll(&o.aborted, cause)
	finishAll(new(o.pending.PopAll()), cause)
	o.finishConfirmations(o.waiters.Len(), false)
}
