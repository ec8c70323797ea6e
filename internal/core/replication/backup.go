package replication

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/groupcommit"
	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// stagedLog collects a log that will replace a replica once it is complete (invariant 1).
type stagedLog struct {
	header stored.Header
	splice
}

func (h *Host) handleAppend(from sender, body []byte) error {
	var request wire.Append
	if err := request.Decode(body); err != nil || !from.admitAppend(time.Duration(request.RequestTime), body) {
		return err
	}
	return h.storeAppend(from, request)
}

// storeAppend extends or replaces a replica, and acknowledges once that is durable.
func (h *Host) storeAppend(from sender, request wire.Append) error {
	if h.isUndefined(request.Tile) || h.Disk.IsFull() {
		return nil
	}
	l, epoch := h.GetLog(request.Tile), request.Header.Epoch
	switch l.noteSender(from); {
	case epoch.Number == 0:
		return codec.ErrMalformed
	case request.MinRevision > h.Topology.Revision || l.isRemoved(request.MinRevision):
		// The datagram has made one of the two nodes ask for the later cluster state.
		l.ignoredOwner = from
		return nil
	case l.isForkedAppend(from, &request):
		l.handleFork(from, request.IsCommitted)
		return nil
	case epoch.Number < max(l.fence.Number, l.getMinEpoch()):
		from.send(l.describe(&wire.Query{}).Append(nil))
		return nil
	case l.isReleased() || epoch.Compare(l.header.Epoch) < 0 || l.staged != nil && epoch.Compare(l.staged.header.Epoch) < 0:
		return nil
	case l.awaitsConfirmedOwner(&request):
		return nil
	case l.contradictsLog(&request):
		from.getPeerClock().hasForked = true
		return nil
	case l.needsHeaderBeforeFence(&request):
		from.send((&wire.AppendAck{Tile: l.tile, Epoch: epoch, NeedsHeader: true, Grant: from.makeGrant(request.RequestTime)}).Append(nil))
		return nil
	}
	// A number has one winner, so a fence for another candidate with this number binds nothing any longer.
	if fence := (stored.Fence{Number: epoch.Number, Candidate: from.getProcess()}); fence != l.fence {
		l.becomeBackup(ErrNotOwner)
		l.raiseFence(fence)
	}
	switch {
	case from.isSilent():
		// An owner that cannot hear this node still sends appends, which must not end the election.
		from.beginProbing()
		l.campaign()
	case l.resignation.Number != epoch.Number:
		l.follow(from)
	}
	h.BackupAppendCount++
	l.setRetention(request.RetainsTrimmed)
	if l.mayHaveGranted, l.mayLeave = true, request.MayLeave; request.IsCommitted {
		// An owner serves only once the leases of its predecessors have ended.
		l.leaseEnd = 0
	}

	ack := wire.AppendAck{Tile: l.tile, Epoch: epoch, IsEmpty: l.isEmpty(), Grant: from.makeGrant(request.RequestTime)}
	if epoch == l.header.Epoch && request.Start <= l.log.end && l.staged == nil {
		l.extend(&request, &ack)
	} else {
		l.stage(&request, &ack)
	}
	header := &l.header
	if l.staged != nil {
		header = &l.staged.header
	}
	if request.IsCommitted && header.Epoch == epoch && l.committedEpoch != epoch {
		l.noteCommitted(header)
		h.Application.ObserveOwner(l.tile, from.node.ID, header.OwnerEpoch)
	}
	ack.CanOwn, ack.IsChanging = l.canOwn(), ack.IsInstalled && l.header.IsChanging()
	if request.Preloads && ack.CanOwn && ack.IsInstalled && (!l.lacksContentMemory() || from.isLeaving() && l.hasMemoryToLoad()) {
		ack.IsPreloaded = l.Preload(h.Topology.TilesByID[l.tile], l.newStateMachine)
	}
	ack.Memory = l.describeMemory(&request, &ack)
	ack.Memory.LacksRetainedLog = l.lacksRetainedLog()
	h.pendingAcks.Add(pendingAck{from.contact, ack, h.Clock.Now})
	return nil
}

// requestIgnoredAppend makes the owner repeat an append that preceded its revision, without the backoff of its timeouts.
func (l *Log) requestIgnoredAppend() {
	if l.ignoredOwner.contact != nil && l.ignoredOwner == l.leader {
		l.leader.send((&wire.Query{Tile: l.tile, Round: leaderCheckRound}).Append(nil))
	}
	l.ignoredOwner = sender{}
}

// pendingAck is an acknowledgement that waits for the disk.
type pendingAck struct {
	receiver   *contact
	ack        wire.AppendAck
	receivedAt time.Duration
}

func (p pendingAck) send() {
	h := p.receiver.host
	if h.Disk.HasStalled() && h.Clock.Now-p.receivedAt < groupcommit.StallTimeout {
		// The owner takes a timely acknowledgement as proof that the disk works, so this one waits for a whole write.
		h.Disk.Append(&stored.Entry{Type: stored.EntryEmpty})
		h.Disk.AfterDurable(p.send)
		return
	}
	p.receiver.attachLagNotice()
	h.message = p.ack.Append(h.message[:0])
	p.receiver.send(h.message)
}

// selectNewData returns the part of a request that follows the bytes before end.
func selectNewData(request *wire.Append, end uint64) (data []byte, hasGap bool) {
	if request.Offset > end {
		return nil, true
	}
	return request.Data[min(end-request.Offset, uint64(len(request.Data))):], false
}

func (l *Log) extend(request *wire.Append, ack *wire.AppendAck) {
	if request.HasHeader && l.header.IsChanging() && !request.Header.IsChanging() {
		l.replaceHeader(request.Header)
	}
	data, hasGap := selectNewData(request, l.log.end)
	if len(data) > 0 {
		l.write(stored.Entry{Type: stored.EntryAppend, Offset: l.log.end, CommitEnd: request.CommitEnd, Data: data})
	}
	if request.Start > l.log.start && request.RewriteEnd <= l.log.end {
		l.write(stored.Entry{Type: stored.EntryTrim, Retention: request.Retention})
	}
	l.raiseCommitEnd(request.CommitEnd)
	ack.IsInstalled, ack.HasGap, ack.Next = true, hasGap, l.log.end
}

func (l *Log) stage(request *wire.Append, ack *wire.AppendAck) {
	if l.staged == nil || l.staged.header.Epoch != request.Header.Epoch || l.staged.getEnd() < request.Start {
		if !request.HasHeader {
			ack.NeedsHeader = true
			return
		}
		l.restage(request)
	}
	staged := l.staged
	data, hasGap := selectNewData(request, staged.getEnd())
	staged.data = append(staged.data, data...)
	ack.HasGap, ack.Next = hasGap, staged.getEnd()
	if ack.Next < max(staged.header.BaseLength, staged.RewriteEnd) {
		l.stageData(&staged.splice, max(request.CommitEnd, staged.header.BaseLength))
		return
	}
	if self := l.host.self; staged.header.GetMember(self.Node).Process == self {
		staged.header.AddHolder(self.Node)
	}
	l.install(staged.header, staged.splice)
	l.raiseCommitEnd(request.CommitEnd)
	ack.IsInstalled = true
}

// restage begins to collect the log of request. It keeps what it has collected of an ancestor, so that a
// series of aborts or elections cannot keep a replica from catching up.
func (l *Log) restage(request *wire.Append) {
	plan := l.planSplice(&request.Header, request.Retention)
	if old := l.staged; old != nil {
		common := getCommonLength(&request.Header, &old.header, old.getEnd())
		if common > plan.offset && common >= max(old.offset, request.Start) {
			plan = old.splice
			plan.truncate(common)
		}
	}
	l.staged = &stagedLog{request.Header, plan}
}

// handleQuery answers a query or a request for a fence, even for a tile of which the node has no record.
func (h *Host) handleQuery(from sender, body []byte) error {
	var query wire.Query
	// A node that could not store a fence stays out of the first round too, or a candidate would rely on it.
	if err := query.Decode(body); err != nil || h.isUndefined(query.Tile) || h.Disk.IsStalled() || query.Number != 0 && h.Disk.IsFull() {
		return err
	}
	if !from.checkClock(query.SenderTime, maxReordering) {
		return nil
	}
	l := h.GetLog(query.Tile)
	if l.noteSender(from); query.Resignation.Number > l.resignation.Number {
		l.resignation = query.Resignation
	}
	// The check begins with the first round, so that it has ended by the fence. The queries of other checks begin none.
	if query.Round != diskCheckRound && !l.checkDisksFor(from, query.Number) && query.Number != 0 {
		return nil
	}
	if query.Number != 0 {
		l.grantFence(from, &query)
		answer := l.describe(&query).Append(nil)
		h.Disk.AfterDurable(func() { from.send(answer) })
		return nil
	}
	hasResigned := l.resignation.Number != 0 && l.resignation.Number == l.fence.Number
	switch {
	case l.owner != nil:
		l.owner.handleQuery(from)
	case query.IsOwner:
	case l.leader.contact != nil && (l.leader.contact == from.contact || hasResigned):
		l.loseLeader()
	case l.election != nil:
		l.election.handleQuery(from)
	case l.leader.contact != nil && query.Suspect == l.leader.node.ID:
		l.leader.confirmSilence()
	default:
		l.Suspect()
	}
	from.send(l.describe(&query).Append(nil))
	return nil
}

// grantFence accepts only a greater number. The candidate then has one failure timeout for its first append.
func (l *Log) grantFence(from sender, query *wire.Query) {
	if query.Number > max(l.fence.Number, l.getMinEpoch()) {
		l.follow(from)
		l.raiseFence(stored.Fence{Number: query.Number, Candidate: from.getProcess()})
		l.electionTimer.SetAfter(l.host.FailureTimeout)
	}
}

func (l *Log) describe(query *wire.Query) *wire.Answer {
	h := l.host
	answer := &wire.Answer{
		Tile: l.tile, Round: query.Round, Fence: l.fence, MinEpoch: l.getMinEpoch(), Log: l.getState(), DiskID: h.diskID, Lost: l.lost,
		IsOwner: l.owner != nil, HasHadOwner: l.hasHadOwner, HasLeader: l.leader.contact != nil || l.election != nil && l.election.phase > phaseMinEpoch,
		CanOwn: l.canOwn() && !h.Topology.IsDrained(h.Topology.Self) && l.isHealthyEnough(), LeaseWait: max(l.leaseEnd-h.Clock.Now, 0),
		Memory:      wire.ReplicaMemory{LacksContentMemory: l.lacksContentMemory()},
		MinRevision: l.getMinRevision(), Placement: l.listPlacement(), IsFounder: h.isFounder && l.route != nil && l.route.IsNew && l.route.CreatedRevision == 0,
		Comparison: l.makeComparison(query.Committed), IsDiskTrusted: h.TrustLocalDisk, SenderTime: h.getSenderTime(),
	}
	if suspect := h.getContact(query.Suspect); suspect != nil {
		suspect.suspect()
		answer.FindsSuspectSilent = suspect.isSilent()
	}
	return answer
}

type fetchReply struct {
	round, offset uint64
	transfer      *link.Transfer
}

// handleFetch returns a part of a replica to the candidate that has fenced it.
func (h *Host) handleFetch(from sender, body []byte) error {
	var fetch wire.Fetch
	if err := fetch.Decode(body); err != nil || h.isUndefined(fetch.Tile) {
		return err
	}
	l := h.GetLog(fetch.Tile)
	if previous := l.fetchReply; previous.transfer.IsActive() && previous.round == fetch.Round && previous.offset >= fetch.Offset {
		return nil
	}
	l.fetchReply.transfer.Cancel()
	fetch.Data = nil
	if l.fence == (stored.Fence{Number: fetch.Number, Candidate: from.getProcess()}) && l.log.start <= fetch.Offset && fetch.Offset < l.log.end {
		fetch.Data = l.log.read(nil, fetch.Offset, min(fetch.Offset+uint64(h.Link.GetCatchUpSize()), l.log.end))
	}
	l.fetchReply = fetchReply{fetch.Round, fetch.Offset, h.Link.SendCatchUp(from.peer, fetch.Append(nil, wire.TypeFetchReply), false)}
	return nil
}

// drop deletes the log, and keeps the fence.
func (l *Log) drop() {
	if previous := l.host.getContact(l.fence.Candidate.Node); previous != nil {
		previous.ownChangeCount++
	}
	l.becomeBackup(ErrNotOwner)
	l.staged = nil
	l.write(stored.Entry{Type: stored.EntryInstall})
	l.loseLeader()
}
