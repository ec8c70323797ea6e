package replication

import (
	"fmt"
)

// ErrCommitTimeout fails the records that an abort removed.
var ErrCommitTimeout = fmt.Errorf("the write was not durable on two machines within %v", commitTimeout)

func (o *Owner) checkCommitTimeout() {
	switch {
	case len(o.pending) == 0:
	case o.pending[0].appendedAt+commitTimeout > o.clock.Now:
		o.commitTimer.Set(o.pending[0].appendedAt + commitTimeout)
	case o.commitTimer.Lateness() > pauseGrace && !o.hasUsedGrace:
		o.hasUsedGrace = true
		o.commitTimer.SetAfter(pauseGrace)
	default:
		o.abort()
	}
}

// abort removes the uncommitted records. They fail only when the disk has the new epoch, so that a
// restart cannot revive a write whose client was told that it failed.
func (o *Owner) abort() {
	o.options.Logger.Warn("aborting uncommitted records", "record_count", len(o.pending), "commit_timeout", commitTimeout)
	o.queueTail()
	o.AbortCount++
	o.truncationCount++
	o.aborted, o.pending, o.hasUsedGrace = o.pending, nil, false
	o.durableEnd = o.commitEnd
	o.startEpoch(o.replica.header.Backups, o.commitEnd)
	o.abortTimer.SetAfter(abortWriteTimeout)
	o.replicas.disk.AfterDurable(func() { o.failAborted(ErrCommitTimeout) })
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

// Stop fails every uncommitted record with err. Each may still be adopted by the next recovery.
func (o *Owner) Stop(err error) {
	finishAll(&o.aborted, err)
	finishAll(&o.pending, err)
}
