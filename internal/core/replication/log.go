package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// leaderCheckInterval is how often a replica asks a leader of whose end it would not hear; see mustCheckLeader.
	leaderCheckInterval = time.Second
	// leaderCheckRound is the round of that query. No election draws it.
	leaderCheckRound = 1
)

// ErrNotOwner refuses a record at a node that does not own the tile, or is handing it over.
var ErrNotOwner = errors.New("the node does not own the tile")

// Log is a node's replica of one tile, with its role:
//
//	backup     leader is the node that it follows, or nil while electionTimer runs
//	candidate  election is set
//	owner      owner is set; so is election while the owner needs a new epoch for its voters
type Log struct {
	replica
	host *Host
	tile cell.TileID
	// route is nil unless the topology has the tile. isPlaced reports that it names this node.
	route    *topology.Route
	isPlaced bool
	// loadError is from the last attempt to own the tile with the present topology.
	loadError error

	leader   sender
	election *election
	owner    *Owner
	// electionTimer makes a backup look for an owner.
	electionTimer timer.Timer
	isDirty       bool
	// slotExpiresAt is 0 unless the replica is in electionWindow.electing.
	slotExpiresAt time.Duration

	// staged is a log that will replace the replica once it is complete (invariant 1).
	staged *stagedLog
	// preload is nil unless the node is about to get an owner epoch by a planned change.
	preload *preload
	// standby is nil unless the node would take a large tile at a failover. None is created before standbyRetryAt.
	standby        *preload
	standbyRetryAt time.Duration
	// fetchReply is the latest reply to a candidate's fetch.
	fetchReply fetchReply
	// committedEpoch is the latest epoch that its owner has reported as committed.
	committedEpoch stored.Epoch
	// headerBeforeAbort, unless nil, is the header of the last committed epoch that this node has aborted as the owner.
	headerBeforeAbort *stored.Header
	// ignoredOwner has sent an append that does not fit the installed revision.
	ignoredOwner sender
	// mayLeave repeats wire.Append.MayLeave.
	mayLeave bool
	// retainsTrimmed repeats wire.Append.RetainsTrimmed.
	retainsTrimmed bool
	labelGain      labelGain

	// mayHaveGranted reports that the fence's candidate may rely on a lease for this tile.
	mayHaveGranted bool
	// leaseEnd is the time until which an owner before the fence's candidate may serve its watches.
	leaseEnd        time.Duration
	resignation     wire.Resignation
	handoverBeganAt time.Duration
	// pathHandoversExpireAt is when no past handover counts against maxPathHandoverBurst any more.
	pathHandoversExpireAt time.Duration
	// minNumber is a lower bound for the next epoch; see Outrank.
	minNumber uint64
	// lost is the node that an operator declared lost when the fence had the number lostAt, or 0.
	lost   topology.NodeID
	lostAt uint64
	// lostProcess is that node's entry in the header at the time.
	lostProcess stored.Process
	dataLoss    dataLoss
	// incompleteEpochNumber is that of the last epoch which Owner.ResignAfterAcceptedLoss has ended, or 0.
	incompleteEpochNumber uint64
	diskCheck             diskCheck
	memory                logMemory
	// failoverCause is why the replica has lost its leader since an epoch last committed.
	failoverCause ChangeCause
	// hasHadOwner reports that this process has known an owner of the tile.
	hasHadOwner bool
	// hasSeenPlacement reports that the node has become a replica while this process ran, so no header can list another of its processes.
	hasSeenPlacement bool
	// arrivalDeadline is arrivalTimeout after the tile came to prefer this node, or 0 if it has done so since the start.
	arrivalDeadline time.Duration
}

func newLog(h *Host, tile cell.TileID) *Log {
	l := &Log{host: h, tile: tile, isPlaced: h.Topology.IsPlaced(tile), route: h.Topology.GetRoute(tile)}
	l.labelGain.revision = h.Topology.DocumentRevision
	h.Clock.Init(&l.electionTimer, l.campaign)
	return l
}

func (l *Log) getName() string {
	if l.route == nil {
		return fmt.Sprintf("%016x", l.tile)
	}
	return l.route.Tile
}

func (l *Log) listPlacement() (nodes []topology.NodeID) {
	if l.route != nil {
		for _, node := range l.route.Replicas {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

// write performs an entry and queues it for the disk.
func (l *Log) write(entry stored.Entry) {
	entry.Tile = l.tile
	l.notifyRetention(&entry)
	if err := l.apply(&entry); err != nil {
		panic(err)
	}
	if l.preload != nil && !l.preload.isValidAfter(&entry) {
		l.preload = nil
	}
	if l.standby != nil && !l.standby.isValidAfter(&entry) {
		l.standby = nil
	}
	l.scheduleStandby()
	l.host.Disk.Append(&entry)
}

func (l *Log) install(header stored.Header, plan splice) {
	assert(header.Epoch.Compare(l.header.Epoch) >= 0, "a replica's epoch never falls")
	l.write(stored.Entry{Type: stored.EntryInstall, Header: header, Retention: plan.Retention, Offset: plan.offset, StagedLength: plan.stagedLength, Data: plan.data})
	l.staged = nil
}

// replaceHeader stores a copy of the present epoch's header that has more proof of its change of voters.
func (l *Log) replaceHeader(header stored.Header) {
	l.install(header, splice{Retention: l.getRetention(), offset: l.log.end})
}

func (l *Log) markDirty() {
	if !l.isDirty {
		l.isDirty, l.host.dirtyLogs = true, append(l.host.dirtyLogs, l)
	}
}

// raiseFence durably promises to follow fence, and records for how long the previous owner may keep its lease.
func (l *Log) raiseFence(fence stored.Fence) {
	// An owner that has resigned uses no grant for this tile. A count would make it ask again for those of all its others.
	previous, hasResigned := l.host.getContact(l.fence.Candidate.Node), l.resignation.Number == l.fence.Number
	if previous != nil && previous.node.ID != fence.Candidate.Node && !hasResigned {
		previous.ownChangeCount++
		if l.mayHaveGranted {
			l.leaseEnd = max(l.leaseEnd, quorum.ComputeLeaseExpiry(previous.grantedAt, l.host.FailureTimeout))
		}
	}
	l.mayHaveGranted = l.mayHaveGranted && l.fence.Candidate.Node == fence.Candidate.Node
	l.host.hasRaisedFence = true
	l.write(stored.Entry{Type: stored.EntryFence, Fence: fence})
}

// becomeBackup ends an election and an ownership. The caller then follows a leader or campaigns.
func (l *Log) becomeBackup(cause error) {
	l.endElection()
	l.electionTimer.Stop()
	if o := l.owner; o != nil {
		l.owner = nil
		o.stop(cause)
	}
}

func (l *Log) endElection() {
	if l.election != nil {
		l.election.end()
		l.election = nil
	}
}

func (l *Log) setLeader(leader sender) {
	if l.leader.contact != nil {
		l.leader.followedCount--
	}
	if l.leader = leader; leader.contact != nil {
		leader.followedCount++
		leader.armIdleTimer()
		leader.checkLeader()
		l.scheduleStandby()
	}
}

// follow makes the replica a backup of leader.
func (l *Log) follow(leader sender) {
	if l.leader != leader || l.election != nil {
		l.becomeBackup(ErrNotOwner)
		l.setLeader(leader)
	}
	if l.mustCheckLeader() {
		l.electionTimer.SetNoLaterThan(l.host.Clock.Now + leaderCheckInterval)
	} else {
		l.electionTimer.Stop()
	}
}

// mustCheckLeader reports that the replica would not hear of the end of its leader's owner epoch: no later owner sends
// appends to a replica that is not placed, and a leader that is not placed stops campaigning once it is released.
func (l *Log) mustCheckLeader() bool {
	return !l.isPlaced || !slices.Contains(l.route.Replicas, l.leader.node)
}

func (l *Log) holdsNothing() bool { return l.isEmpty() && l.staged == nil }

// campaign looks for the tile's owner, and takes the tile over if it has none. A replica that must check its
// leader keeps that meanwhile, and only gives it the occasion to deny that it is the owner.
func (l *Log) campaign() {
	if l.owner != nil || l.election != nil || !l.isPlaced && l.holdsNothing() {
		return
	}
	if l.leader.contact != nil && l.mustCheckLeader() && l.leader.state == contactAlive {
		l.leader.send((&wire.Query{Tile: l.tile, Round: leaderCheckRound}).Append(nil))
		l.electionTimer.SetAfter(leaderCheckInterval)
		return
	}
	l.electionTimer.Stop()
	l.setLeader(sender{})
	l.beginElection()
}

func (l *Log) loseLeader() {
	l.setLeader(sender{})
	l.campaign()
}

// stepDown ends an ownership for which another epoch may have overtaken it.
func (l *Log) stepDown() {
	cause := ErrNotOwner
	if health := l.host.Health; health.IsUnhealthy() {
		cause = fmt.Errorf("%w, and is unhealthy: %s", cause, health.Detail)
	}
	l.becomeBackup(cause)
	l.campaign()
}

// Suspect makes a backup probe the tile's owner.
func (l *Log) Suspect() {
	if l.leader.contact != nil {
		l.leader.suspect()
	}
}

// SuspectOwner calls Log.Suspect if the node has a replica of tile. One that is no longer placed may still be a voter.
func (h *Host) SuspectOwner(tile cell.TileID) {
	if l := h.logsByTile[tile]; l != nil {
		l.Suspect()
	}
}

// Outrank ends the ownership, and keeps later epochs above number. A neighbour knows of that owner epoch, so
// either this node is deposed, or the log was created again after the loss of all its replicas.
func (l *Log) Outrank(number uint64) {
	if l.minNumber = max(l.minNumber, number+1); l.owner != nil && l.owner.ownerEpoch <= number {
		l.stepDown()
	}
}

// HandleOwnerEpoch reacts to the news of a committed owner epoch, which may be this node's own.
func (l *Log) HandleOwnerEpoch(ownerEpoch uint64) {
	if l.owner == nil || l.owner.ownerEpoch != ownerEpoch {
		l.Outrank(ownerEpoch)
	}
}

// GetCommitEnd returns the offset up to which the replica knows its log to be committed, and whether it has a log.
func (l *Log) GetCommitEnd() (end uint64, exists bool) {
	return max(l.commitEnd, l.rewriteEnd), !l.isEmpty()
}

// ReadCommitted returns the whole records before GetCommitEnd, and their end.
func (l *Log) ReadCommitted() (records []byte, end uint64) {
	end, _ = l.GetCommitEnd()
	records = TrimPartialRecord(l.log.read(nil, l.log.start, end))
	return records, l.log.start + uint64(len(records))
}

// DeclareLost lets this process's answers waive the voters on machine, and returns the number of tiles concerned.
func (h *Host) DeclareLost(machine string) (tileCount int) {
	for _, l := range h.logs {
		if l.election != nil {
			l.election.lostMachine, l.election.declaredAt = machine, h.Clock.Now
		}
		for _, node := range l.listReplicas() {
			if node.node.Machine != machine || l.keepsDeclarationBeside(node.node) {
				continue
			}
			isRepeated := l.lost == node.node.ID
			l.lost, l.lostAt, l.lostProcess = node.node.ID, l.fence.Number, l.header.GetMember(node.node.ID).Process
			if l.tile != topology.StateTile {
				tileCount++
			}
			// An earlier answer may come from a disk whose fault has been repaired since, which would be a second fault.
			if e := l.election; e != nil && (e.phase == phaseQuery || e.phase <= phaseFence && !isRepeated) {
				e.beginRound()
			}
			if l.owner != nil {
				l.owner.review()
			}
		}
	}
	return tileCount
}

// keepsDeclarationBeside reports that node was only about to replace the voter of its site that is already declared lost. A
// site is declared one machine at a time.
func (l *Log) keepsDeclarationBeside(node *topology.Peer) bool {
	lost := l.host.Topology.NodesByID[l.lost]
	return lost != nil && lost.Machine != node.Machine && lost.Domain().FailsWith(node.Domain()) &&
		l.header.GetMember(lost.ID).Node != 0 && l.header.GetMember(node.ID).Node == 0
}

// listReplicas returns the other nodes that the topology places or the header lists.
func (l *Log) listReplicas() (contacts []*contact) {
	nodes := l.listPlacement()
	for _, member := range l.header.Members {
		nodes = append(nodes, member.Node)
	}
	for _, node := range nodes {
		if c := l.host.getContact(node); c != nil && !slices.Contains(contacts, c) {
			contacts = append(contacts, c)
		}
	}
	return contacts
}

// noteSender withdraws a declaration that the sender's message refutes.
func (l *Log) noteSender(from sender) {
	if l.lost == from.node.ID {
		l.lost = 0
	}
}

// noteCommitted records that the epoch of header has committed. That completes what a declaration was needed for, unless
// the epoch was begun without this process, and has neither excluded the lost node nor readmitted it.
func (l *Log) noteCommitted(header *stored.Header) {
	l.committedEpoch, l.hasHadOwner = header.Epoch, true
	l.failoverCause = FailoverSteppedDown
	l.host.releaseHandoverSlot(l)
	own, lost := header.GetMember(l.host.self.Node), header.GetMember(l.lost)
	// An empty replica has no lostProcess to compare. But a readmission needs the answers of both other voters, and
	// one without a nonce has never answered.
	isUnchanged := lost.Process == l.lostProcess || l.lostProcess.Node == 0 && own.IsVoter && own.Nonce == 0
	isStillNeeded := own.Process != l.host.self && lost.Node != 0 && isUnchanged
	if header.Epoch.Number > l.lostAt && !isStillNeeded {
		l.lost = 0
	}
}
