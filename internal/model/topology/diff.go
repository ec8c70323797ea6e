package topology

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Difference says what one generation of a topology changes in the previous one.
type Difference struct {
	// Changes lists the changes that a running cluster can apply.
	Changes []string `json:"changes"`
	// Refusals lists the changes that could lose data or redundancy, each with its reason.
	Refusals []string `json:"refusals"`
	// Warnings is the next generation's Topology.ListWarnings.
	Warnings []string `json:"warnings"`
	// RedefinedOverlapCount counts the existing overlaps whose definition changes. Each is unsettled
	// until the owners of both tiles have the new one.
	RedefinedOverlapCount int `json:"redefined_overlap_count"`
	// DeletesData is set if a change removes a tile, a field, or a strip from a tile.
	DeletesData bool `json:"deletes_data"`
	// ChangesFields is set if an existing field changes or is removed, and AddsFields if one is added.
	ChangesFields bool `json:"-"`
	AddsFields    bool `json:"-"`
	// RemovedNames and AddedNames hold the strips that tiles lose and gain. Under AllTiles, they hold the fields, and
	// AddedNames also the strips that begin empty.
	RemovedNames, AddedNames NamesByTile `json:"-"`
	// AddsLabels is set if an existing tile gains a label. LabelLosses includes the removed tiles.
	AddsLabels  bool        `json:"-"`
	LabelLosses []LabelLoss `json:"-"`
}

// LabelLoss holds the labels that a tile loses. Another value counts as another label.
type LabelLoss struct {
	ID     cell.TileID
	Tile   string
	Labels map[string]string
}

// subtractLabels returns those of labels that others lacks.
func subtractLabels(labels, others map[string]string) map[string]string {
	remaining := maps.Clone(labels)
	maps.DeleteFunc(remaining, func(name, text string) bool {
		otherText, exists := others[name]
		return exists && otherText == text
	})
	return remaining
}

func (d *differ) addLabelLoss(tile *Route, labels map[string]string) {
	if len(labels) > 0 {
		d.LabelLosses = append(d.LabelLosses, LabelLoss{tile.ID, tile.Tile, labels})
	}
}

// AllTiles is the key of a NamesByTile that stands for every tile.
const AllTiles = ""

// NamesByTile holds descriptions such as `strip "line"` by the name of a tile.
type NamesByTile map[string][]string

func (n *NamesByTile) addName(tile, kind, name string) {
	if *n == nil {
		*n = NamesByTile{}
	}
	(*n)[tile] = append((*n)[tile], fmt.Sprintf("%s %q", kind, name))
}

type differ struct {
	Difference
	previous, next *Topology
	allowsDataLoss bool
}

// Diff compares two generations of a topology. The step is safe if the result has no refusal.
func Diff(previous, next *Topology, allowsDataLoss bool) *Difference {
	d := &differ{previous: previous, next: next, allowsDataLoss: allowsDataLoss}
	if previous.File.ClusterID != next.File.ClusterID {
		d.addRefusal("cluster_id changes from %q to %q: the nodes' data belongs to the old cluster", previous.File.ClusterID, next.File.ClusterID)
	}
	if next.File.Generation <= previous.File.Generation {
		d.addRefusal("generation is %d, expected more than %d", next.File.Generation, previous.File.Generation)
	} else if limit := max(previous.File.Generation+1, maxGenerationJump); next.File.Generation > limit {
		d.addRefusal("generation is %d, expected at most %d, so that later generations remain", next.File.Generation, limit)
	}
	d.Warnings = next.ListWarnings()
	d.compareNodes()
	d.compareSites()
	d.compareFields()
	d.compareTiles()
	d.compareStrips()
	d.compareOverlaps()
	d.comparePlacementHints()
	return &d.Difference
}

func (d *differ) addChange(format string, arguments ...any) {
	d.Changes = append(d.Changes, fmt.Sprintf(format, arguments...))
}

func (d *differ) addRefusal(format string, arguments ...any) {
	d.Refusals = append(d.Refusals, fmt.Sprintf(format, arguments...))
}

func (d *differ) addDeletion(format string, arguments ...any) {
	if d.DeletesData = true; d.allowsDataLoss {
		d.addChange(format, arguments...)
	} else {
		d.addRefusal(format+"; pass --delete-data to allow that", arguments...)
	}
}

// listNames returns the keys of both maps in order.
func listNames[Value any](previous, next map[string]Value) []string {
	if len(previous)+len(next) == 0 {
		return nil
	}
	names := slices.AppendSeq(slices.AppendSeq(make([]string, 0, len(previous)+len(next)), maps.Keys(previous)), maps.Keys(next))
	slices.Sort(names)
	return slices.Compact(names)
}

func (d *differ) compareNodes() {
	if !slices.ContainsFunc(d.previous.Nodes, func(node *Peer) bool { return d.next.NodesByID[node.ID] != nil }) {
		d.addRefusal("none of the present nodes remains, so the file describes another cluster; add the new nodes in a generation of their own")
	} else {
		d.checkRemainingMachines()
	}
	for _, name := range listNames(d.previous.NodesByName, d.next.NodesByName) {
		previous, next := d.previous.NodesByName[name], d.next.NodesByName[name]
		switch {
		case previous == nil:
			d.addChange("node %q is added on machine %q", name, next.Machine)
		case next == nil:
			d.addChange("node %q is removed", name)
		default:
			if previous.Machine != next.Machine {
				d.addRefusal("node %q moves from machine %q to %q, but its replicas are on the old one; add a node there and remove this one instead", name, previous.Machine, next.Machine)
			}
			if previous.PeerAddress != next.PeerAddress {
				d.addChange("node %q: peer_address changes from %q to %q", name, previous.PeerAddress, next.PeerAddress)
			}
			if previous.ClientAddress != next.ClientAddress {
				d.addChange("node %q: client_address changes from %q to %q", name, previous.ClientAddress, next.ClientAddress)
			}
		}
	}
}

// checkRemainingMachines requires that the replicas of removed nodes fit on the nodes that remain, since the added
// nodes join only once the removed ones are empty.
func (d *differ) checkRemainingMachines() {
	remaining := slices.DeleteFunc(slices.Clone(d.previous.Nodes), func(node *Peer) bool { return d.next.NodesByID[node.ID] == nil })
	if len(remaining) == len(d.previous.Nodes) {
		return
	}
	count, expectedCount := CountMachines(remaining), min(max(CountMachines(d.next.Nodes), 2), BackupCount+1)
	if count < expectedCount {
		d.addRefusal("%d of the present machines keep a node, expected at least %d to hold the replicas meanwhile; add the new nodes in a generation of their own", count, expectedCount)
	} else if CountMachines(d.previous.Nodes) == 2 {
		d.Warnings = append(d.Warnings, "two machines cannot move a replica, so apply refuses to remove a node that holds one")
	}
}

func (d *differ) compareFields() {
	for _, name := range listNames(d.previous.FieldsByName, d.next.FieldsByName) {
		previous, next := d.previous.FieldsByName[name], d.next.FieldsByName[name]
		switch {
		case previous == nil:
			d.AddsFields = true
			d.AddedNames.addName(AllTiles, "field", name)
			d.addChange("field %q is added", name)
		case next == nil:
			d.ChangesFields = true
			d.RemovedNames.addName(AllTiles, "field", name)
			d.addDeletion("field %q is removed, which drops its values", name)
		case previous.Type != next.Type:
			d.addRefusal("field %q: type changes, but stored values have the old type", name)
		case previous.Modulus != next.Modulus:
			d.addRefusal("field %q: modulus changes from %d to %d, but stored values use the old one", name, previous.Modulus, next.Modulus)
		case previous.IsExclusive != next.IsExclusive:
			d.addRefusal("field %q: exclusive changes, so two tiles could grant one claim meanwhile; add a field with a new name", name)
		default:
			d.ChangesFields = d.ChangesFields || *previous != *next
			if previous.Merge != next.Merge {
				d.addChange("field %q: merge changes, so a cell with conflicts may show another value", name)
			}
			if previous.ResidualUnit != next.ResidualUnit {
				d.addChange("field %q: residual_unit changes from %g to %g", name, previous.ResidualUnit, next.ResidualUnit)
			}
			d.compareReadingProperties(previous, next)
		}
	}
}

// indexTileStrips returns the set of strip names of each tile that has any.
func (t *Topology) indexTileStrips() map[string]map[string]bool {
	strips := map[string]map[string]bool{}
	add := func(tile, strip string) {
		if t.isStripIgnored(NewStripID(strip)) {
			return
		}
		if strips[tile] == nil {
			strips[tile] = map[string]bool{}
		}
		strips[tile][strip] = true
	}
	for _, tile := range t.File.Tiles {
		for _, name := range tile.PrivateStrips {
			add(tile.Name, name)
		}
	}
	for _, overlap := range t.File.Overlaps {
		for _, strip := range overlap.Strips {
			add(overlap.Tiles[0], strip.Name)
			add(overlap.Tiles[1], strip.Name)
		}
	}
	return strips
}

func (d *differ) compareTiles() {
	previousStrips, nextStrips := d.previous.indexTileStrips(), d.next.indexTileStrips()
	for _, name := range listNames(d.previous.RoutesByTile, d.next.RoutesByTile) {
		previous, next := d.previous.RoutesByTile[name], d.next.RoutesByTile[name]
		switch {
		case previous == nil && d.next.undeclaredNodesByTile[name] != "":
			d.addRefusal("tile %q is added on node %q, which is not declared", name, d.next.undeclaredNodesByTile[name])
			continue
		case previous == nil:
			d.addChange("tile %q is added on node %q", name, next.Node.Name)
			continue
		case next == nil:
			d.addDeletion("tile %q is removed, which drops the strips that no other tile keeps", name)
			d.addLabelLoss(previous, previous.Labels)
			continue
		case previous.PinnedNode != next.PinnedNode && next.PinnedNode != 0:
			d.addChange("tile %q is pinned to node %q", name, next.Node.Name)
		case previous.PinnedNode != next.PinnedNode:
			d.addChange("tile %q is no longer pinned", name)
		}
		if !slices.Equal(previous.Location, next.Location) {
			d.addChange("tile %q: location changes from %v to %v", name, previous.Location, next.Location)
		}
		if !maps.Equal(previous.Labels, next.Labels) {
			d.addChange("tile %q: labels change from %q to %q", name, previous.Labels, next.Labels)
			d.addLabelLoss(previous, subtractLabels(previous.Labels, next.Labels))
			d.AddsLabels = d.AddsLabels || len(subtractLabels(next.Labels, previous.Labels)) > 0
		}
		for _, strip := range listNames(previousStrips[name], nextStrips[name]) {
			if !nextStrips[name][strip] {
				d.RemovedNames.addName(name, "strip", strip)
			}
			switch {
			case !previousStrips[name][strip]:
				d.AddedNames.addName(name, "strip", strip)
				d.addChange("tile %q gains strip %q", name, strip)
			case nextStrips[name][strip]:
			case newStripStep(d.previous, d.next, strip).hasRemainingMember():
				d.addDeletion("tile %q loses strip %q, whose other tiles keep its writes", name, strip)
			default:
				d.addDeletion("tile %q loses strip %q, which drops its data", name, strip)
			}
		}
	}
}

// compareStrips finds the strips that keep their names and none of their tiles, and so would begin empty.
func (d *differ) compareStrips() {
	var steps []stripStep
	for _, record := range d.next.strips {
		if step := newStripStep(d.previous, d.next, record.name); len(step.before) == 0 {
			d.AddedNames.addName(AllTiles, "strip", step.name)
		} else if !step.hasRemainingMember() {
			steps = append(steps, step)
		}
	}
	slices.Sort(d.AddedNames[AllTiles])
	slices.SortFunc(steps, func(a, b stripStep) int { return cmp.Compare(a.name, b.name) })
	for _, step := range steps {
		if len(step.before) == 1 {
			d.addDeletion("private strip %q moves to other tiles, where it begins empty", step.name)
		} else {
			d.addRefusal("strip %q keeps none of its tiles, which would drop its data; add the new tiles to it in a generation of their own, or give it a new name", step.name)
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
		case d.previous.hashOverlapSpec(previous) != d.next.hashOverlapSpec(next):
			d.RedefinedOverlapCount++
			d.compareOverlapStrips(previous, next)
		}
		if previous != nil && next != nil {
			d.compareRouteIDs(previous, next)
			d.compareFixedMaps(previous, next)
		}
	}
}

func (t *Topology) hashOverlapSpec(spec *OverlapSpec) uint64 {
	return hashOverlap(spec.Tiles, t.collectSharedStrips(spec, t.getTransientStrip))
}

func (d *differ) compareRouteIDs(previous, next *OverlapSpec) {
	if slices.EqualFunc(previous.Strips, next.Strips, func(a, b StripSpec) bool { return a.RouteID == "" && b.RouteID == "" }) {
		return
	}
	previousStrips := indexStripSpecs(previous)
	for _, strip := range next.Strips {
		if earlier := previousStrips[strip.Name]; earlier != nil && earlier.RouteID != strip.RouteID {
			d.addChange("overlap %q, strip %q: route_id changes from %q to %q", next.Name, strip.Name, earlier.RouteID, strip.RouteID)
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
