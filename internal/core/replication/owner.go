package replication

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// commitTimeout is how long a record may wait before the owner aborts it.
	commitTimeout = time.Second
	// abortWriteTimeout is how long an abort may wait for the disk, so that a write fails within 2 s.
	abortWriteTimeout = 800 * time.Millisecond
	// pauseGrace is the lateness that reveals a pause, and the time then left for reading queued acknowledgements.
	pauseGrace = 50 * time.Millisecond
	// reachTimeout is how long the owner accepts records after the last answer of a backup that could
	// commit them. It keeps the promised 1 s where slow retransmissions delay the verdict of silence.
	reachTimeout = 950 * time.Millisecond
	// maxPendingBytes bounds the uncommitted records. It holds a few of the largest requests.
	maxPendingBytes = 24 << 20
)

// The reasons for which an owner refuses a record before it logs or sends anything.
var (
	ErrRecovering  = errors.New("the node is recovering")
	ErrNoBackup    = errors.New("no backup is reachable and caught up, so a write cannot be made durable on two machines")
	ErrDiskStalled = errors.New("the disk is stalled or full")
	ErrOverloaded  = fmt.Errorf("more than %d bytes of writes wait for their commit", maxPendingBytes)
)

// Pending is the caller's state of an appended record.
type Pending interface {
	// Finish is called once, in log order, with nil if the record committed.
	Finish(err error)
}

// Application is the state machine that a log feeds.
type Application interface {
	// PrepareLog checks the adopted records before recovery changes any replica, and returns further
	// framed records that must commit before Activate.
	PrepareLog(records []byte) (missing []byte, err error)
	// Activate ends recovery. Every one of the records is committed.
	Activate(incarnation uint64, records []byte)
	// AppendDeferredRecords may call Append. It runs when a message to a backup is due anyway.
	AppendDeferredRecords()
	// Supersede reports that recovery must start again, above incarnation.
	Supersede(incarnation uint64)
	// Fail reports that the node cannot run with its topology.
	Fail(err error)
}

// Options holds the settings of an Owner; node.Config documents them.
type Options struct {
	Topology                                     *topology.Local
	Logger                                       *slog.Logger
	Nonce, MinIncarnation                        uint64
	Bootstrap, TrustLocalDisk, SendToBothBackups bool
}

type pendingRecord struct {
	Pending
	end        uint64
	appendedAt time.Duration
}

// Owner writes the node's own log.
type Owner struct {
	// AbortCount is the number of aborts since the node started.
	AbortCount uint64

	options     Options
	application Application
	clock       *timer.Clock
	link        *link.Link
	replicas    *Replicas
	replica     *replica

	// recovery is nil once a log is adopted, and isActive is set once its epoch is committed.
	recovery *recovery
	isActive bool
	// isEpochDurable holds back the backups until the owner's own disk has the present header.
	isEpochDurable bool
	// followers holds the configured backups, and former those that must still drop their replica.
	followers, former []*follower
	// primary is the follower that gets each record at once.
	primary   *follower
	lastStamp uint64

	// The log's offsets obey commitEnd <= durableEnd <= queuedEnd <= replica.log.end.
	commitEnd, durableEnd, queuedEnd uint64
	// truncationCount invalidates the disk completions of records that an abort removed.
	truncationCount  uint64
	pending, aborted []pendingRecord
	hasUsedGrace     bool
	// nextRetention is a completed snapshot that waits for the backups before it trims the log.
	nextRetention *wire.Retention

	commitTimer, abortTimer, hedgeTimer timer.Timer
	// reachTimer is armed while a backup is in reach.
	reachTimer    timer.Timer
	data, message []byte
}

// NewOwner returns an owner that waits for Start.
func NewOwner(options Options, application Application, clock *timer.Clock, l *link.Link, replicas *Replicas) *Owner {
	o := &Owner{options: options, application: application, clock: clock, link: l, replicas: replicas, replica: replicas.get(options.Topology.Self.ID)}
	clock.Init(&o.commitTimer, o.checkCommitTimeout)
	// Until the abort is durable a restart revives the records, so they have no commit timeout yet.
	clock.Init(&o.abortTimer, func() { o.failAborted(ErrDiskStalled) })
	clock.Init(&o.hedgeTimer, o.hedge)
	clock.Init(&o.reachTimer, func() {
		// A paused owner asked nothing, so the lack of an answer means nothing.
		if o.reachTimer.Lateness() > pauseGrace {
			o.reachTimer.SetAfter(silenceTimeout)
		} else if len(o.pending) > 0 {
			// Otherwise a retry, or a later request of the same stream, would wait for their commit timeout.
			o.abort()
		}
	})
	return o
}

// CheckWritable returns nil if Append may be called, or the reason for a refusal.
func (o *Owner) CheckWritable() error {
	switch {
	case !o.isActive:
		return ErrRecovering
	case o.replicas.disk.IsStalled():
		return ErrDiskStalled
	case len(o.aborted) > 0 || !o.reachTimer.IsArmed() || !slices.ContainsFunc(o.followers, (*follower).canCommit):
		return ErrNoBackup
	case o.CountPendingBytes() > maxPendingBytes || o.replicas.disk.IsFull():
		return ErrOverloaded
	}
	return nil
}

// CountPendingBytes returns the length of the uncommitted records.
func (o *Owner) CountPendingBytes() uint64 {
	if !o.isActive {
		return 0
	}
	return o.replica.log.end - o.commitEnd
}

// Append adds a record to the log. The next Flush writes and sends it.
func (o *Owner) Append(record []byte, pending Pending) {
	o.data = wire.AppendBytes(o.data[:0], record)
	o.replica.log.append(o.data)
	o.addPending(pending)
}

// AfterCommit finishes pending together with the last record appended, or at once if that has committed.
func (o *Owner) AfterCommit(pending Pending) {
	if len(o.pending) == 0 {
		pending.Finish(nil)
	} else {
		o.addPending(pending)
	}
}

func (o *Owner) addPending(pending Pending) {
	if len(o.pending) == 0 {
		o.commitTimer.SetNoLaterThan(o.clock.Now + commitTimeout)
	}
	o.pending = append(o.pending, pendingRecord{pending, o.replica.log.end, o.clock.Now})
}

// Flush queues the appended records for the disk and sends the backups what they should get now.
func (o *Owner) Flush() {
	if o.recovery != nil {
		return
	}
	if o.isActive && (o.primary.isDue || o.queuedEnd < o.replica.log.end) {
		o.application.AppendDeferredRecords()
	}
	o.queueTail()
	if o.isEpochDurable {
		o.trimLog()
		for _, f := range o.followers {
			f.sendRecords()
		}
	}
}

func (o *Owner) queueTail() {
	end, truncationCount := o.replica.log.end, o.truncationCount
	if o.queuedEnd == end {
		return
	}
	o.data = o.replica.log.read(o.data[:0], o.queuedEnd, end)
	o.replicas.disk.Append(&wire.DiskEntry{Type: wire.EntryAppend, Owner: o.replica.owner, Offset: o.queuedEnd, Data: o.data})
	o.queuedEnd = end
	o.replicas.disk.AfterDurable(func() {
		if o.truncationCount == truncationCount {
			o.durableEnd = end
			o.advanceCommit()
		}
	})
}

func (o *Owner) advanceCommit() {
	var backedEnd uint64
	isBacked := false
	for _, f := range o.followers {
		if f.isInstalled && f.isCounted() {
			backedEnd, isBacked = max(backedEnd, f.received), true
		}
	}
	if !isBacked || !o.isEpochDurable {
		return
	}
	if !o.isActive {
		o.activate()
	}
	for len(o.pending) > 0 && o.pending[0].end <= min(backedEnd, o.durableEnd) {
		record := o.pending[0]
		o.pending[0], o.pending = pendingRecord{}, o.pending[1:]
		o.commitEnd, o.hasUsedGrace = record.end, false
		record.Finish(nil)
	}
}

func (o *Owner) activate() {
	o.isActive = true
	log := &o.replica.log
	o.application.Activate(o.replica.fence.Incarnation, log.read(nil, log.start, log.end))
	for _, f := range o.former {
		f.sendRelease()
	}
}
