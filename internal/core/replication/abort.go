package replication

import (
	"fmt"
	"time"
)

const (
	// commitTimeout is how long a record may wait before the owner aborts it.
	commitTimeout = time.Second
	// abortWriteTimeout is how long an abort may wait for the disk, so that a write fails within 2 s.
	abortWriteTimeout = 200 * time.Millisecond
	// pauseGrace is the lateness that reveals a pause, and the time then left for reading queued acknowledgements.
	pauseGrace = 50 * time.Millisecond
)

// ErrCommitTimeout fails the records that an abort removed.
var ErrCommitTimeout = fmt.Errorf("the write was not durable on two machines within %v", commitTimeout)

var errLocalCommitTimeout = fmt.Errorf("%w: the local disk had not synced it", ErrCommitTimeout)

// transferProgress is the latest acknowledgement of further bytes of a record that needs several appends.
type transferProgress struct {
	backedEnd uint64
	ackedAt   time.Duration
}

// recordTransferProgress restarts the commit timeout of such a record and of those behind it, since each retry would
// otherwise be aborted in turn. The server still ends each call at its deadline, and a retry learns the outcome.
func (o *Owner) recordTransferProgress(backedEnd uint64, ackedAt time.Duration) {
	if o.pending.Len() == 0 {
		return
	}
	end, previousEnd := o.pending.Oldest().end, max(o.transferProgress.backedEnd, o.commitEnd)
	if end-o.commitEnd > maxAppendSize && end <= o.durableEnd && backedEnd > previousEnd {
		o.transferProgress = transferProgress{backedEnd, max(ackedAt, o.transferProgress.ackedAt)}
	}
}

// recordFragmentProgress counts the acknowledged fragments too, since one append can take longer than the commit timeout.
func (o *Owner) recordFragmentProgress() {
	for _, b := range o.backups {
		if b.isVerified() && b.transfer.IsActive() {
			missingBytes, progressAt := b.transfer.GetProgress()
			o.recordTransferProgress(b.next-min(missingBytes, b.next), progressAt)
		}
	}
}

func (o *Owner) getCommitDeadline() time.Duration {
	return max(o.pending.Oldest().appendedAt, o.transferProgress.ackedAt) + commitTimeout
}

func (o *Owner) checkCommitTimeout() {
	o.recordFragmentProgress()
	switch {
	case o.pending.Len() == 0:
	case o.getCommitDeadline() > o.host.Clock.Now:
		o.commitTimer.Set(o.getCommitDeadline())
	case o.commitTimer.Lateness() > pauseGrace && !o.hasUsedGrace:
		o.hasUsedGrace = true
		o.commitTimer.SetAfter(pauseGrace)
	case o.hasWorstDisk() && o.chooseSuccessor() != nil:
		o.resign(o.chooseSuccessor().node)
	default:
		o.abort()
	}
}

// abort removes the uncommitted records, and keeps the epoch's number, voters and nonces. The records fail
// only when the disk has the new epoch, so that this node cannot revive a write that it reported as failed.
func (o *Owner) abort() {
	h, header := o.host, o.log.header
	cause := ErrCommitTimeout
	if o.pending.Len() > 0 && o.durableEnd < o.pending.Oldest().end {
		cause = errLocalCommitTimeout
	} else if partners := o.listHealthPartners(); len(partners) > 0 {
		// A backup that answers probes but no append is silent for canCommit, so that must not be the condition.
		h.Health.NoteAbort(partners)
	}
	h.Logger.Warn("aborting uncommitted records", "tile", o.log.getName(), "record_count", o.pending.Len(), "cause", cause)
	o.queueTail()
	if o.log.committedEpoch == header.Epoch {
		o.log.headerBeforeAbort = new(header)
	}
	h.AbortCount++
	h.pendingBytes -= o.CountPendingBytes()
	o.truncationCount++
	o.aborted, o.hasUsedGrace = append(o.aborted, o.pending.PopAll()...), false
	o.durableEnd, o.transferProgress = o.commitEnd, transferProgress{}
	header.BaseLength, header.Ancestors = o.commitEnd, listAncestors(&header, o.commitEnd)
	header.Epoch.AbortCount++
	o.startEpoch(header)
	o.abortTimer.SetAfter(abortWriteTimeout)
	h.Disk.AfterDurable(func() { o.failAborted(cause) })
}

func (o *Owner) failAborted(err error) {
	o.abortTimer.Stop()
	finishAll(&o.aborted, err)
}

func finishAll(list *[]pendingRecord, err error) {
	records := *list
	*list = nil
	for _, record := range records {
		record.Finish(err)
	}
}
