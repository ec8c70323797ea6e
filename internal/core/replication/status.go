package replication

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/placement"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// BackupState describes another replica of a tile that the node owns.
type BackupState struct {
	Node *topology.Peer
	// IsCounted reports that it is a verified voter. IsCurrent reports that it holds the owner's epoch and
	// the whole log as it stood when the check began, uncommitted records included.
	IsReachable, IsCounted, IsCurrent bool
	LagBytes                          uint64
}

// Status describes one replica of the node.
type Status struct {
	Tile cell.TileID
	// HasOwner reports that this node serves the tile, or follows a node that does.
	IsOwned, HasOwner, IsWritable bool
	// IsRedundant reports that this replica is verified and holds all that had committed when its process
	// started, that every removed replica is released and, at the owner, that every placed replica is counted and current.
	IsRedundant bool
	// Backups is set only at the owner.
	Backups []BackupState
	// Detail says, unless the tile has an owner that can commit, what it waits for and what the operator can do.
	Detail string
}

// Check is a redundancy check in progress.
type Check struct {
	// Only an answer to a request sent after startTime is evidence.
	startTime uint64
	// ends holds the end of each owned log, unless the check accepts replicas that are fed lazily.
	ends map[*Owner]uint64
	stopEvidence
}

// BeginCheck asks each backup afresh what it holds. With a maxAge it asks nothing, and accepts recent answers.
func (h *Host) BeginCheck(maxAge time.Duration) Check {
	if maxAge > 0 {
		return Check{startTime: uint64(max(h.Clock.Now-maxAge-h.HeartbeatInterval, 0))}
	}
	check := Check{startTime: h.Clock.TakeUniqueTime(), ends: map[*Owner]uint64{}}
	check.stopEvidence = h.requestStopEvidence()
	for _, l := range h.logs {
		if o := l.owner; o != nil {
			check.ends[o] = l.log.end
			for _, b := range o.backups {
				b.markDue()
			}
		}
	}
	return check
}

// IsChecking reports that more evidence for check is expected soon.
func (h *Host) IsChecking(check Check) (isChecking bool) {
	for _, l := range h.logs {
		for index := 0; l.owner != nil && check.ends != nil && index < len(l.owner.backups); index++ {
			if b := l.owner.backups[index]; b.progress == backupReplicating && !b.isSilent() && !b.isShownCurrent(check) {
				if isChecking = true; len(b.inFlight) == 0 && !b.isDue {
					b.markDue()
				}
			}
		}
	}
	return h.awaitsStopEvidence(check) || isChecking
}

func (b *backup) isShownCurrent(check Check) bool {
	requestTime := b.ack.RequestTime
	if check.ends == nil && b.grantNonce == b.nonce {
		requestTime = b.grant.RequestTime
	}
	// An abort may have shortened the log since.
	return b.isCurrent() && requestTime > check.startTime && b.received >= min(check.ends[b.owner], b.owner.log.log.end)
}

// ListStatuses describes the tiles that the topology places on the node, and the replicas that wait for their release.
func (h *Host) ListStatuses(check Check) (statuses []Status) {
	for _, l := range h.logs {
		if l.isPlaced || !l.isEmpty() {
			statuses = append(statuses, l.getStatus(check))
		}
	}
	return statuses
}

func (l *Log) getStatus(check Check) Status {
	o, header := l.owner, &l.header
	status := Status{Tile: l.tile, IsOwned: o != nil && o.phase != ownerStarting, HasOwner: l.HasOwner(), Detail: l.DescribeWait()}
	status.IsWritable = status.Detail == ""
	placed := l.listPlacement()
	status.IsRedundant = status.IsWritable && l.isPlaced && placement.IsSpread(l.route.Replicas) && l.route.RemovalRevision == 0 && l.committedEpoch == header.Epoch && l.staged == nil &&
		header.GetMember(l.host.self.Node).Process == l.host.self && header.CountVoters() == len(placed) &&
		!slices.ContainsFunc(placed, func(node topology.NodeID) bool { return !header.GetMember(node).IsVoter })
	status.IsRedundant = status.IsRedundant && !l.lacksRetainedLog() && !header.HasGroups()
	for index := 0; o != nil && index < len(o.backups); index++ {
		b := o.backups[index]
		state := BackupState{Node: b.node, IsReachable: b.isResponsive(), IsCounted: b.isVerified(), IsCurrent: b.isShownCurrent(check)}
		state.LagBytes = l.log.end - min(max(b.received, l.log.start), l.log.end)
		status.Backups, status.IsRedundant = append(status.Backups, state), status.IsRedundant && state.IsCounted && state.IsCurrent
	}
	return status
}

// HasOwner reports that this node serves the tile, or follows a node that has served it to this replica.
func (l *Log) HasOwner() bool {
	if l.owner != nil {
		return l.owner.phase != ownerStarting
	}
	return l.leader.contact != nil && l.hasHadOwner
}

// HasHadOwner reports that this process has known an owner of the tile.
func (l *Log) HasHadOwner() bool { return l.hasHadOwner }

func (h *Host) describeNodes(nodes []topology.NodeID) string {
	var descriptions []string
	for _, id := range nodes {
		if node := h.Topology.NodesByID[id]; node != nil {
			descriptions = append(descriptions, fmt.Sprintf("replica %q on machine %q", node.Name, node.Machine))
		} else {
			descriptions = append(descriptions, fmt.Sprintf("a replica (ID %x) that this topology lacks", id))
		}
	}
	return strings.Join(descriptions, " and ")
}

const (
	startAdvice       = "start it, on an empty disk if its own is lost"
	declarationAdvice = ", or run 'sheaf cluster declare-lost MACHINE' if that disk will never return"
	// maxNamedMachineCount bounds the machines that Status.Detail lists.
	maxNamedMachineCount = 5
)

// IsBlockedDespiteQuorum reports that enough replicas have answered the election, which waits for something else.
func (l *Log) IsBlockedDespiteQuorum() bool {
	if l.reportsDataLoss() && l.DescribeWait() != "" {
		return true
	}
	e := l.election
	if e == nil || l.owner != nil || e.waitReason == "" || l.HasOwner() {
		return false
	}
	_, header := e.FindGreatest()
	isNew := header.Epoch.Number == 0 && (l.route == nil || l.route.IsNew)
	return !isNew && len(e.listAwaited(&header)) == 0
}

// listAwaited is ListMissing, except that the creation of a log awaits every placed node.
func (e *election) listAwaited(header *stored.Header) []topology.NodeID {
	if header.Epoch.Number != 0 {
		return e.ListMissing(header)
	}
	return slices.DeleteFunc(e.log.listPlacement(), func(node topology.NodeID) bool { return e.FindVote(node) != nil })
}

// DescribeWait returns Status.Detail.
func (l *Log) DescribeWait() string {
	h, e, o := l.host, l.election, l.owner
	switch {
	case o == nil && l.HasOwner() || o != nil && o.phase != ownerStarting && o.canCommit() && !h.Disk.IsStalled():
		return ""
	case h.Disk.IsStalled():
		return "waiting for the local disk, which is stalled or full; free space in the data directory or replace the disk"
	case l.reportsDataLoss():
		return l.describeDataLoss()
	case o != nil && !o.canCommit():
		var nodes []topology.NodeID
		sharesMachine := false
		for _, b := range o.backups {
			if b.member.IsVoter && b.node.Machine == h.Topology.Self.Machine {
				sharesMachine = true
			} else if b.member.IsVoter && !b.canCommit() && !b.isGroupedWithOwner() {
				nodes = append(nodes, b.node.ID)
			}
		}
		if sharesMachine && len(nodes) == 1 {
			return fmt.Sprintf("waiting for %s, the only voter on another machine; %s", h.describeNodes(nodes), startAdvice+declarationAdvice)
		}
		detail := fmt.Sprintf("waiting for %s to answer and catch up; start a replica named here or restore the network to it", h.describeNodes(nodes))
		if len(nodes) == 1 && o.findBackup(nodes[0]).isSilent() {
			detail += declarationAdvice
		}
		return detail + o.describeSuspension()
	case e == nil && l.awaitsController():
		return "waiting for the controller to confirm that the new tile has a log"
	case e == nil || o != nil:
		return "waiting for a new epoch to commit"
	case e.phase == phaseMinEpoch && len(e.pendingMachines) > 0 && e.waitReason != belowMinEpochWaitReason:
		machines, missingCount := e.listAwaitedWitnesses()
		missing := fmt.Sprintf("%d more", missingCount)
		if e.sites != nil {
			missing = fmt.Sprintf("in each of %d sites", e.sites.requiredCount)
		}
		detail := fmt.Sprintf("%s (%s, such as %q)", e.waitReason, missing, machines[:min(len(machines), maxNamedMachineCount)])
		// A second declaration would only replace the first.
		if _, header := e.FindGreatest(); missingCount >= len(machines) && e.getLostMachine(&header) == "" {
			detail += declarationAdvice
		}
		return detail
	case e.phase == phaseFetch:
		return fmt.Sprintf("fetching the log from %s: %d of %d bytes", h.describeNodes([]topology.NodeID{e.source.Node}), e.plan.getEnd()-e.plan.Start, e.source.Log.End-e.plan.Start)
	}
	_, header := e.FindGreatest()
	missing := e.listAwaited(&header)
	if len(missing) > 0 && !e.IsBelowMinEpoch(&header) {
		advice := startAdvice
		// The recreation of a lost log accepts no declaration.
		if header.Epoch.Number != 0 || l.route != nil && l.route.IsNew {
			advice += declarationAdvice
		}
		return fmt.Sprintf("waiting for %s; %s", h.describeNodes(missing), advice)
	}
	return cmp.Or(e.waitReason, "an election is in progress")
}

// Describe returns the owner's report to the controller, without its load.
func (o *Owner) Describe() wire.TileReport {
	l, now := o.log, o.host.Clock.Now
	report := wire.TileReport{Tile: l.tile, OwnerEpoch: o.ownerEpoch, Revision: l.route.Revision, LogBytes: l.log.end - l.log.start, MinEpoch: o.proposeMinEpoch()}
	report.Groups = quorum.ListGroups(&l.header)
	for _, member := range l.header.Members {
		b := o.findBackup(member.Node)
		isReady := member.Node == o.host.self.Node || b != nil && b.isReadyVoter()
		report.Voters = append(report.Voters, wire.VoterReport{Node: member.Node, IsReady: o.isStable() && isReady})
	}
	for _, b := range o.backups {
		// A node that answers probes is silent too if its disk is, unless the disk of this one is no better.
		silentFor := now - max(b.unansweredSince, o.host.Health.SlowDiskEndedAt)
		if b.isSilent() {
			silentFor = now - b.changedAt
		}
		if !b.isSilent() && o.host.Health.HasSlowDisk() {
			continue
		}
		if b.isPlaced && (b.progress == backupSilent || b.isSilent()) && silentFor >= report.SilentFor {
			report.Silent, report.SilentFor = b.node.ID, silentFor
		}
	}
	if l.tile != topology.StateTile {
		report.Memory = o.describeMemory(report.Silent)
	}
	return report
}

// GetHighestEpoch returns the highest epoch number of any replica.
func (h *Host) GetHighestEpoch() (number uint64) {
	for _, l := range h.logs {
		number = max(number, l.header.Epoch.Number)
	}
	return number
}
