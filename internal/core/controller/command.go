package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Command is an operator's order. At most one kind is set, and the zero value only asks for the progress. A
// command is idempotent, and must be repeated until it is complete.
type Command struct {
	Change *clusterstate.Change
	// PassedValueCheck, unless nil, accompanies Change. It is a Progress.ValueCheck that has found no value.
	PassedValueCheck *ValueCheck
	Restore          *RestoreStep
	// MoveTile counts if ToNode is set.
	MoveTile cell.TileID
	ToNode   topology.NodeID
	// Drain and Undrain name a machine or a site.
	Drain, Undrain string
	Declaration    *Declaration
	// FinalizesUpgrade raises the cluster version to version.Highest.
	FinalizesUpgrade bool
	// RecordsLoss says that Record is about an accepted loss of data.
	RecordsLoss bool
	// ResetClaimsAfter, unless 0, is a revision from before the command. It asks for a later clusterstate.ClaimsReset.
	ResetClaimsAfter uint64
	// CreateToken lacks its Revision and CreatedAt. RevokeToken is a token's name.
	CreateToken *access.Token
	RevokeToken string
	// SpreadRevision asks the nodes to install that revision, and is complete once all have.
	SpreadRevision uint64
	// Record, unless nil, is what the audit trail records if the command changes the cluster. By itself it is such a change.
	Record *AuditRecord
}

// Progress describes a command and the controller.
type Progress struct {
	Revision, Generation uint64
	IsComplete           bool
	// Detail says what an incomplete command waits for.
	Detail          string
	Activities      []Activity
	DrainedMachines []string
	LostMachines    []string
	// PendingDrains holds, for each drained machine that cannot stop yet, the number of tiles that still need it.
	PendingDrains map[string]int
	// UnhealthyNodes holds the verdicts by the names of the nodes.
	UnhealthyNodes map[string]string
	// MoveCount is the number of moves and replacements that this controller has begun.
	MoveCount uint64
	// ValueCheck, unless nil, is what a Command.Change waits for.
	ValueCheck *ValueCheck
}

// The classes of error of a command.
var (
	ErrUnknownName = errors.New("not in the topology")
	ErrImpossible  = errors.New("the command cannot be carried out")
	// ErrUnconfirmed means that this node may no longer be the controller. The command may have taken effect.
	ErrUnconfirmed = errors.New("the controller cannot reach another replica of the cluster state")
)

type finishFunc func(error)

func (f finishFunc) Finish(err error) { f(err) }

// Execute takes the command's next step, and calls done once that has committed and the controller is confirmed.
func (c *Controller) Execute(command Command, done func(Progress, error)) {
	if command.FinalizesUpgrade {
		c.stepFinalization()
		c.latchIfUpgraded()
	}
	if command.Declaration != nil {
		c.recordDeclarationTime(command.Declaration)
	}
	if command.SpreadRevision != 0 {
		c.pingLaggingNodes(command.SpreadRevision)
	}
	if c.canPropose() {
		if next, _, err := c.examine(command); next != nil && err == nil {
			c.recordInAuditTrail(next, command)
			c.propose(next)
			c.planSoon()
		}
	}
	c.owner.AfterCommit(finishFunc(func(err error) {
		if err != nil {
			done(Progress{}, ErrUnconfirmed)
			return
		}
		c.owner.Confirm(func(isConfirmed bool) {
			if isConfirmed {
				done(c.describe(command))
			} else {
				done(Progress{}, ErrUnconfirmed)
			}
		})
	}))
}

func (c *Controller) describe(command Command) (Progress, error) {
	state := c.state
	progress := Progress{Revision: state.Revision, Generation: state.Document.Generation, Activities: append(c.listRestoreActivities(), c.activities...), DrainedMachines: state.Drained, MoveCount: c.moveCount}
	progress.PendingDrains, progress.UnhealthyNodes = c.listPendingDrains(), map[string]string{}
	progress.LostMachines = c.listLostMachines()
	for _, node := range c.Host.Topology().Nodes {
		if record := c.nodes[node.ID]; record != nil && record.Health != wire.Healthy && c.Clock.Now-record.receivedAt <= maxReportAge {
			progress.UnhealthyNodes[node.Name] = record.Health.String()
		}
	}
	next, detail, err := c.examine(command)
	if pending, isPending := errors.AsType[pendingValueCheck](err); isPending {
		progress.ValueCheck, detail, err = pending.check, pending.Error(), nil
	}
	if progress.Detail = detail; next != nil {
		progress.Detail = "waiting for the next revision of the cluster state"
	}
	progress.IsComplete = progress.Detail == "" && err == nil
	return progress, err
}

// examine returns the revision that the command needs next, or else what it waits for, or nothing if it is complete.
func (c *Controller) examine(command Command) (next *clusterstate.State, detail string, err error) {
	local := c.Host.Topology()
	switch {
	case command == Command{}:
		return nil, "", nil
	case c.checkRestore() != nil:
		return nil, c.checkRestore().Error(), nil
	case command.Change != nil && command.Change.Document.HasContentOf(c.state.Document):
		// Applying the present generation again cancels a removal that was interrupted.
		if c.state.IsPreparingChange() && command.Change.BaseRevision == c.state.Document.Revision {
			next = c.state.BeginRevision()
			next.EndPreparation()
		}
		return next, "", nil
	case local.Revision != c.state.Revision:
		return nil, "waiting for the controller's node to install the cluster state", nil
	case command.Restore != nil:
		return c.examineRestore(command.Restore)
	case command.Change != nil && c.state.IsRestoring():
		return nil, "", fmt.Errorf("%w: %s", ErrImpossible, c.state.Restore.Describe())
	case command.Change != nil:
		return c.examineChange(command)
	case command.FinalizesUpgrade:
		return c.examineFinalization()
	case command.Declaration != nil:
		return c.examineDeclaration(command.Declaration)
	case command.ResetClaimsAfter != 0:
		return c.examineClaimsReset(command.ResetClaimsAfter)
	case command.CreateToken != nil:
		return c.examineTokenCreation(*command.CreateToken)
	case command.RevokeToken != "":
		return c.examineRevocation(command.RevokeToken)
	case command.SpreadRevision != 0:
		return nil, c.describeSpread(command.SpreadRevision), nil
	case command.RecordsLoss:
		if next = c.examineRecord(command.Record); next != nil {
			next.ClaimsReset.HasLostLog = true
		}
		return next, "", nil
	case command == Command{Record: command.Record}:
		return c.examineRecord(command.Record), "", nil
	case command.ToNode != 0:
		return c.examineMove(local.GetRoute(command.MoveTile), local.NodesByID[command.ToNode])
	}
	name := command.Drain + command.Undrain
	machines := local.ListMachinesIn(name)
	drained := slices.DeleteFunc(slices.Clone(c.state.Drained), func(machine string) bool { return slices.Contains(machines, machine) })
	if command.Drain != "" {
		drained = slices.Sorted(slices.Values(slices.Concat(drained, machines)))
	}
	switch {
	case len(machines) == 0:
		return nil, "", fmt.Errorf("the site or machine %q is %w", name, ErrUnknownName)
	case !slices.Equal(drained, c.state.Drained):
		next = c.state.BeginRevision()
		next.Drained = drained
	case command.Drain != "":
		_, detail = c.describeDrain(name, c.state.Placements.Values())
	}
	return next, detail, nil
}

func (c *Controller) isReportedHealthy(node topology.NodeID) bool {
	record := c.nodes[node]
	return record != nil && record.Sequence != 0 && record.Health == wire.Healthy && c.Clock.Now-record.receivedAt <= maxReportAge
}

func (c *Controller) examineMove(route *topology.Route, node *topology.Peer) (next *clusterstate.State, detail string, err error) {
	if route == nil || node == nil {
		return nil, "", fmt.Errorf("the tile or the node is %w", ErrUnknownName)
	}
	p, placement, report := c.newNodePlan(), c.state.Find(route.ID), c.getCurrentReport(route.ID)
	tile := tileModel{placement, report}
	switch target := p.nodesByID[node.ID]; {
	case report != nil && report.owner == node.ID && placement.Replicas[0] == node.ID && cmp.Or(placement.Goal, node.ID) == node.ID:
		return nil, "", nil
	case route.PinnedNode != 0 && route.PinnedNode != node.ID:
		return nil, "", fmt.Errorf("%w: tile %q is pinned to node %q; change that with 'sheaf topology apply'", ErrImpossible, route.Tile, p.nodesByID[route.PinnedNode].Name)
	case target.isAlive && (target.isRetiring || p.local.IsDrained(node)):
		return nil, "", fmt.Errorf("%w: node %q is drained or is being removed", ErrImpossible, node.Name)
	case !p.canEverMove(placement, target):
		return nil, "", fmt.Errorf("%w: %s", ErrImpossible, clusterstate.ThirdMachineAdvice)
	case report != nil && !slices.Contains(placement.Replicas, node.ID) && p.defersMoveOf(tile, p.findColocatedReplica(tile, target.machine)):
		if placement.Goal == node.ID {
			return nil, fmt.Sprintf("waiting to move tile %q: %s", route.Tile, deferredMoveReason), nil
		}
		return nil, "", fmt.Errorf("%w: %s; repeat the command then, or move tile %q to one of its backups", ErrImpossible, deferredMoveReason, route.Tile)
	case !target.isAlive:
		return nil, fmt.Sprintf("waiting for node %q to report to the controller", node.Name), nil
	case !target.isEligible:
		return nil, fmt.Sprintf("waiting for node %q, which is unhealthy (%v)", node.Name, c.nodes[node.ID].Health), nil
	case placement.Goal == node.ID && placement.SkipsReturnDelay:
		return nil, fmt.Sprintf("waiting for node %q to copy the log of tile %q and take it over", node.Name, route.Tile), nil
	case report != nil && tile.lacksDiskSpaceOn(target):
		return nil, fmt.Sprintf("waiting for node %q, whose disk lacks the space for tile %q and its checkpoints; free some", node.Name, route.Tile), nil
	case !target.acceptsTiles() || report != nil && !tile.fitsOn(target):
		return nil, fmt.Sprintf("waiting for node %q, whose memory limit leaves no room for tile %q", node.Name, route.Tile), nil
	}
	placement = p.edit(route.ID)
	placement.Goal, placement.SkipsReturnDelay = node.ID, true
	c.balancer.movedAt[route.ID] = c.Clock.Now
	return p.next, "", nil
}

// otherChangeDetail ends the description of a wait for the preparations of another command.
const otherChangeDetail = " for another 'sheaf topology apply'; waiting until that ends, or until 5 s after it is interrupted"

// examineChange first empties the nodes that the change removes, and then completes its departure. It neither
// replaces nor prolongs the preparations of another change.
func (c *Controller) examineChange(command Command) (next *clusterstate.State, detail string, err error) {
	change := command.Change
	if change.BaseRevision != c.state.Document.Revision {
		return nil, "", fmt.Errorf("%w: generation %d has been applied since this one was checked", ErrImpossible, c.state.Document.Generation)
	}
	p := c.newNodePlan()
	var retiring []topology.NodeID
	for _, node := range p.nodeList {
		if !change.Nodes[node.ID] {
			retiring = append(retiring, node.ID)
		}
	}
	if err := change.CheckRemoval(c.state, p.local); err != nil {
		return nil, "", fmt.Errorf("%w: %w", ErrImpossible, err)
	}
	lost, detail, err := c.examineAbandonment(change)
	if detail == "" && err == nil {
		detail, err = c.examineUnfencedTiles(change, lost)
	}
	if detail = cmp.Or(detail, c.describeReusedNames(change), c.describeMissingWitness(change)); detail != "" || err != nil {
		return nil, detail, err
	}
	next = c.state.BeginRevision()
	isRetiring := slices.Equal(retiring, c.state.Retiring)
	if isRetiring {
		c.retiringNeededAt = c.Clock.Now
	}
	switch count, removedTile := c.countRetiringReplicas(change, retiring), c.findUnevacuatedTile(change, retiring, lost); {
	case count == 0 && removedTile == "":
	case count == 0 && isRetiring:
		return nil, fmt.Sprintf("tile %q moves off the removed nodes first, or they could go on serving it; %s", removedTile, abandonmentAdvice), nil
	case isRetiring:
		return nil, fmt.Sprintf("%d tiles still have a replica on a node that is being removed", count), nil
	case len(c.state.Retiring) > 0:
		return nil, "nodes are being removed" + otherChangeDetail, nil
	default:
		next.Retiring, c.retiringNeededAt = retiring, c.Clock.Now
		return next, "", nil
	}
	switch departure := change.Departure; {
	case departure.IsEmpty():
	case c.isPreparingDeparture(change) || c.isPreparingReducedDeparture(change, lost):
		c.departureNeededAt = c.Clock.Now
	case c.state.DepartureRevision != 0:
		return nil, "tiles are leaving strips" + otherChangeDetail, nil
	default:
		next.SetDeparture(departure)
		return next, "", nil
	}
	if reduced, detail, err := c.examineDeparture(command, lost); reduced != nil || detail != "" || err != nil {
		return reduced, detail, err
	}
	if detail := c.describeUnknownOwnerEpochs(change); detail != "" {
		return nil, detail, nil
	}
	next.ApplyChange(change)
	c.recordRemovedTiles(next, change, lost)
	c.recordRemovedNames(next, change)
	if err := c.retireVersions(next, change); err != nil {
		return nil, "", err
	}
	for id := range change.Nodes {
		if p.nodesByID[id] == nil {
			c.getNodeRecord(id).addedAt = c.Clock.Now
		}
	}
	return next, "", nil
}

// describeMissingWitness returns what a change that adds a node waits for, or "". A new machine raises the number of witnesses that the
// cluster state needs after a lost disk, and is none at first. Nor is a voter without a disk ID, until it answers or is excluded.
func (c *Controller) describeMissingWitness(change *clusterstate.Change) string {
	voter := c.owner.FindMemberWithoutDiskID()
	if voter == nil {
		return ""
	}
	for id := range change.Nodes {
		if c.Host.Topology().NodesByID[id] == nil {
			return fmt.Sprintf("node %q has not joined the cluster state's replicas yet; nodes are added once it has, or has been excluded", voter.Name)
		}
	}
	return ""
}

func (c *Controller) countRetiringReplicas(change *clusterstate.Change, retiring []topology.NodeID) (count int) {
	isRetiring := func(node topology.NodeID) bool { return slices.Contains(retiring, node) }
	for index := 0; len(retiring) > 0 && index < len(change.Placements); index++ {
		placement := c.state.Find(change.Placements[index].Tile)
		// Until its release, a removed replica may be a voter, or become one under an owner with an earlier revision.
		if placement != nil && (slices.ContainsFunc(placement.ListAllReplicas(), isRetiring) || placement.RemovalRevision != 0) {
			count++
		}
	}
	return count
}
