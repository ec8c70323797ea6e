package controller

import (
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// abandonDelay lets the tiles that are in reach complete their part of a departure that may be abandoned.
	abandonDelay = 10 * time.Second
	// changeTimeout cancels a change whose command is no longer repeated. Until then its leaving tiles refuse writes,
	// and its retiring nodes get no replica.
	changeTimeout = 5 * time.Second
	// firstReportDelay is the time within which every node that is in reach reports to a new controller.
	firstReportDelay = maxReportRetryInterval
	// maxListedTileCount bounds the names in the description of a wait.
	maxListedTileCount = 5
)

// findDepartureReport returns nil unless tile has completed the present departure. A new tile may still be created again
// with an empty log, so its report does not count.
func (c *Controller) findDepartureReport(tile cell.TileID) *wire.TileReport {
	report := c.tiles[tile]
	if report == nil || report.DepartureRevision != c.state.DepartureRevision || c.state.Find(tile).IsNew {
		return nil
	}
	return &report.TileReport
}

// isPreparingDeparture reports that the state's departure is that of change.
func (c *Controller) isPreparingDeparture(change *clusterstate.Change) bool {
	return reflect.DeepEqual(change.Departure, c.state.Departure)
}

// listIncompleteTiles returns the tiles of memberships that have not completed the present departure.
func (c *Controller) listIncompleteTiles(memberships []topology.Membership) (tiles []cell.TileID) {
	for _, membership := range memberships {
		if c.findDepartureReport(membership.Tile) == nil {
			tiles = append(tiles, membership.Tile)
		}
	}
	return slices.Compact(tiles)
}

func (c *Controller) listFirstTileNames(tiles []cell.TileID) (names []string) {
	for _, tile := range tiles[:min(len(tiles), maxListedTileCount)] {
		names = append(names, c.Host.Topology().GetRoute(tile).Tile)
	}
	return names
}

// examineDeparture returns nothing once the change of command may be applied.
func (c *Controller) examineDeparture(command Command, lost abandonment) (next *clusterstate.State, detail string, err error) {
	change := command.Change
	sealing, leaving := c.listIncompleteTiles(change.Departure.Sealing), c.listIncompleteTiles(change.Departure.Leaving)
	isOverdue := change.AbandonsWrites && c.Clock.Now-max(c.departureBeganAt, c.startedAt) >= abandonDelay
	switch {
	case c.isPreparingReducedDeparture(change, lost):
		return c.examineExcusedDeparture(command, lost)
	case len(sealing) == 0:
		return nil, "", nil
	case isOverdue && len(lost.tiles) > 0:
		return c.examineExcusedDeparture(command, lost)
	case isOverdue:
		return nil, "", fmt.Errorf("%w: the machines of the tiles %q still answer, so nothing was abandoned; 'sheaf status' shows what the "+
			"tiles wait for", ErrImpossible, c.listFirstTileNames(slices.Concat(leaving, sealing)))
	case len(leaving) > 0:
		detail = fmt.Sprintf("waiting for the tiles %q to pass their writes to the tiles that keep their strips", c.listFirstTileNames(leaving))
	default:
		detail = fmt.Sprintf("waiting for the tiles %q to commit the cells and purges of the neighbours that they lose",
			c.listFirstTileNames(sealing))
	}
	if !change.AbandonsWrites {
		detail += "; reconnect their machines, or " + abandonmentAdvice
	}
	return nil, detail, nil
}

// cancelUnattendedChange returns next, which may be nil, without the preparations of a command that was interrupted.
func (c *Controller) cancelUnattendedChange(next *clusterstate.State) *clusterstate.State {
	endsRetiring := len(c.state.Retiring) > 0 && c.Clock.Now-max(c.startedAt, c.retiringNeededAt) >= changeTimeout
	endsDeparture := c.state.DepartureRevision != 0 && c.Clock.Now-max(c.startedAt, c.departureBeganAt, c.departureNeededAt) >= changeTimeout
	if next == nil && (endsRetiring || endsDeparture) {
		next = c.state.BeginRevision()
	}
	if endsRetiring {
		next.Retiring = nil
	}
	if endsDeparture {
		next.SetDeparture(topology.Departure{})
	}
	return next
}

// describeUnknownOwnerEpochs returns "" once retireVersions has the reports that it can expect.
func (c *Controller) describeUnknownOwnerEpochs(change *clusterstate.Change) string {
	for tile := range change.RemovedOffsets {
		if c.tiles[tile] == nil && c.Clock.Now-c.startedAt < firstReportDelay {
			return "waiting for the owners of the removed overlaps to report to the new controller"
		}
	}
	return ""
}

// retireVersions makes the overlaps that are added after next begin above the versions of those that change removes.
func (c *Controller) retireVersions(next *clusterstate.State, change *clusterstate.Change) error {
	for tile, offset := range change.RemovedOffsets {
		ownerEpoch := c.state.MaxOwnerEpoch
		if report := c.tiles[tile]; report != nil {
			ownerEpoch = report.OwnerEpoch
		}
		next.RetireVersions(offset, ownerEpoch)
	}
	if next.Document.OwnerEpochOffset > stored.MaxEpochNumber/2 {
		return fmt.Errorf("%w: removed overlaps have used %d owner epochs, expected at most %d", ErrImpossible, next.Document.OwnerEpochOffset, stored.MaxEpochNumber/2)
	}
	return nil
}
