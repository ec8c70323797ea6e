package controller

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The finalization cuts off every node that runs an earlier release; see version.Latch. That is as safe as any partition,
// so the checks here only keep the command from causing an outage. While the command is repeated, the controller pings
// all nodes, and sorts them by what it has heard since the first ping:
//
//	answers, and this process has reported version.Highest    upgraded
//	answers, and this process has reported a lower version    the command is refused
//	answers, and this process has not reported                the command waits
//	silent for finalizationProbeTimeout                       absent, with any release
//
// The command also waits while two replicas of one log are absent. With the previous release they could go on serving
// that tile, and would never learn of a later revision. A node that is downgraded after its answer is cut off.
//
// Below version.OrderedAgreement it waits too while one replica is absent and the others do not serve a tile of a wide strip. The proofs
// that earlier writes are whole come from that tile or through it, so the finalization could not end without it; see finalization_proofs.go.
//
// A node that is declared lost does not count as such a replica. Should the declaration be false, the node learns of the later
// revisions at its first contact with this release; see abandonment. The cluster state cannot hold the declaration at
// version.Lowest, so only this controller knows it, until it hears from the node again.

const (
	// finalizationProbeTimeout exceeds the pauses of a healthy process. A probe that no command prolongs for as long ends.
	finalizationProbeTimeout = 2 * time.Second
	// finalizationPingInterval gives each node ten pings.
	finalizationPingInterval = finalizationProbeTimeout / 10
	// maxListedNodeCount bounds the names in a message.
	maxListedNodeCount = 10
)

// FinalizationAction is the AuditRecord.Action of each revision that raises the cluster version.
const FinalizationAction = "cluster finalize-upgrade"

// finalizationProbe is the present round of pings. It is zero if there has been none.
type finalizationProbe struct {
	beganAt, pingedAt time.Duration
	// revision, unless 0, is the finalization that this controller proposed at proposedAt.
	revision   uint64
	proposedAt time.Duration
	// tileLostAt, unless 0, is the ping since which some tile of a wide strip has been lost.
	tileLostAt time.Duration
	// hasWideStrip, unless nil, describes the tiles of document.
	document     *clusterstate.Document
	hasWideStrip map[cell.TileID]bool
}

// stepFinalization precedes examineFinalization in each step of the command.
func (c *Controller) stepFinalization() {
	now, probe := c.Clock.Now, &c.finalizationProbe
	if probe.pingedAt == 0 || now-probe.pingedAt > finalizationProbeTimeout {
		probe.beganAt = now
	} else if now-probe.pingedAt < finalizationPingInterval {
		return
	}
	probe.pingedAt = now
	for _, node := range c.Host.Topology().Nodes {
		c.Link.Send(c.Link.GetPeer(node.ID), wire.ClassCommit, []byte{byte(wire.TypePing)})
	}
	if c.needsProofs() {
		c.followLostTiles()
	}
}

// latchIfUpgraded ends the way back to the previous release, once the command has found no obstacle.
func (c *Controller) latchIfUpgraded() {
	if c.Finalization.GetVersion() == version.Highest || !c.canPropose() {
		return
	}
	if detail, err := c.checkReleases(); detail == "" && err == nil {
		c.Finalization.Set()
	}
}

// examineFinalization is examine for Command.FinalizesUpgrade.
func (c *Controller) examineFinalization() (next *clusterstate.State, detail string, err error) {
	if c.state.ClusterVersion == version.Highest {
		return nil, c.describeLaggingNodes(), nil
	}
	if c.Finalization.GetVersion() < version.Highest {
		detail, err = c.checkReleases()
		if detail == "" && err == nil {
			detail = "waiting for the next revision of the cluster state"
		}
		return nil, detail, err
	}
	if detail = c.describeMissingProofs(); detail != "" {
		return nil, detail, nil
	}
	return c.makeFinalRevision(), "", nil
}

// makeFinalRevision takes the version of the latch, which is below version.Highest if an earlier release has begun the finalization.
func (c *Controller) makeFinalRevision() *clusterstate.State {
	next := c.state.BeginRevision()
	next.ClusterVersion = c.Finalization.GetVersion()
	return next
}

// recordFinalRevision runs for each proposal.
func (c *Controller) recordFinalRevision(next *clusterstate.State) {
	if next.ClusterVersion > c.state.ClusterVersion {
		c.finalizationProbe.revision, c.finalizationProbe.proposedAt = next.Revision, c.Clock.Now
	}
}

// resumeFinalization returns the revision that an interrupted command has not committed, or nil.
func (c *Controller) resumeFinalization() *clusterstate.State {
	pingedAt := c.finalizationProbe.pingedAt
	isAttended := pingedAt != 0 && c.Clock.Now-pingedAt <= finalizationProbeTimeout
	if c.Finalization.GetVersion() <= c.state.ClusterVersion || isAttended || c.describeMissingProofs() != "" {
		return nil
	}
	next := c.makeFinalRevision()
	record := &AuditRecord{Action: FinalizationAction, Detail: fmt.Sprintf("to cluster version %d, after an interruption", next.ClusterVersion)}
	c.recordInAuditTrail(next, Command{Record: record})
	return next
}

// FindFinalizationTime returns the wall time of the last finalization, or the zero value if there was none. A full trail may have
// dropped that entry, so its oldest one then gives an upper bound.
func FindFinalizationTime(trail clusterstate.AuditTrail) time.Time {
	for _, entry := range slices.Backward(trail) {
		if entry.Action == FinalizationAction {
			return entry.Time
		}
	}
	if len(trail) == clusterstate.MaxAuditEntryCount {
		return trail[0].Time
	}
	return time.Time{}
}

func (c *Controller) checkReleases() (detail string, err error) {
	now, local, beganAt := c.Clock.Now, c.Host.Topology(), c.finalizationProbe.beganAt
	var outdated, unreported, silent []*topology.Peer
	for _, node := range local.Nodes {
		peer, record := c.Link.GetPeer(node.ID), c.nodes[node.ID]
		switch {
		case node == local.Self:
		case peer.LastHeardAt <= max(beganAt, now-finalizationProbeTimeout):
			silent = append(silent, node)
		case record == nil || record.nonce != peer.Nonce():
			unreported = append(unreported, node)
		case record.MaxVersion < version.Highest:
			outdated = append(outdated, node)
		}
	}
	switch {
	case len(outdated) > 0:
		return "", fmt.Errorf("%w: the previous release still runs on %s; upgrade or stop each, and repeat the command",
			ErrImpossible, describeNodes(outdated))
	case len(unreported) > 0:
		return fmt.Sprintf("waiting for a report from %s", describeNodes(unreported)), nil
	case len(silent) > 0 && now-beganAt < finalizationProbeTimeout:
		return fmt.Sprintf("waiting for an answer from %s", describeNodes(silent)), nil
	}
	return c.describeAbsentQuorum(silent), nil
}

// recordDeclarationTime precedes examineDeclaration, which refuses the declaration until the finalization.
func (c *Controller) recordDeclarationTime(declaration *Declaration) {
	isDeclared := map[string]bool{}
	for _, machine := range declaration.Machines {
		isDeclared[machine] = true
	}
	for _, node := range c.Host.Topology().Nodes {
		if isDeclared[node.Machine] {
			c.getNodeRecord(node.ID).declaredLostAt = c.Clock.Now
		}
	}
}

// isDeclaredLost reports that node has been silent since it was declared lost to this controller.
func (c *Controller) isDeclaredLost(node topology.NodeID) bool {
	record := c.nodes[node]
	return record != nil && record.declaredLostAt > c.Link.GetPeer(node).LastHeardAt
}

// describeAbsentQuorum returns "" unless two of absent, on different machines, may be voters of one log with the previous release,
// or a tile waits for one of them.
func (c *Controller) describeAbsentQuorum(absent []*topology.Peer) string {
	absentByID := map[topology.NodeID]*topology.Peer{}
	for _, node := range absent {
		if !c.isDeclaredLost(node.ID) {
			absentByID[node.ID] = node
		}
	}
	for placement := range c.state.Placements.Values() {
		var holders []*topology.Peer
		for _, id := range placement.Replicas {
			if node := absentByID[id]; node != nil {
				holders = append(holders, node)
			}
		}
		for _, id := range placement.FormerReplicas {
			if node := absentByID[id]; node != nil && placement.RemovalRevision != 0 && !slices.Contains(holders, node) {
				holders = append(holders, node)
			}
		}
		if topology.CountMachines(holders) == 1 && c.needsProofs() && c.isStopped(placement, absentByID) && c.mayHaveWideStrip(placement.Tile) {
			return fmt.Sprintf("tile %q is not served while %s does not answer; start it, or name it in 'sheaf cluster declare-lost'",
				c.Host.Topology().GetRoute(placement.Tile).Tile, describeNodes(holders))
		}
		if topology.CountMachines(holders) > 1 {
			return fmt.Sprintf("%s do not answer, and could serve tile %q with the previous release; start them, or name those that are "+
				"lost in 'sheaf cluster declare-lost', again if the controller has changed since",
				describeNodes(holders), c.Host.Topology().GetRoute(placement.Tile).Tile)
		}
	}
	return ""
}

// isStopped reports that a tile has no owner that has reported another ready voter outside absent.
func (c *Controller) isStopped(placement *clusterstate.Placement, absent map[topology.NodeID]*topology.Peer) bool {
	if placement.Tile == topology.StateTile {
		return false
	}
	report := c.getCurrentReport(placement.Tile)
	if report == nil || absent[report.owner] != nil {
		return true
	}
	return !slices.ContainsFunc(report.Voters, func(voter wire.VoterReport) bool {
		return voter.IsReady && voter.Node != report.owner && absent[voter.Node] == nil
	})
}

// mayHaveWideStrip is true for every tile until a task has compiled the present topology.
func (c *Controller) mayHaveWideStrip(tile cell.TileID) bool {
	probe, document := &c.finalizationProbe, c.state.Document
	if probe.document != document {
		probe.document, probe.hasWideStrip = document, nil
		c.Host.RunTask(func() func() {
			hasWideStrip := findTilesOfWideStrips(document)
			return func() {
				if probe.document == document {
					probe.hasWideStrip = hasWideStrip
				}
			}
		})
	}
	return probe.hasWideStrip == nil || probe.hasWideStrip[tile]
}

// findTilesOfWideStrips returns nil if document does not compile, which every node would have refused to install.
func findTilesOfWideStrips(document *clusterstate.Document) map[cell.TileID]bool {
	compiled, err := document.Compile()
	if err != nil {
		return nil
	}
	hasWideStrip := map[cell.TileID]bool{}
	for tile, names := range compiled.ListStripsByTile() {
		isWide := func(name string) bool { return len(compiled.GetStrip(name).Members) > 2 }
		hasWideStrip[compiled.RoutesByTile[tile].ID] = slices.ContainsFunc(names, isWide)
	}
	return hasWideStrip
}

// describeLaggingNodes returns "" once each node that has answered the probe has installed the committed state, or has
// had finalizationProbeTimeout for that. A new feature then works at whichever node the operator calls next.
func (c *Controller) describeLaggingNodes() string {
	probe := c.finalizationProbe
	if probe.revision == 0 || c.Clock.Now-probe.proposedAt > finalizationProbeTimeout {
		return ""
	}
	var lagging []*topology.Peer
	for _, node := range c.Host.Topology().Nodes {
		peer := c.Link.GetPeer(node.ID)
		if node != c.Host.Topology().Self && peer.LastHeardAt > probe.beganAt && peer.Revision < probe.revision {
			lagging = append(lagging, node)
		}
	}
	if len(lagging) == 0 {
		return ""
	}
	return fmt.Sprintf("waiting for %s to install the cluster version", describeNodes(lagging))
}

func describeNodes(nodes []*topology.Peer) string {
	var descriptions []string
	for _, node := range nodes[:min(len(nodes), maxListedNodeCount)] {
		descriptions = append(descriptions, fmt.Sprintf("node %q of machine %q", node.Name, node.Machine))
	}
	if len(nodes) > maxListedNodeCount {
		descriptions = append(descriptions, fmt.Sprintf("%d more", len(nodes)-maxListedNodeCount))
	}
	return strings.Join(descriptions, ", ")
}
