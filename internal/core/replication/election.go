package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// roundAttemptCount is the number of timeouts after which a round starts again, since its answers are old.
	roundAttemptCount = 4
	// maxFetchAttemptCount is the number of unanswered fetches after which the election starts again.
	maxFetchAttemptCount = 16
	// maxBlockedMissCount bounds the backoff while a node answers that it has a leader, which may fail at any time.
	maxBlockedMissCount = 4
	// minTurnTimeoutCount is the least wait for a better candidate, in round trip timeouts. It covers its two
	// rounds and two fsyncs where the failure timeout is shorter.
	minTurnTimeoutCount = 3
	// slowRivalDelay exceeds the longest delay of a restart, with a query's timeout.
	slowRivalDelay = time.Second
	// trustDelay is how long Options.TrustLocalDisk still waits for the missing voter.
	trustDelay = time.Second
)

type electionPhase uint8

const (
	// phaseQuery collects nonces and raises no fence, so one bad link cannot depose a working owner.
	phaseQuery electionPhase = iota
	// phaseMinEpoch is skipped unless the quorum needs a wiped voter.
	phaseMinEpoch
	phasePersistFence
	phaseFence
	phaseFetch
	phaseLoad
	phaseEnded
)

// election is one node's attempt to start an epoch: as a new owner, or as the owner for a change of voters.
type election struct {
	log   *Log
	phase electionPhase
	quorum.Ballot
	// round identifies the queries of this phase. number is 0 in phaseQuery.
	round, number uint64
	// revision is that of the node's cluster state when phaseQuery last began.
	revision uint64
	targets  []*contact
	// queried holds the answers of phaseQuery. A fenced answer counts only from one of those processes.
	queried quorum.Ballot
	// attemptCount counts the timeouts of this phase, and missCount those of the election, for the backoff.
	attemptCount, missCount int
	retryTimer              timer.Timer
	isDelayReported         bool
	// isQueued reports that the queries wait for the electionWindow, since queuedAt.
	isQueued bool
	queuedAt time.Duration
	// restartCount widens the delay of restart. missCount would not do, since it also rises while a failed node is awaited.
	restartCount int
	// sentAt is the time of the latest sendQueries.
	sentAt time.Duration
	// nextRepeatAt limits the queries that each node's own queries cause.
	nextRepeatAt map[*contact]time.Duration
	// quorumSeenAt is when the candidate began to wait for a better one, or 0.
	quorumSeenAt time.Duration
	change       quorum.VoterChange
	seed         Seed
	// waitReason says what the election waits for, unless it is an answer.
	waitReason string
	// lostMachine was declared lost at declaredAt, during this election, and need not hold a replica; see getLostMachine.
	lostMachine string
	declaredAt  time.Duration

	minEpochCheck
	adoption
}

func (l *Log) beginElection() {
	e := &election{log: l, nextRepeatAt: map[*contact]time.Duration{}}
	if l.election = e; l.owner != nil {
		e.change, _ = l.owner.chooseChange()
	}
	l.host.Clock.Init(&e.retryTimer, e.handleTimeout)
	e.beginRound()
}

func (e *election) end() {
	e.phase = phaseEnded
	e.retryTimer.Stop()
}

// drawRound returns a random value other than 0, leaderCheckRound and diskCheckRound.
func (h *Host) drawRound() uint64 { return h.Random.Uint64() | 2 }

func (e *election) beginRound() {
	e.phase, e.round, e.number, e.attemptCount = phaseQuery, e.log.host.drawRound(), 0, 0
	e.Ballot, e.targets, e.minEpochCheck, e.adoption = quorum.Ballot{}, e.log.listReplicas(), minEpochCheck{}, adoption{}
	e.revision = e.log.host.Topology.Revision
	e.addOwnVote()
	e.sendQueries()
}

// addOwnVote describes the replica as it is now, since an owner appends and aborts during its election.
func (e *election) addOwnVote() {
	l, h := e.log, e.log.host
	e.SetVote(quorum.Vote{Process: h.self, Answer: l.describe(&wire.Query{}), ReceivedAt: h.Clock.Now})
	e.TrustsCandidate = h.TrustLocalDisk && !l.hasHadOwner && !l.isEmpty() && h.Clock.Now-h.startedAt >= trustDelay
}

func (e *election) sendQuery(c *contact) {
	l := e.log
	query := wire.Query{Tile: l.tile, IsOwner: l.owner != nil, Round: e.round, Number: e.number, Suspect: e.change.Removed, Resignation: l.resignation, Committed: l.getComparableRange()}
	if previous := l.host.getContact(l.fence.Candidate.Node); previous != nil && previous.isSilent() {
		query.Suspect = previous.node.ID
	}
	if l.owner != nil && query.Suspect == 0 {
		query.Suspect = l.owner.findSilentVoter()
	}
	query.SenderTime = l.host.getSenderTime()
	c.send(query.Append(nil))
}

// sendQueries asks the nodes that have not answered, or that still follow a leader.
func (e *election) sendQueries() {
	if e.phase == phaseQuery && !e.acquireSlot() {
		e.retryTimer.Stop()
		return
	}
	var timeout time.Duration
	h, previousSentAt := e.log.host, e.sentAt
	if e.sentAt = h.Clock.Now; e.phase == phaseQuery && e.log.owner == nil {
		// A node that has failed in its own election must not block this one with its last answer.
		e.Votes = slices.DeleteFunc(e.Votes, func(v quorum.Vote) bool { return v.HasLeader && v.Process != h.self && v.ReceivedAt < previousSentAt })
	}
	for _, c := range e.targets {
		if v := e.FindVote(c.node.ID); v == nil || e.phase == phaseQuery && v.HasLeader {
			e.sendQuery(c)
		}
		if !c.isSilent() || timeout == 0 {
			timeout = max(timeout, c.roundTrip.GetTimeout(e.missCount/2+1))
		}
	}
	e.retryTimer.SetAfter(max(timeout, h.FailureTimeout/silenceProbeCount))
}

func (e *election) handleTimeout() {
	e.attemptCount++
	if e.missCount++; e.missCount >= roundAttemptCount && e.log.owner == nil && !e.isDelayReported {
		e.isDelayReported = true
		e.log.host.Application.ReportDelayedElection(e.log.tile)
	}
	for _, c := range e.targets {
		if e.dependsOn(c) {
			c.suspect()
		}
	}
	switch {
	case e.phase == phaseFetch && e.attemptCount < maxFetchAttemptCount:
		e.continueFetch()
	case e.phase == phaseMinEpoch && e.attemptCount < roundAttemptCount:
		e.sendMinEpochQueries()
	case e.phase != phaseFetch && e.attemptCount < roundAttemptCount:
		e.sendQueries()
		e.advance()
	case e.log.owner != nil:
		e.log.endElection()
		e.log.owner.reviewTimer.SetAfter(reviewInterval)
	case e.phase == phaseFetch:
		// The source answers, but its log does not arrive. This node would rank first again, so it lets both others take their turns.
		e.restart()
		e.retryTimer.SetAfter(slowRivalDelay + topology.BackupCount*e.log.host.FailureTimeout)
	default:
		e.beginRound()
	}
}

// dependsOn reports that the election has begun to fence, and waits for a message from c.
func (e *election) dependsOn(c *contact) bool {
	return e.phase == phaseFence && e.FindVote(c.node.ID) == nil || e.phase == phaseFetch && e.source.Node == c.node.ID
}

// restart begins a new round after a random delay, which separates two candidates that have refused each other.
func (e *election) restart() {
	h := e.log.host
	e.phase, e.round, e.attemptCount = phaseQuery, 0, roundAttemptCount
	e.retryTimer.SetAfter(time.Duration(h.Random.Int64N(int64(h.FailureTimeout/silenceProbeCount) << min(e.restartCount, 4))))
	e.restartCount++
}

// yieldOnSlowDisk lets a better rival restart first. The random delay separates no candidates whose fsyncs outlast it.
func (e *election) yieldOnSlowDisk(rival topology.NodeID) {
	if l := e.log; l.host.Health.IsDiskSuspected() && l.scoreCandidate(rival) > l.scoreCandidate(l.host.self.Node) {
		e.retryTimer.SetAfter(slowRivalDelay)
	}
}

// handleQuery asks a node again that has just shown that it runs and has no leader.
func (e *election) handleQuery(from sender) {
	// Only the nodes that answered in time are fenced. If one of them has a stalled disk, from can take its place.
	if e.phase == phaseFence && e.attemptCount > 0 && e.queried.FindVote(from.node.ID) == nil && !from.isSilent() && slices.Contains(e.log.listReplicas(), from.contact) {
		e.beginRound()
		return
	}
	if e.phase != phaseQuery || e.round == 0 {
		return
	}
	if e.isQueued {
		e.leaveQueue()
		return
	}
	if v := e.FindVote(from.node.ID); v == nil || v.HasLeader || v.Nonce != from.nonce || v.Lost != e.log.lost {
		// Two nodes that both lack an answer would otherwise query each other at the speed of the network.
		if now := e.log.host.Clock.Now; now >= e.nextRepeatAt[from.contact] {
			e.nextRepeatAt[from.contact] = now + time.Millisecond
			e.sendQuery(from.contact)
		}
	}
}

func (h *Host) handleAnswer(from sender, body []byte) error {
	answer := new(wire.Answer)
	if err := answer.Decode(body); err != nil || h.isUndefined(answer.Tile) {
		return err
	}
	maxDelay := maxReordering
	if answer.Fence.Candidate == h.self {
		// The answer may have waited for the disk.
		maxDelay = lostTimeMargin
	}
	if !from.checkClock(answer.SenderTime, maxDelay) {
		return nil
	}
	l := h.GetLog(answer.Tile)
	if l.noteSender(from); answer.Log.Header.Epoch.Number != 0 && l.isRemoved(answer.Log.Header.Revision) {
		return nil
	}
	if l.isForkedAnswer(from, answer) {
		if l.handleFork(from, answer.HasHadOwner); l.hasHadOwner || answer.HasHadOwner {
			return nil
		}
	}
	if l.isOrphaned(answer) {
		h.Logger.Info("dropping a replica that the restored cluster has never placed", "tile", l.getName())
		l.drop()
		return nil
	}
	switch e := l.election; {
	case l.owner != nil && max(answer.Log.Header.Epoch.Number, answer.MinEpoch) > l.header.Epoch.Number:
		l.stepDown()
	case e != nil && e.round == answer.Round && e.round != 0:
		e.handleAnswer(from, answer)
	case l.owner != nil && answer.Fence.Number > l.header.Epoch.Number:
		l.owner.isOutranked = true
		l.owner.review()
	case answer.Round == diskCheckRound && !l.diskCheck.isPassed:
		l.diskCheck.ballot.SetVote(quorum.Vote{Process: from.getProcess(), Answer: answer})
	case answer.Round == leaderCheckRound && l.leader.contact == from.contact && !answer.IsOwner:
		l.loseLeader()
	}
	return nil
}

func (e *election) handleAnswer(from sender, answer *wire.Answer) {
	l, v := e.log, quorum.Vote{Process: from.getProcess(), Answer: answer, ReceivedAt: e.log.host.Clock.Now}
	switch queried := e.queried.FindVote(v.Node); {
	case e.phase == phaseQuery && answer.IsOwner && l.owner == nil:
		l.follow(from)
		return
	case e.phase == phaseQuery:
		if e.addTargets(answer); answer.HasLeader {
			e.missCount = min(e.missCount, maxBlockedMissCount)
		}
	case e.phase != phaseFence || queried == nil || queried.Nonce != v.Nonce:
		return
	case answer.Fence != l.fence:
		if max(answer.Fence.Number, answer.MinEpoch) >= e.number {
			e.restart()
			e.yieldOnSlowDisk(answer.Fence.Candidate.Node)
		}
		return
	}
	e.SetVote(v)
	if l.owner == nil || !l.owner.resignIfCutOff(v) {
		e.advance()
	}
}

// addTargets also queries the nodes that an answer names, which may hold a later log.
func (e *election) addTargets(answer *wire.Answer) {
	nodes := slices.Clone(answer.Placement)
	for _, member := range answer.Log.Header.Members {
		nodes = append(nodes, member.Node)
	}
	for _, node := range nodes {
		if c := e.log.host.getContact(node); c != nil && !slices.Contains(e.targets, c) {
			e.targets = append(e.targets, c)
			e.sendQuery(c)
		}
	}
}

// planEpoch returns the members of the new epoch, or nil if the answers so far do not permit one.
func (e *election) planEpoch() []stored.Member {
	l := e.log
	e.addOwnVote()
	greatest, header := e.FindGreatest()
	if e.adoptDeclaration(&header) {
		return nil
	}
	e.resolveDeclarations(&header)
	e.IsRestore = e.detectRestore(&header)
	switch e.waitReason = e.describeFork(greatest); {
	case e.waitReason != "":
	case header.Epoch.Number == 0:
		return e.planCreation()
	case e.IsBelowMinEpoch(&header):
		e.waitReason = e.describeMinEpochWait(greatest)
	case len(e.ListMissing(&header)) > 0:
	case e.phase == phaseFence && len(e.ListWiped(&header)) > 0 && e.checkedNumber != header.Epoch.Number:
	case l.owner != nil:
		return e.PlanMembers(&header, e.approveChange(), l.listPartners(&header))
	case l.loadError != nil:
		e.waitReason = l.loadError.Error()
	case !l.canOwn() || max(header.Revision, greatest.MinRevision) > l.host.Topology.Revision:
		e.waitReason = "this node is stopping, has a stalled disk, or is still fetching the cluster state"
	default:
		if !header.GetMember(l.host.self.Node).IsVoter {
			e.waitReason = "this node is not a voter"
		}
		if e.phase == phaseQuery {
			e.change = e.chooseLeavingVoter(&header, greatest)
		}
		return e.PlanMembers(&header, e.change, l.listPartners(&header))
	}
	return nil
}

// adoptDeclaration applies a declaration that found no replica on its machine to a member of header, whose addition this replica has
// missed. It reports whether it has, and has therefore begun another round.
func (e *election) adoptDeclaration(header *stored.Header) bool {
	l := e.log
	if l.lost != 0 || e.lostMachine == "" || e.phase != phaseQuery {
		return false
	}
	for _, member := range header.Members {
		if node := l.host.Topology.NodesByID[member.Node]; node != nil && node.Machine == e.lostMachine && e.isLostMachineSilent() {
			l.lost, l.lostAt, l.lostProcess = member.Node, max(l.fence.Number, header.Epoch.Number), member.Process
			e.beginRound()
			return true
		}
	}
	return false
}

// resolveDeclarations makes each vote name the member of header that is on its lost machine. A replica that has missed
// a move within that machine names the other node.
func (e *election) resolveDeclarations(header *stored.Header) {
	nodes := e.log.host.Topology.NodesByID
	for _, v := range e.Votes {
		for _, member := range header.Members {
			lost, node := nodes[v.Lost], nodes[member.Node]
			if lost != nil && node != nil && lost.Machine == node.Machine && header.GetMember(v.Lost).Node == 0 {
				v.Lost = member.Node
			}
		}
	}
}

// approveChange drops the exclusion of a silent voter unless the remaining one finds it silent too. A voter that
// reports its own disk needs no witness, nor does one that makes way for a third site or leaves an outdated group.
func (e *election) approveChange() quorum.VoterChange {
	if e.change.Added != 0 && e.log.header.HasGroups() {
		return e.change
	}
	removed := e.log.owner.findBackup(e.change.Removed)
	if e.phase != phaseQuery || removed == nil || removed.isLeaving() || !removed.isPlaced || removed.hasStalledDisk() ||
		removed.isOnlyPartnerOfFour() || e.log.owner.isInPermanentGroup(removed) ||
		slices.ContainsFunc(e.Votes, func(v quorum.Vote) bool { return v.FindsSuspectSilent && e.log.header.GetMember(v.Node).IsVoter }) {
		return e.change
	}
	return quorum.VoterChange{}
}

// advance ends the query or fence phase if enough replicas have answered.
func (e *election) advance() {
	if e.phase != phaseQuery && e.phase != phaseFence || e.round == 0 {
		return
	}
	switch members := e.planEpoch(); {
	case members == nil:
	case e.phase == phaseFence:
		// A process that is left out now stays unverified, and costs another epoch.
		if e.attemptCount > 0 || slices.Equal(members, e.planSameMembers()) {
			e.beginAdoption(members)
		}
	case e.awaitsSlowerAnswer():
		// The slower node's own round trip may be that of its last stall.
		h := e.log.host
		e.retryTimer.SetNoLaterThan(h.Clock.Now + max(h.FailureTimeout/silenceProbeCount, 2*(h.Clock.Now-e.sentAt)))
	case e.log.owner != nil:
		if e.log.owner.needsEpoch() || !repeatsMembers(&e.log.header, members) {
			e.change = e.approveChange()
			e.checkMinEpoch()
		}
	case !e.HasMemberWithLeader() && !e.defersToOthers():
		e.checkMinEpoch()
	}
}

// repeatsMembers reports that an epoch with members would have no voter, nonce or holder that header lacks.
func repeatsMembers(header *stored.Header, members []stored.Member) bool {
	return slices.EqualFunc(header.Members, members, func(present, next stored.Member) bool {
		next.IsHolder = next.IsHolder || present.IsHolder
		return next == present
	})
}

// awaitsSlowerAnswer gives every node that is not silent one timeout. Only those that answer are fenced,
// and the fastest may fail next, or have a disk that has just stalled.
// A node that is shutting down is not awaited once it is no member, since it has then been told that it may exit.
func (e *election) awaitsSlowerAnswer() bool {
	_, header := e.FindGreatest()
	return e.attemptCount == 0 && slices.ContainsFunc(e.targets, func(c *contact) bool {
		hasLeft := c.isLeaving() && header.Epoch.Number != 0 && header.GetMember(c.node.ID).Node == 0
		return !c.isSilent() && !hasLeft && e.FindVote(c.node.ID) == nil
	})
}

// planSameMembers returns the members that the epoch would get if all processes that answered phaseQuery were fenced.
func (e *election) planSameMembers() []stored.Member {
	_, header := e.FindGreatest()
	if header.Epoch.Number == 0 {
		return e.queried.PlanFirstMembers(e.log.listPlacement())
	}
	return e.queried.PlanMembers(&header, e.change, e.log.listPartners(&header))
}

// defersToOthers gives each better candidate one failure timeout.
func (e *election) defersToOthers() bool {
	l, now := e.log, e.log.host.Clock.Now
	if e.quorumSeenAt == 0 {
		e.quorumSeenAt = now + 1
	}
	var successor topology.NodeID
	if _, header := e.FindGreatest(); l.resignation.Number == header.Epoch.Number {
		successor = l.resignation.Successor
	}
	for _, v := range e.Votes[1:] {
		// The node may have begun to leave, or have failed, since it answered.
		c := l.host.getContact(v.Node)
		v.CanOwn = v.CanOwn && c.leavingNonce != v.Nonce && !c.isSilent()
	}
	passOverVotersWithoutMemory(&e.Ballot)
	rank := rankCandidate(&e.Ballot, l.scoreCandidate, successor, l.route.Node.ID)
	if c := l.host.getContact(successor); c != nil && e.FindVote(successor) == nil && !c.isSilent() {
		c.suspect()
		rank++
	}
	turnDuration := l.host.FailureTimeout
	for _, v := range e.Votes[1:] {
		turnDuration = max(turnDuration, minTurnTimeoutCount*l.host.getContact(v.Node).roundTrip.GetTimeout(0))
	}
	deadline := e.quorumSeenAt + time.Duration(rank)*turnDuration
	if rank == 0 || now >= deadline {
		return false
	}
	e.retryTimer.SetNoLaterThan(deadline)
	return true
}

func (e *election) beginFencing() {
	l, h := e.log, e.log.host
	e.number = max(e.GetNextNumber(), l.minNumber, e.seed.MinNumber)
	if e.number > stored.MaxEpochNumber {
		h.Application.Fail(fmt.Errorf("tile %q has used all of its %d epochs; one more would lower the versions of its overlaps", l.getName(), stored.MaxEpochNumber))
		return
	}
	e.phase, e.queried, e.Ballot, e.attemptCount, e.quorumSeenAt = phasePersistFence, e.Ballot, quorum.Ballot{}, 0, 0
	// The answer to a delayed query of phaseQuery can name the fence before that is durable (invariant 4).
	e.round = h.drawRound()
	e.targets = slices.DeleteFunc(e.targets, func(c *contact) bool { return e.queried.FindVote(c.node.ID) == nil })
	e.retryTimer.Stop()
	l.raiseFence(stored.Fence{Number: e.number, Candidate: h.self})
	e.addOwnVote()
	round := e.round
	h.Disk.AfterDurable(func() {
		if e.phase == phasePersistFence && e.round == round {
			e.phase = phaseFence
			e.sendQueries()
			e.prefetch()
		}
	})
}
