package sim

import (
	"fmt"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func (c *Cluster) describeMessage(messageType wire.MessageType, message any) string {
	switch m := message.(type) {
	case *wire.Fragment:
		return fmt.Sprintf("fragment %d of transfer %x, %d bytes%s", m.Index, m.Transfer, m.TotalSize, describeFlag(m.RequestsAck, "requests-ack"))
	case *wire.FragmentAck:
		return fmt.Sprintf("fragment-ack of transfer %x, base %d", m.Transfer, m.Base)
	case *wire.Probe:
		return fmt.Sprintf("probe %d%s%s", m.RequestTime, describeFlag(m.IsRepeated, "repeated"), describeFlag(m.IsLeaving, "leaving"))
	case *wire.ProbeReply:
		return fmt.Sprintf("probe-reply %d, %d changes, lease %v", m.RequestTime, m.ChangeCount, m.Lease)
	case *wire.Exchange:
		return fmt.Sprintf("exchange on %04x (%d>%d) id %d echo %d confirm %d confirmed %d version %d digest %04x, %d cell bytes%s%s%s%s%s%s%s%s%s",
			uint16(m.Receiver.Overlap), m.SenderEpoch, m.ReceiverEpoch, m.ID, m.Echo, m.ConfirmID, m.ConfirmedID, m.Version, uint16(m.Digest.Low), len(m.Cells),
			describeFlag(m.Receiver.IsCoordinator, "to-coordinator"), describeFlag(m.RequestsReply, "requests-reply"), describeFlag(m.IsLeased, "leased"),
			describeFlag(m.IsRound, "round"), describeFlag(m.IsPartial, "partial"), describeFlag(m.Ranges != nil, "search"),
			describeFlag(m.HasGap, "gap")+describeFlag(m.HasStagedCells, "staged"), describeFlag(m.LacksPrefix, "lacks-prefix"), describeFlag(len(m.Marks) > 0, "marks"))
	case *wire.Renewal:
		return fmt.Sprintf("renewal %04x of %d overlaps", uint16(m.ID), len(m.Entries))
	case *wire.RenewalReply:
		return fmt.Sprintf("renewal-reply %04x, unchanged %b", uint16(m.ID), m.UnchangedMask)
	case *wire.Confirmation:
		return fmt.Sprintf("confirmation on %04x (%d>%d) for time %d%s", uint16(m.Receiver.Overlap), m.SenderEpoch, m.ReceiverEpoch,
			m.RequestTime, describeFlag(messageType == wire.TypeConfirmationReply, "reply"))
	case *wire.Mismatch:
		return fmt.Sprintf("mismatch on %04x (%d>%d)%s", uint16(m.Receiver.Overlap), m.SenderEpoch, m.ReceiverEpoch, describeFlag(m.IsNotOwner, "not-owner"))
	case *wire.Broadcast:
		return fmt.Sprintf("broadcast %04x to member %d, %d cell bytes%s", uint16(m.Serial), m.Member, len(m.Cells), describeFlag(messageType == wire.TypeBroadcastAck, "ack"))
	case *wire.CreationQuery:
		return fmt.Sprintf("creation-query %04x, origin %04x", uint16(m.Round), uint16(m.Origin))
	case *wire.StateRequest:
		return fmt.Sprintf("state-request after revision %d", m.Revision)
	case *wire.Report:
		return fmt.Sprintf("report %04x%s%s", uint16(m.Sequence), c.describeTileReports(m.Tiles), describeFlag(messageType == wire.TypeReportAck, "ack"))
	case nil:
		return map[wire.MessageType]string{
			wire.TypePing: "ping", wire.TypePong: "pong", wire.TypeCompressed: "compressed", wire.TypeMigration: "migration", wire.TypeStateDelta: "state-delta",
			wire.TypeCreationAnswer: "creation-answer", wire.TypeStateConflict: "state-conflict",
			wire.TypeRecreationRequest: "recreation-request", wire.TypeFence: "fence",
			wire.TypeDistances: "distances", wire.TypePathProbe: "path-probe", wire.TypePathProbeReply: "path-probe-reply",
		}[messageType]
	}
	return c.describeTileMessage(messageType, message)
}

func (c *Cluster) describeTileMessage(messageType wire.MessageType, message any) string {
	switch m := message.(type) {
	case *wire.Query:
		return fmt.Sprintf("%s query %04x, fence %d%s%s%s", c.DescribeTile(m.Tile), uint16(m.Round), m.Number, describeFlag(m.IsOwner, "owner"),
			describeFlag(m.Suspect != 0, "suspects "+c.describeNode(m.Suspect)),
			describeFlag(m.Resignation.Number != 0, fmt.Sprintf("resigned(%d to %s)", m.Resignation.Number, c.describeNode(m.Resignation.Successor))))
	case *wire.Answer:
		return fmt.Sprintf("%s answer %04x, fence %d of %s, minimum epoch %d, %s, log [%d,%d)%s%s%s%s", c.DescribeTile(m.Tile), uint16(m.Round),
			m.Fence.Number, c.describeNode(m.Fence.Candidate.Node), m.MinEpoch, c.describeHeader(&m.Log.Header), m.Log.Start, m.Log.End,
			describeFlag(m.IsOwner, "owner"), describeFlag(m.HasLeader, "has-leader"), describeFlag(!m.CanOwn, "cannot-own"),
			describeFlag(m.Lost != 0, "lost "+c.describeNode(m.Lost)))
	case *wire.Fetch:
		return fmt.Sprintf("%s fetch for %d at %d+%d%s", c.DescribeTile(m.Tile), m.Number, m.Offset, len(m.Data), describeFlag(messageType == wire.TypeFetchReply, "reply"))
	case *wire.Append:
		return fmt.Sprintf("%s append %s at %d+%d, start %d, commit %d%s%s", c.DescribeTile(m.Tile), c.describeHeader(&m.Header), m.Offset, len(m.Data),
			m.Start, m.CommitEnd, describeFlag(!m.IsCommitted, "uncommitted"), describeFlag(m.MayLeave, "may-leave"))
	case *wire.AppendAck:
		return fmt.Sprintf("%s append-ack %d.%d next %d%s%s%s", c.DescribeTile(m.Tile), m.Epoch.Number, m.Epoch.AbortCount, m.Next,
			describeFlag(!m.IsInstalled, "staged"), describeFlag(m.HasGap, "gap"), describeFlag(m.NeedsHeader, "needs-header"))
	case *wire.RetainedFetch:
		return fmt.Sprintf("%s retained-fetch %d at %d of %v", c.DescribeTile(m.Tile), m.Round, m.Offset, m.Missing)
	case *wire.RetainedReply:
		return fmt.Sprintf("%s retained-reply %d, floor %d, %d bytes of %v%s", c.DescribeTile(m.Tile), m.Round, m.Floor, len(m.Data), m.Segment,
			describeFlag(m.IsUnavailable, "unavailable"))
	case *wire.MinEpoch:
		return fmt.Sprintf("%s minimum epoch %d%s", c.DescribeTile(m.Tile), m.Number, describeFlag(messageType == wire.TypeMinEpochQuery, "query"))
	case *wire.Owner:
		return fmt.Sprintf("%s owner %s, owner epoch %d%s", c.DescribeTile(m.Tile), c.describeNode(m.Node), m.OwnerEpoch, describeFlag(messageType == wire.TypeLocate, "locate"))
	}
	return fmt.Sprint("message of type ", messageType)
}

// DescribeTile returns the name of a tile for a message.
func (c *Cluster) DescribeTile(id cell.TileID) string {
	if id == topology.StateTile {
		return "state"
	}
	if route := c.Topology.RoutesByID[id]; route != nil {
		return route.Tile
	}
	return "removed"
}

func (c *Cluster) describeNode(id topology.NodeID) string {
	if n := c.nodesByID[id]; n != nil {
		return n.Name
	}
	return "none"
}

func (c *Cluster) describeNodes(ids []topology.NodeID) (names []string) {
	for _, id := range ids {
		names = append(names, c.describeNode(id))
	}
	return names
}

// describeTileReports marks a voter with "?" unless it is ready.
func (c *Cluster) describeTileReports(reports []wire.TileReport) (description string) {
	for _, report := range reports {
		description += fmt.Sprintf(", %s at revision %d with", c.DescribeTile(report.Tile), report.Revision)
		for _, voter := range report.Voters {
			description += " " + c.describeNode(voter.Node) + strings.TrimSpace(describeFlag(!voter.IsReady, "?"))
		}
		description += describeFlag(report.Silent != 0, "and silent "+c.describeNode(report.Silent))
	}
	return description
}

func (c *Cluster) describePlacement(p *clusterstate.Placement) string {
	return fmt.Sprintf("places %s on %v with minimum epoch %d%s%s%s%s%s%s", c.DescribeTile(p.Tile), c.describeNodes(p.Replicas), p.MinEpoch,
		describeFlag(p.RemovalRevision != 0, "unreleased"),
		describeFlag(len(p.TemporaryReplicas) > 0, fmt.Sprint("temporary ", c.describeNodes(p.TemporaryReplicas))),
		describeFlag(p.Goal != 0, "goal "+c.describeNode(p.Goal)),
		describeFlag(p.Added != 0, "added "+c.describeNode(p.Added)), describeFlag(p.IsNew, "new"), describeFlag(p.DefinitionRevision == p.Revision, "redefined"))
}

// describeHeader marks a member with "?" unless it is verified, with "+" or "-" if a change adds or removes it, and with "!" if it is a holder.
func (c *Cluster) describeHeader(header *stored.Header) string {
	var members []string
	for _, member := range header.Members {
		description := c.describeNode(member.Node)
		if member.Group != 0 {
			description += fmt.Sprint("/", member.Group)
		}
		if member.IsTemporary {
			description += "t"
		}
		if member.IsHolder {
			description += "!"
		}
		switch {
		case !member.IsVoter:
			description += "-"
		case header.IsChanging() && !member.WasVoter:
			description += "+"
		}
		if member.Nonce != c.nodesByID[member.Node].Nonce {
			description += "?"
		}
		members = append(members, description)
	}
	return fmt.Sprintf("%d.%d%s", header.Epoch.Number, header.Epoch.AbortCount, describeFlag(len(members) > 0, "("+strings.Join(members, " ")+")"))
}

func describeFlag(isSet bool, name string) string {
	if isSet {
		return " " + name
	}
	return ""
}
