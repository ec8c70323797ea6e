package replication

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// adoption is the state of a won election, until the new epoch is on its way to the disk.
type adoption struct {
	members []stored.Member
	// source has the greatest log, and parent is that log's header.
	source quorum.Vote
	parent stored.Header
	// plan collects what the own replica lacks.
	plan splice
	// lossRecordsLength is that of the end of plan which appendLossRecords has added.
	lossRecordsLength uint64
	// prefetched is a part of the log of prefetchSource, which that process sent once it was fenced.
	prefetched     wire.Fetch
	prefetchSource stored.Process
	loader
}

func (e *election) beginAdoption(members []stored.Member) {
	l := e.log
	source, parent := findParent(&e.Ballot)
	e.members, e.source, e.parent = members, *source, parent
	if o := l.owner; o != nil {
		assert(source.Process == l.host.self, "an owner that has seen no later epoch has the greatest log")
		l.endElection()
		o.startEpoch(e.makeHeader(o.ownerEpoch, l.log.end))
		return
	}
	e.phase, e.attemptCount, e.plan = phaseFetch, 0, l.planSplice(&parent, source.Log.Retention)
	if parent.Epoch.Number == 0 {
		e.plan.data = e.seed.Records
	}
	if e.isNextPart(e.prefetchSource, &e.prefetched) {
		e.addPart(&e.prefetched)
	}
	e.continueFetch()
}

// prefetch asks, together with the fence, for what the answers of phaseQuery show the own replica to lack. The
// backup that gets its records in batches nearly always lacks some, and would otherwise need another round trip.
func (e *election) prefetch() {
	source, parent := findParent(&e.queried)
	if plan := e.log.planSplice(&parent, source.Log.Retention); source.Process != e.log.host.self && plan.getEnd() < source.Log.End {
		e.sendFetch(e.log.host.getContact(source.Node), plan.getEnd())
	}
}

func (e *election) sendFetch(source *contact, offset uint64) {
	source.send((&wire.Fetch{Tile: e.log.tile, Round: e.round, Number: e.number, Offset: offset}).Append(nil, wire.TypeFetch))
}

func (e *election) isNextPart(from stored.Process, reply *wire.Fetch) bool {
	return from == e.source.Process && reply.Offset == e.plan.getEnd() && reply.Offset < e.source.Log.End
}

func (e *election) addPart(reply *wire.Fetch) {
	e.plan.data = append(e.plan.data, reply.Data[:min(uint64(len(reply.Data)), e.source.Log.End-reply.Offset)]...)
}

func (e *election) makeHeader(ownerEpoch, length uint64) stored.Header {
	l := e.log
	return stored.Header{
		Epoch: stored.Epoch{Number: e.number}, OwnerEpoch: ownerEpoch, BaseLength: length, Members: e.members,
		Revision:  max(e.parent.Revision, l.route.Revision),
		Ancestors: listAncestors(&e.parent, min(length-e.lossRecordsLength, e.source.Log.End)),
		Branches:  e.listBranches(length),
	}
}

func (e *election) continueFetch() {
	l := e.log
	if e.plan.getEnd() >= e.source.Log.End {
		e.beginLoad()
		return
	}
	if l.stageData(&e.plan, e.source.Log.End) {
		l.staged = nil
	}
	source := l.host.getContact(e.source.Node)
	e.sendFetch(source, e.plan.getEnd())
	// The timeout doubles only at every third attempt, because the source may be an owner that resigned for its lossy links.
	e.retryTimer.SetAfter(source.roundTrip.GetTimeout(e.attemptCount/3 + 1))
}

func (h *Host) handleFetchReply(from sender, body []byte) error {
	var reply wire.Fetch
	if err := reply.Decode(body); err != nil {
		return err
	}
	switch e := h.GetLog(reply.Tile).election; {
	case e == nil || reply.Round != e.round:
	case e.phase == phaseFence:
		reply.Data = slices.Clone(reply.Data)
		e.prefetched, e.prefetchSource = reply, from.getProcess()
	case e.phase != phaseFetch || !e.isNextPart(from.getProcess(), &reply):
	case len(reply.Data) == 0:
		e.restart()
	default:
		e.addPart(&reply)
		e.attemptCount = 0
		e.continueFetch()
	}
	return nil
}

// beginLoad applies the log before the epoch starts, so that a topology that cannot hold it changes no replica.
func (e *election) beginLoad() {
	l, h := e.log, e.log.host
	if !l.canOwn() {
		e.restart()
		return
	}
	e.phase, e.loader = phaseLoad, l.takeLoader(&e.plan)
	e.retryTimer.Stop()
	// The shortest load goes first, so that a large tile does not delay those that fail over with it.
	h.loading = append(h.loading, e)
	slices.SortStableFunc(h.loading, func(a, b *election) int { return cmp.Compare(a.plan.getEnd()-a.loadedEnd, b.plan.getEnd()-b.loadedEnd) })
}

// continueLoad applies about maxBytes, starts the epoch after the last record, and returns the bytes applied.
func (e *election) continueLoad(maxBytes int) int {
	if e.phase != phaseLoad {
		return 0
	}
	l, h, plan := e.log, e.log.host, &e.plan
	byteCount, err := e.loadStep(&l.replica, plan, maxBytes)
	if err != nil {
		h.Logger.Error("cannot own a tile, because the topology would drop stored data", "tile", l.getName(), "error", err)
		l.loadError = fmt.Errorf("the topology would drop stored data: %w", err)
		e.beginRound()
		return 0
	}
	if e.getReadEnd() < plan.getEnd() {
		return byteCount
	}
	// The epoch ends the log before a record that is incomplete.
	plan.truncate(e.loadedEnd)
	if err := e.appendLossRecords(); err != nil {
		h.Logger.Error("cannot own a tile after a loss of its data", "tile", l.getName(), "error", err)
		l.loadError = err
		e.beginRound()
		return 0
	}
	l.endElection()
	l.leaseEnd = max(l.leaseEnd, e.GetLatestLeaseExpiry())
	l.becomeOwner(e)
	return byteCount
}
