package replication

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// "All voters have answered" is a quorum because at most one of them has lost its disk. That does not hold for a set
// that has been replaced: its members may be wiped one after the other, and are never repaired. The cluster state
// therefore holds a minimum epoch for each log, below which no epoch is adopted (journal/decisions/voters-and-disks.md).
//
//	controller        commits placement [A C D] in revision r, which removes B
//	A                 commits epoch n, whose header has revision r and the voters A, C and D
//	A -> controller   Report(MinEpoch n)   once C or D has stored the completed header too
//	controller        commits MinEpoch n   B is released, and the tile may report redundancy
//
// If A now returns with an old disk, on which A and B are the voters, and B with an empty one:
//
//	A -> B            Query
//	B -> A            Answer               its disk ID differs from the one in A's header
//	A -> controller   MinEpochQuery        sent after the nonces were collected, and so after B's wipe
//	controller -> A   MinEpochAnswer(n)    from a confirmed read; A's epoch is lower, so it does not fence
//
// The cluster state's own log has no controller to ask. A quorum of the machines stores its minimum epoch, and a candidate
// asks another quorum; see clusterstate.CountMinEpochQuorums. A machine that was wiped has forgotten what it stored, and may
// have fetched its state from the candidate, so it is no witness until a controller has confirmed that state.

const (
	// minEpochRetryInterval covers the round trip to the controller and the controller's confirmation.
	minEpochRetryInterval   = 250 * time.Millisecond
	belowMinEpochWaitReason = "its replicas have moved to nodes that this one cannot reach or does not know yet"
)

// minEpochCheck is the state of phaseMinEpoch.
type minEpochCheck struct {
	// checkedNumber is the number of the epoch that has passed the check, or 0.
	checkedNumber uint64
	// For the cluster state's log, pendingMachines holds the machines whose answer would count, of which
	// missingMachineCount must still answer.
	pendingMachines     map[string]bool
	missingMachineCount int
	// An answer with IsDiskUnconfirmed counts if acceptsAnyDisk. newMachines holds the pending machines on which a new node has given one.
	acceptsAnyDisk, acceptsNewMachines bool
	newMachines                        map[string]bool
	// sites is nil unless witnesses count by site. missingMachineCount then covers every pending machine.
	sites *siteWitnesses
}

// ConfirmDisk reports that a controller has confirmed the cluster state which the node has queued for its disk.
func (h *Host) ConfirmDisk() {
	if h.isDiskUnconfirmed {
		h.isDiskUnconfirmed = false
		h.Disk.Append(&stored.Entry{Type: stored.EntryDiskConfirmed})
	}
}

// getMinEpoch returns the number below which the replica refuses every epoch.
func (l *Log) getMinEpoch() uint64 {
	if l.route == nil {
		return l.format2MinEpoch
	}
	// Format 2 reused the IDs of removed tiles, so its value may be that of an earlier tile.
	return cmp.Or(l.route.MinEpoch, l.format2MinEpoch)
}

// describeMinEpochWait returns the wait reason of an election whose greatest log is below the minimum epoch.
func (e *election) describeMinEpochWait(greatest *quorum.Vote) string {
	l, placement := e.log, e.log.listPlacement()
	mayHaveLaterLog := func(node topology.NodeID) bool {
		v := e.FindVote(node)
		return v == nil || !slices.Equal(v.Placement, placement)
	}
	if l.tile == topology.StateTile || l.route == nil || l.route.RemovalRevision != 0 || slices.ContainsFunc(placement, mayHaveLaterLog) {
		return belowMinEpochWaitReason
	}
	return fmt.Sprintf("every replica is empty or has a copy from before the tile's replicas last changed, as %s has, and such a copy cannot be used; "+
		"start one on its own disk, or keep those directories, start their nodes on empty ones, and start node %q with --recreate-lost-logs",
		l.host.describeNodes([]topology.NodeID{greatest.Node}), l.route.Node.Name)
}

// isReleased reports that no epoch needs the replica. An epoch that lists it again has a later revision than the node.
func (l *Log) isReleased() bool {
	return !l.isPlaced && l.route != nil && l.route.MinEpoch != 0 && l.route.RemovalRevision == 0
}

// hasOnlyPlacedVoters reports that no change of voters is incomplete, and that the placement has every voter.
func (l *Log) hasOnlyPlacedVoters() bool {
	placedCount := 0
	for _, node := range l.route.Replicas {
		if l.header.GetMember(node.ID).IsVoter {
			placedCount++
		}
	}
	return placedCount == len(l.header.Members) && !l.header.IsChanging()
}

// proposeMinEpoch returns the value of wire.TileReport.MinEpoch. The header's revision keeps every later candidate from
// adding a removed replica again. Two copies of the completed header keep one crash from making that replica needed.
func (o *Owner) proposeMinEpoch() uint64 {
	l := o.log
	if l.route.RemovalRevision == 0 || l.header.Revision < l.route.RemovalRevision || !l.hasOnlyPlacedVoters() || o.epoch != epochCommitted {
		return 0
	}
	if l.needsFormerReplicas() {
		return 0
	}
	for _, b := range o.backups {
		if b.isVerified() && b.isInstalled && !b.isChanging && o.unsyncedHolderCount == 0 {
			return l.header.Epoch.Number
		}
	}
	return 0
}

// checkMinEpoch ends phaseQuery, and goes on to the fence at once if the quorum needs no wiped voter.
func (e *election) checkMinEpoch() {
	_, header := e.FindGreatest()
	e.recordLostDisks(&header)
	// Replicas that are all empty may be the replaced ones of an old placement.
	isRecreation := header.Epoch.Number == 0 && e.CountFounders() < 2 && !e.log.awaitsController()
	if len(e.ListWiped(&header)) == 0 && !isRecreation {
		e.beginFencing()
		return
	}
	e.phase, e.round, e.attemptCount = phaseMinEpoch, e.log.host.drawRound(), 0
	e.waitReason = "a replica has lost its disk, so the controller must confirm that the tile has not moved; start two replicas of the cluster state"
	if e.log.tile == topology.StateTile {
		e.waitReason = "a replica has lost its disk, so most machines must confirm from their own disks that the cluster state has not moved; start them"
		if e.log.awaitsAcceptance() {
			e.waitReason = "two replicas have lost their disks, so most machines must confirm from their own disks that the cluster state has not " +
				"moved; start them, and if all run, go on with the remaining copy by running " + acceptanceAdvice + e.log.host.describeRestoreDuringUpgrade()
		}
		e.selectMachines(&header)
	}
	e.sendMinEpochQueries()
}

// selectMachines sets pendingMachines and missingMachineCount.
func (e *election) selectMachines(header *stored.Header) {
	h, local := e.log.host, e.log.host.Topology
	e.pendingMachines, e.newMachines = map[string]bool{}, map[string]bool{}
	for _, node := range local.Nodes {
		e.pendingMachines[node.Machine] = true
	}
	// A set of two voters has changed without a verified one only if that was declared lost, and has kept running. Three
	// machines, which have no spare for its replica, accept that risk, since they would otherwise wait for the excluded one.
	isPairIntact := len(e.pendingMachines) == 3 && len(header.Members) == 2 && !e.HaveAllRestarted(header)
	_, fullReadCount := clusterstate.CountMinEpochQuorums(len(e.pendingMachines))
	delete(e.pendingMachines, e.getLostMachine(header))
	machineCount, wiped := len(e.pendingMachines), e.ListWiped(header)
	for _, id := range wiped {
		// A voter that was absent from the first epoch has no disk ID in header, and so may only look wiped. It is a witness
		// only beside another wiped voter, because the omission of one makes up for a witness that runs on an old copy.
		if node := local.NodesByID[id]; node != nil && (len(wiped) == 1 || header.GetMember(id).Nonce != 0) {
			delete(e.pendingMachines, node.Machine)
		}
	}
	// The lost machine and a wiped voter may both have been in the quorum that stored the minimum epoch. A declaration
	// therefore lowers the count only if every remaining machine must still answer.
	_, reducedReadCount := clusterstate.CountMinEpochQuorums(machineCount)
	switch e.missingMachineCount = max(reducedReadCount, min(fullReadCount, len(e.pendingMachines))); {
	case isPairIntact:
		e.missingMachineCount = 1
	case header.Epoch.Number == 0:
		// No header names the wiped voters, so one more machine makes up for the latest disk fault.
		e.missingMachineCount = min(e.missingMachineCount+1, machineCount)
	}
	// Two wiped voters show that the set has been replaced, so the state that lists a node as new is old too.
	e.acceptsNewMachines = machineCount-len(e.pendingMachines) < 2
	isLogTrusted := h.TrustLocalDisk || e.log.IsDataLossAccepted()
	e.acceptsAnyDisk = header.Epoch.Number == 0 || isLogTrusted
	if isLogTrusted && !e.log.isEmpty() && len(wiped) >= 2 {
		// Two wiped voters may leave fewer machines than a quorum.
		e.missingMachineCount = min(e.missingMachineCount, len(e.pendingMachines))
	}
	if header.Epoch.Number == 0 && h.RecreateLostLogs && !h.TrustLocalDisk {
		// The new log continues from this node's state. After three lost disks no quorum need have the latest, and a machine
		// that has a later one would be refused as of another history.
		e.missingMachineCount = len(e.pendingMachines)
		e.waitReason = "the cluster state is recreated from the latest copy, so every machine must answer; start them, on an empty disk if " +
			"their own is lost, or add --trust-local-disk if none can have a later topology"
		return
	}
	e.selectSites(header, wiped)
}

// getLostMachine returns the machine that is declared lost and has been silent since, or "".
func (e *election) getLostMachine(header *stored.Header) string {
	h := e.log.host
	if lost := h.Topology.NodesByID[cmp.Or(e.GetWaived(header), e.log.lost)]; lost != nil {
		return lost.Machine
	}
	if !e.isLostMachineSilent() {
		return ""
	}
	return e.lostMachine
}

func (e *election) isLostMachineSilent() bool {
	h := e.log.host
	return !slices.ContainsFunc(h.Topology.Nodes, func(node *topology.Peer) bool {
		return node.Machine == e.lostMachine && h.Link.GetPeer(node.ID).LastHeardAt > e.declaredAt
	})
}

// countNewWitnesses returns the number of newMachines that count. An old state cannot show that they have run and been
// wiped since, so they count only once all other machines have confirmed it. Those were a quorum before the addition.
func (e *election) countNewWitnesses() int {
	h := e.log.host
	isMissing := func(node *topology.Peer) bool {
		return e.pendingMachines[node.Machine] && !h.Application.IsNewNode(node.ID)
	}
	if !e.acceptsNewMachines || len(e.newMachines) == 0 || slices.ContainsFunc(h.Topology.Nodes, isMissing) {
		return 0
	}
	return len(e.newMachines)
}

// listAwaitedWitnesses returns the machines of which missingCount must answer. If the new machines would complete the quorum,
// those are only the others, all of which they wait for.
func (e *election) listAwaitedWitnesses() (machines []string, missingCount int) {
	machines = slices.Sorted(maps.Keys(e.pendingMachines))
	others := slices.DeleteFunc(slices.Clone(machines), func(machine string) bool { return e.newMachines[machine] })
	if e.acceptsNewMachines && 0 < len(others) && len(others) < e.missingMachineCount {
		return others, len(others)
	}
	return machines, e.missingMachineCount
}

func (e *election) sendMinEpochQueries() {
	h, isStateLog := e.log.host, e.log.tile == topology.StateTile
	nodes, query := h.Topology.StateRoute.Replicas, (&wire.MinEpoch{Tile: e.log.tile, Round: e.round}).Append(nil, wire.TypeMinEpochQuery)
	if isStateLog {
		nodes = h.Topology.Nodes
	}
	for _, node := range nodes {
		if !isStateLog || e.pendingMachines[node.Machine] || e.sites != nil && !e.sites.answeredMachines[node.Machine] {
			h.Link.Send(h.Link.GetPeer(node.ID), wire.ClassCommit, query)
		}
	}
	e.retryTimer.SetAfter(minEpochRetryInterval)
}

// handleMinEpochMessage handles a query or an answer, which may come from this node itself.
func (h *Host) handleMinEpochMessage(message link.Message) error {
	var minEpoch wire.MinEpoch
	if err := minEpoch.Decode(message.Body); err != nil {
		return err
	}
	peer, stateLog := message.Peer, h.GetLog(topology.StateTile)
	sendAnswer := func(number uint64) {
		minEpoch.Number = number
		h.Link.Send(peer, wire.ClassCommit, minEpoch.Append(nil, wire.TypeMinEpochAnswer))
	}
	switch {
	case message.Type == wire.TypeMinEpochAnswer:
		l, from := h.logsByTile[minEpoch.Tile], h.Topology.NodesByID[peer.ID]
		if l != nil && l.election != nil && from != nil && !l.election.lacksRevision(message.Revision) {
			l.election.handleMinEpochAnswer(from, &minEpoch)
		}
	case minEpoch.Tile != topology.StateTile:
		stateLog.Suspect()
		h.Application.ReadMinEpoch(minEpoch.Tile, sendAnswer)
	default:
		// With RecreateLostLogs the operator states that several disks of the present cluster are lost.
		minEpoch.IsDiskUnconfirmed = h.isDiskUnconfirmed && !h.RecreateLostLogs
		sendAnswer(stateLog.getMinEpoch())
	}
	return nil
}

// lacksRevision reports that the election would recreate the cluster state from an earlier revision than a witness has.
func (e *election) lacksRevision(revision uint64) bool {
	l := e.log
	return l.tile == topology.StateTile && l.isEmpty() && l.host.RecreateLostLogs && revision > l.host.Topology.Revision
}

func (e *election) handleMinEpochAnswer(from *topology.Peer, minEpoch *wire.MinEpoch) {
	if e.phase != phaseMinEpoch || minEpoch.Round != e.round {
		return
	}
	_, header := e.FindGreatest()
	if cmp.Or(header.Epoch.Number, e.log.getMinEpoch()) < minEpoch.Number {
		e.waitReason, e.round, e.attemptCount = belowMinEpochWaitReason, 0, roundAttemptCount
		e.log.dataLoss = dataLoss{}
		return
	}
	if e.sites != nil && (!minEpoch.IsDiskUnconfirmed || e.acceptsAnyDisk) {
		e.sites.answeredMachines[from.Machine] = true
	} else if e.sites != nil && e.log.host.Application.IsNewNode(from.ID) {
		e.sites.newMachines[from.Machine] = true
	}
	switch {
	case !e.pendingMachines[from.Machine]:
	case !minEpoch.IsDiskUnconfirmed || e.acceptsAnyDisk:
		delete(e.pendingMachines, from.Machine)
		delete(e.newMachines, from.Machine)
		e.missingMachineCount--
	case e.log.host.Application.IsNewNode(from.ID):
		e.newMachines[from.Machine] = true
	}
	switch {
	case e.missingMachineCount > e.countNewWitnesses() && !e.sites.isQuorum():
	case e.log.awaitsAcceptance():
		e.log.dataLoss.isConfirmed = true
		e.round, e.attemptCount = 0, roundAttemptCount
	default:
		e.checkedNumber, e.waitReason = header.Epoch.Number, ""
		e.beginFencing()
	}
}
