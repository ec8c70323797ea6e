package controller

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A strip with a lost member cannot complete its departure, so a change that abandons writes excuses that strip, and no other:
//
//	controller           commits the departure        the tiles that wait for a lost one report nothing
//	controller           commits it again, reduced    after abandonDelay; no tile seals an excused strip
//	tiles -> controller  Report                       the other strips are sealed, and no running tile writes a strip that it leaves
//	controller           Progress.ValueCheck          the lost tile may have deleted any value of an excused strip
//	caller               Command.PassedValueCheck     the other tiles hold no value there
//	controller           commits the generation

// ValueCheck asks the caller of a command to make sure that no tile of Strips holds a value on its strip.
type ValueCheck struct {
	// DepartureRevision ends the validity of a check with the departure, after which a leaving tile accepts writes again.
	DepartureRevision uint64
	// Strips holds the excused strips in order of their IDs, without the lost tiles.
	Strips []topology.DepartingStrip
}

// pendingValueCheck is how Controller.examine returns Progress.ValueCheck.
type pendingValueCheck struct{ check *ValueCheck }

func (pendingValueCheck) Error() string {
	return "checking the strips that the lost tiles share with other tiles"
}

// listExcusedStrips returns, in order, the strips of departure that have a lost member.
func (a abandonment) listExcusedStrips(departure topology.Departure) (strips []topology.StripID) {
	for _, membership := range slices.Concat(departure.Leaving, departure.Sealing) {
		if a.tiles[membership.Tile] {
			strips = append(strips, membership.Strip)
		}
	}
	slices.Sort(strips)
	return slices.Compact(strips)
}

// reduceDeparture returns departure without the sealing of the excused strips, and the memberships that must then complete it.
func (a abandonment) reduceDeparture(departure topology.Departure) (reduced topology.Departure, required []topology.Membership) {
	excusedStrips := a.listExcusedStrips(departure)
	isExcused := func(membership topology.Membership) bool {
		_, isFound := slices.BinarySearch(excusedStrips, membership.Strip)
		return isFound
	}
	reduced.Leaving = departure.Leaving
	for _, membership := range departure.Sealing {
		if !isExcused(membership) {
			reduced.Sealing, required = append(reduced.Sealing, membership), append(required, membership)
		}
	}
	for _, membership := range departure.Leaving {
		if isExcused(membership) && !a.tiles[membership.Tile] {
			required = append(required, membership)
		}
	}
	slices.SortFunc(required, topology.Membership.Compare)
	return reduced, required
}

// isPreparingReducedDeparture reports that the state's departure is the reduced form of that of change, and differs from it.
func (c *Controller) isPreparingReducedDeparture(change *clusterstate.Change, lost abandonment) bool {
	reduced, _ := lost.reduceDeparture(change.Departure)
	return !reduced.IsEmpty() && !c.isPreparingDeparture(change) && reflect.DeepEqual(reduced, c.state.Departure)
}

// examineExcusedDeparture is examineDeparture after abandonDelay.
func (c *Controller) examineExcusedDeparture(command Command, lost abandonment) (next *clusterstate.State, detail string, err error) {
	reduced, required := lost.reduceDeparture(command.Change.Departure)
	switch incomplete := c.listIncompleteTiles(required); {
	case len(incomplete) == 0:
	case reflect.DeepEqual(reduced, c.state.Departure):
		return nil, c.describeRunningTiles(incomplete), nil
	default:
		next = c.state.BeginRevision()
		next.SetDeparture(reduced)
		return next, "", nil
	}
	if check := c.newValueCheck(command.Change, lost); !reflect.DeepEqual(check, command.PassedValueCheck) {
		return nil, "", pendingValueCheck{check}
	}
	return nil, "", nil
}

func (c *Controller) describeRunningTiles(tiles []cell.TileID) string {
	return fmt.Sprintf("waiting for the tiles %q, which are not lost, to exchange their writes with the neighbours that they lose; "+
		"repair their network, or remove the lost tiles in a generation of their own", c.listFirstTileNames(tiles))
}

func (c *Controller) newValueCheck(change *clusterstate.Change, lost abandonment) *ValueCheck {
	check, local := &ValueCheck{DepartureRevision: c.state.DepartureRevision}, c.Host.Topology()
	for _, id := range lost.listExcusedStrips(change.Departure) {
		strip := change.DepartingStrips[id]
		strip.Tiles = slices.DeleteFunc(slices.Clone(strip.Tiles), func(name string) bool { return lost.tiles[local.GetRouteByName(name).ID] })
		check.Strips = append(check.Strips, strip)
	}
	return check
}
