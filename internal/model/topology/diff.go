package topology

import (
	"fmt"
	"maps"
	"slices"
)

// Difference says what one generation of a topology changes in the previous one.
type Difference struct {
	// Changes lists the changes that a restart of one machine at a time applies safely.
	Changes []string `json:"changes"`
	// Refusals lists the changes that could lose data or redundancy, each with its reason.
	Refusals []string `json:"refusals"`
	// RedefinedOverlapCount counts the existing overlaps whose definition changes. Each is unsettled
	// while its two nodes run different generations.
	RedefinedOverlapCount int `json:"redefined_overlap_count"`
	// MovesNodes is set if a node changes machine, which needs a roll-out in a particular order.
	MovesNodes bool `json:"moves_nodes"`
}

type differ struct {
	Difference
	previous, next *Topology
}

// Diff compares two generations of a topology. The step is safe if the result has no refusal.
func Diff(previous, next *Topology) *Difference {
	d := &differ{previous: previous, next: next}
	if previous.File.ClusterID != next.File.ClusterID {
		d.addRefusal("cluster_id changes from %q to %q: the nodes' data belongs to the old cluster", previous.File.ClusterID, next.File.ClusterID)
	}
	if next.File.Generation <= previous.File.Generation {
		d.addRefusal("generation is %d, expected more than %d", next.File.Generation, previous.File.Generation)
	}
	d.compareNodes()
	d.compareFields()
	d.compareTiles()
	d.compareOverlaps()
	return &d.Difference
}

func (d *differ) addChange(format string, arguments ...any) {
	d.Changes = append(d.Changes, fmt.Sprintf(format, arguments...))
}

func (d *differ) addRefusal(format string, arguments ...any) {
	d.Refusals = append(d.Refusals, fmt.Sprintf(format, arguments...))
}

// listNames returns the keys of both maps in order.
func listNames[Value any](previous, next map[string]Value) []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(previous)), maps.Keys(next))
	slices.Sort(names)
	return slices.Compact(names)
}

func (d *differ) compareNodes() {
	hasTiles := map[string]bool{}
	for _, route := range d.previous.Routes {
		hasTiles[route.Node.Name] = true
	}
	vacatedMachines := map[string]bool{}
	for _, name := range listNames(d.previous.NodesByName, d.next.NodesByName) {
		previous, next := d.previous.NodesByName[name], d.next.NodesByName[name]
		switch {
		case previous == nil:
			d.addChange("node %q is added on machine %q", name, next.Machine)
		case next == nil && hasTiles[name]:
			d.addRefusal("node %q is removed, but its log holds its tiles' data", name)
		case next == nil:
			d.addChange("node %q is removed", name)
		default:
			if previous.Machine != next.Machine {
				vacatedMachines[previous.Machine] = true
				d.addChange("node %q moves from machine %q to %q; stop its old process first", name, previous.Machine, next.Machine)
			}
			if previous.PeerAddress != next.PeerAddress {
				d.addChange("node %q: peer_address changes from %q to %q", name, previous.PeerAddress, next.PeerAddress)
			}
			if previous.ClientAddress != next.ClientAddress {
				d.addChange("node %q: client_address changes from %q to %q", name, previous.ClientAddress, next.ClientAddress)
			}
			d.compareBackups(previous, next)
		}
	}
	d.MovesNodes = len(vacatedMachines) > 0
	if len(vacatedMachines) > 1 {
		d.addRefusal("nodes move off machines %q: only one machine at a time may lose its disk", slices.Sorted(maps.Keys(vacatedMachines)))
	}
}

func listBackupNames(node *Peer) []string {
	var names []string
	for _, backup := range node.Backups {
		names = append(names, backup.Name)
	}
	return names
}

// compareBackups checks what happens to the copies of one node's log. A node that moves starts with
// an empty disk, so a move discards a copy just as the replacement of a backup does. A write may be on
// only two nodes, so a generation may discard at most one copy.
func (d *differ) compareBackups(previous, next *Peer) {
	previousNames, nextNames := listBackupNames(previous), listBackupNames(next)
	replacedCount, movedCount := 0, 0
	if previous.Machine != next.Machine {
		movedCount++
	}
	for _, backup := range previous.Backups {
		if index := slices.Index(nextNames, backup.Name); index < 0 {
			replacedCount++
		} else if next.Backups[index].Machine != backup.Machine {
			movedCount++
		}
	}
	if slices.Equal(previousNames, nextNames) {
		return
	}
	change := fmt.Sprintf("node %q: backups change from %q to %q", next.Name, previousNames, nextNames)
	switch {
	case len(nextNames) < len(previousNames):
		d.addRefusal("%s, which loses redundancy", change)
	case replacedCount+len(nextNames)-len(previousNames) > 1:
		d.addRefusal("%s: a generation may change only one backup of a node", change)
	case replacedCount == len(previousNames):
		d.addRefusal("%s, which loses redundancy: no backup keeps the log; add a third machine first", change)
	case replacedCount+movedCount > 1:
		d.addRefusal("%s while the node or its other backup moves, which loses redundancy; use two generations", change)
	default:
		d.addChange("%s", change)
	}
}

func (d *differ) compareFields() {
	for _, name := range listNames(d.previous.FieldsByName, d.next.FieldsByName) {
		previous, next := d.previous.FieldsByName[name], d.next.FieldsByName[name]
		switch {
		case previous == nil:
			d.addChange("field %q is added", name)
		case next == nil:
			d.addRefusal("field %q is removed, which drops its values", name)
		case previous.Type != next.Type:
			d.addRefusal("field %q: type changes, but stored values have the old type", name)
		case previous.Modulus != next.Modulus:
			d.addRefusal("field %q: modulus changes from %d to %d, but stored values use the old one", name, previous.Modulus, next.Modulus)
		default:
			if previous.Merge != next.Merge {
				d.addChange("field %q: merge changes, so a cell with conflicts may show another value", name)
			}
			if previous.ResidualUnit != next.ResidualUnit {
				d.addChange("field %q: residual_unit changes from %g to %g", name, previous.ResidualUnit, next.ResidualUnit)
			}
		}
	}
}

// indexTileStrips returns the set of strip names of each tile.
func (t *Topology) indexTileStrips() map[string]map[string]bool {
	strips := make(map[string]map[string]bool, len(t.File.Tiles))
	for _, tile := range t.File.Tiles {
		strips[tile.Name] = map[string]bool{}
		for _, name := range tile.PrivateStrips {
			strips[tile.Name][name] = true
		}
	}
	for _, overlap := range t.File.Overlaps {
		for _, strip := range overlap.Strips {
			strips[overlap.Tiles[0]][strip.Name], strips[overlap.Tiles[1]][strip.Name] = true, true
		}
	}
	return strips
}

func (d *differ) compareTiles() {
	previousStrips, nextStrips := d.previous.indexTileStrips(), d.next.indexTileStrips()
	for _, name := range listNames(d.previous.RoutesByTile, d.next.RoutesByTile) {
		previous, next := d.previous.RoutesByTile[name], d.next.RoutesByTile[name]
		switch {
		case previous == nil:
			d.addChange("tile %q is added on node %q", name, next.Node.Name)
			continue
		case next == nil:
			d.addRefusal("tile %q is removed, which drops its data", name)
			continue
		case previous.Node.Name != next.Node.Name:
			d.addRefusal("tile %q moves from node %q to %q, but its data stays in the old node's log; move the node to another machine instead",
				name, previous.Node.Name, next.Node.Name)
		}
		if !slices.Equal(previous.Location, next.Location) {
			d.addChange("tile %q: location changes from %v to %v", name, previous.Location, next.Location)
		}
		if !maps.Equal(previous.Labels, next.Labels) {
			d.addChange("tile %q: labels change from %q to %q", name, previous.Labels, next.Labels)
		}
		for _, strip := range listNames(previousStrips[name], nextStrips[name]) {
			if !previousStrips[name][strip] {
				d.addChange("tile %q gains strip %q", name, strip)
			} else if !nextStrips[name][strip] {
				d.addRefusal("tile %q loses strip %q, which drops its data", name, strip)
			}
		}
	}
}

func (t *Topology) indexOverlaps() map[string]*OverlapSpec {
	overlaps := make(map[string]*OverlapSpec, len(t.File.Overlaps))
	for index, overlap := range t.File.Overlaps {
		overlaps[overlap.Name] = &t.File.Overlaps[index]
	}
	return overlaps
}

func (d *differ) compareOverlaps() {
	previousOverlaps, nextOverlaps := d.previous.indexOverlaps(), d.next.indexOverlaps()
	for _, name := range listNames(previousOverlaps, nextOverlaps) {
		previous, next := previousOverlaps[name], nextOverlaps[name]
		switch {
		case previous == nil:
			d.addChange("overlap %q is added between tiles %q and %q", name, next.Tiles[0], next.Tiles[1])
		case next == nil:
			d.addChange("overlap %q is removed", name)
		case !slices.Equal(previous.Tiles, next.Tiles):
			d.addRefusal("overlap %q: tiles change from %q to %q, which breaks its chain of agreed versions; add an overlap with a new name instead",
				name, previous.Tiles, next.Tiles)
		case hashOverlap(previous.Tiles, d.previous.listSharedStrips(previous), d.previous.Fields) !=
			hashOverlap(next.Tiles, d.next.listSharedStrips(next), d.next.Fields):
			d.RedefinedOverlapCount++
			d.compareOverlapStrips(previous, next)
		}
	}
}

func indexStripSpecs(overlap *OverlapSpec) map[string]*StripSpec {
	strips := make(map[string]*StripSpec, len(overlap.Strips))
	for index, strip := range overlap.Strips {
		strips[strip.Name] = &overlap.Strips[index]
	}
	return strips
}

func (d *differ) compareOverlapStrips(previous, next *OverlapSpec) {
	previousStrips, nextStrips := indexStripSpecs(previous), indexStripSpecs(next)
	for _, name := range listNames(previousStrips, nextStrips) {
		switch {
		case previousStrips[name] == nil:
			d.addChange("overlap %q gains strip %q", next.Name, name)
		case nextStrips[name] == nil:
			d.addChange("overlap %q no longer carries strip %q", next.Name, name)
		default:
			for _, field := range d.previous.Fields {
				previousMaps, nextMaps := previousStrips[name].GetRestriction(field), nextStrips[name].GetRestriction(field)
				for side, tile := range next.Tiles {
					if previousMaps[side] != nextMaps[side] {
						d.addChange("overlap %q, strip %q, field %q: the map of tile %q changes from %v to %v",
							next.Name, name, field.Name, tile, previousMaps[side], nextMaps[side])
					}
				}
			}
		}
	}
}
