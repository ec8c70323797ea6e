package topology

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	// MaxOffset limits the magnitude of an offset and of a modulus. It equals the limit on integer
	// values, and tools that hold JSON numbers as doubles keep such numbers exact.
	MaxOffset = 1 << 53
	// BackupCount is the number of backups of a tile in a cluster of three or more machines.
	BackupCount = 2
	// maxNodeBackupCount bounds the backups that a node lists. Its tiles share the first, and are divided among the others.
	maxNodeBackupCount = 4
	// MinResidualUnit keeps the square of a difference of 2^63, in residual units, finite.
	MinResidualUnit = 1e-100
	// A generation must always have a successor. It may jump as far as maxGenerationJump, which admits timestamps
	// in nanoseconds, and from there it increases by 1, so it does not reach maxFileGeneration.
	maxGenerationJump = 1 << 62
	maxFileGeneration = 1 << 63
)

var (
	fieldTypes = map[string]cell.Kind{"integer": cell.KindInteger, "number": cell.KindNumber, "text": cell.KindText}
	mergeRules = map[string]cell.MergeRule{"": cell.MergeLatest, "latest": cell.MergeLatest, "min": cell.MergeMin, "max": cell.MergeMax}
)

// validator checks each entry of a file and its references, and builds the indexes of a Topology.
type validator struct {
	*Topology
	problems problemList
	nodes    nameIndex[NodeID]
	fields   nameIndex[FieldID]
}

func (v *validator) checkHeader() {
	if v.File.FormatVersion != FormatVersion {
		v.problems.add(entry{}, ".format_version", "format_version is %d, expected %d", v.File.FormatVersion, FormatVersion)
	}
	if err := checkName(v.File.ClusterID); err != nil {
		v.problems.add(entry{}, ".cluster_id", "cluster_id %v", err)
	}
	if v.File.Generation == 0 {
		v.problems.add(entry{}, ".generation", "generation is missing or 0, expected at least 1")
	}
}

func (v *validator) checkNodes() {
	v.nodes = make(nameIndex[NodeID], len(v.File.Nodes))
	machines := map[string]bool{}
	addressOwners := make(map[string]string, 2*len(v.File.Nodes))
	for index, node := range v.File.Nodes {
		subject := entry{"node", index, node.Name}
		v.nodes.declare(&v.problems, subject, checkFileName)
		if err := checkFileName(node.Machine); err != nil {
			v.problems.add(subject, ".machine", "machine %v", err)
		}
		machines[node.Machine] = true
		v.checkAddress(subject, "peer_address", node.PeerAddress, addressOwners)
		v.checkAddress(subject, "client_address", node.ClientAddress, addressOwners)
	}
	if len(machines) < 2 {
		v.problems.add(entry{}, ".nodes", "machine count is %d, expected at least 2: a write is durable on two machines", len(machines))
		return
	}
	for index := range v.File.Nodes {
		v.checkBackups(index, min(maxNodeBackupCount, len(machines)-1))
	}
}

func getBackupCount(machineCount int) int { return min(BackupCount, machineCount-1) }

func (v *validator) checkAddress(subject entry, property, address string, owners map[string]string) {
	normalized, err := normalizeAddress(address)
	if err != nil {
		v.problems.add(subject, "."+property, "%s %v", property, err)
	} else if owner, isUsed := owners[normalized]; isUsed {
		v.problems.add(subject, "."+property, "%s %q is already used by node %q", property, address, owner)
	} else {
		owners[normalized] = subject.name
	}
}

func (v *validator) checkBackups(nodeIndex, expectedCount int) {
	node := &v.File.Nodes[nodeIndex]
	subject := entry{"node", nodeIndex, node.Name}
	if len(node.Backups) > expectedCount {
		v.problems.add(subject, ".backups", "backup count is %d, expected at most %d",
			len(node.Backups), expectedCount)
	}
	holders := map[string]string{node.Machine: node.Name}
	for index, name := range node.Backups {
		backupIndex, exists := v.nodes.find(name)
		machine := v.File.Nodes[backupIndex].Machine
		if !exists {
			v.problems.add(subject, fmt.Sprintf(".backups[%d]", index), "backup %q is not a declared node", name)
		} else if holder, isUsed := holders[machine]; isUsed {
			v.problems.add(subject, fmt.Sprintf(".backups[%d]", index),
				"backup %q is on the same machine %q as %q, expected a different machine", name, machine, holder)
		} else {
			holders[machine] = name
		}
	}
}

func (v *validator) checkFields() {
	v.fields = make(nameIndex[FieldID], len(v.File.Fields))
	for index, field := range v.File.Fields {
		subject := entry{"field", index, field.Name}
		v.fields.declare(&v.problems, subject, checkName)
		kind, isKnownType := fieldTypes[field.Type]
		if !isKnownType {
			v.problems.add(subject, ".type", `type is %q, expected "integer", "number" or "text"`, field.Type)
		}
		merge, isKnownMerge := mergeRules[field.Merge]
		if !isKnownMerge {
			v.problems.add(subject, ".merge", `merge is %q, expected "latest", "min" or "max"`, field.Merge)
		}
		if unit := field.ResidualUnit; unit != nil && (!(*unit >= MinResidualUnit) || math.IsInf(*unit, 0)) {
			v.problems.add(subject, ".residual_unit", "residual_unit is %g, expected a positive number (at least %g)", *unit, MinResidualUnit)
		}
		v.checkReadingProperties(subject, &field)
		switch {
		case field.Modulus == nil:
		case *field.Modulus < 2 || *field.Modulus > MaxOffset:
			v.problems.add(subject, ".modulus", "modulus is %d, expected 2 to 2^53", *field.Modulus)
		case isKnownType && kind != cell.KindInteger:
			v.problems.add(subject, ".modulus", `a modulus needs type "integer", but type is %q`, field.Type)
		case merge != cell.MergeLatest:
			v.problems.add(subject, ".merge", "merge %q cannot be combined with a modulus: a circle has no extreme value", field.Merge)
		}
	}
}

func (v *validator) checkTiles() {
	v.tileIndexes = make(nameIndex[cell.TileID], len(v.File.Tiles))
	for index, tile := range v.File.Tiles {
		subject := entry{"tile", index, tile.Name}
		v.tileIndexes.declare(&v.problems, subject, checkName)
		if _, exists := v.nodes.find(tile.Node); !exists {
			v.problems.add(subject, ".node", "node %q is not declared", tile.Node)
		}
		if tile.Location != nil && !isLocation(tile.Location) {
			v.problems.add(subject, ".location", "location is %v, expected [longitude, latitude] within ±180 and ±90", tile.Location)
		}
		if len(tile.Labels) > 0 {
			v.checkLabels(subject, tile.Labels)
		}
		for stripIndex, name := range tile.PrivateStrips {
			if v.isStripIgnored(NewStripID(name)) {
				continue
			}
			if _, err := v.declareStrip(name, index); err != nil {
				v.problems.add(subject, fmt.Sprintf(".private_strips[%d]", stripIndex), "%v", err)
			}
		}
	}
}

func (v *validator) checkLabels(subject entry, labels map[string]string) {
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		if err := checkLabel(name, labels[name]); err != nil {
			v.problems.add(subject, fmt.Sprintf(".labels[%.*q]", MaxNameBytes, name), "%v", err)
		}
	}
}

func isLocation(location []float64) bool {
	return len(location) == 2 && math.Abs(location[0]) <= 180 && math.Abs(location[1]) <= 90
}

// declareStrip returns the record of the named strip, which it creates at the first mention.
// privateTile is the index of the tile that lists the strip as private, or -1.
func (v *validator) declareStrip(name string, privateTile int) (*stripRecord, error) {
	if err := checkName(name); err != nil {
		return nil, fmt.Errorf("strip name %w", err)
	}
	id := NewStripID(name)
	record, exists := v.strips[id]
	switch {
	case !exists:
		record = &stripRecord{name: name, privateTile: privateTile}
		v.strips[id] = record
	case record.name != name:
		return nil, fmt.Errorf("strip %q has the same ID as %q; rename the newer of the two", name, record.name)
	case record.privateTile >= 0:
		return nil, fmt.Errorf("strip %q is already a private strip of tile %.*q", name, MaxNameBytes, v.File.Tiles[record.privateTile].Name)
	}
	return record, nil
}

func (v *validator) checkOverlaps() {
	overlaps := make(nameIndex[OverlapID], len(v.File.Overlaps))
	v.overlapTiles = make([][2]int, len(v.File.Overlaps))
	for index := range v.File.Overlaps {
		overlap := &v.File.Overlaps[index]
		subject := v.describeOverlap(index)
		overlaps.declare(&v.problems, subject, checkName)
		hasValidTiles := v.checkOverlapTiles(subject, overlap, &v.overlapTiles[index])
		if len(overlap.Strips) == 0 {
			v.problems.add(subject, ".strips", "strips is empty, expected at least one strip")
		}
		for stripIndex := range overlap.Strips {
			strip := &overlap.Strips[stripIndex]
			if v.isStripIgnored(NewStripID(strip.Name)) {
				continue
			}
			hasValidMaps := v.checkMaps(subject, stripIndex, strip)
			record, err := v.declareStrip(strip.Name, -1)
			if err == nil && len(record.listings) > 0 && record.listings[len(record.listings)-1].Overlap == index {
				err = fmt.Errorf("strip %q is listed twice", strip.Name)
			}
			if err != nil {
				v.problems.add(subject, fmt.Sprintf(".strips[%d].name", stripIndex), "%v", err)
				continue
			}
			record.listings = append(record.listings, stripListing{Overlap: index, Strip: stripIndex})
			record.isMalformed = record.isMalformed || !hasValidTiles || !hasValidMaps
		}
	}
}

func (v *validator) checkOverlapTiles(subject entry, overlap *OverlapSpec, tileIndexes *[2]int) (isValid bool) {
	problemCount := v.problems.count
	switch {
	case len(overlap.Tiles) != 2:
		v.problems.add(subject, ".tiles", "tile count is %d, expected 2", len(overlap.Tiles))
	case overlap.Tiles[0] == overlap.Tiles[1]:
		v.problems.add(subject, ".tiles", "both tiles are %q, expected two different tiles", overlap.Tiles[0])
	default:
		for side, name := range overlap.Tiles {
			var exists bool
			if tileIndexes[side], exists = v.tileIndexes.find(name); !exists {
				v.problems.add(subject, fmt.Sprintf(".tiles[%d]", side), "tile %q is not declared", name)
			}
		}
	}
	return v.problems.count == problemCount
}

func (v *validator) checkMaps(subject entry, stripIndex int, strip *StripSpec) (isValid bool) {
	var invalid map[string]error
	for name, pair := range strip.Maps {
		if err := v.checkMapPair(name, pair); err != nil {
			if invalid == nil {
				invalid = map[string]error{}
			}
			invalid[name] = err
		}
	}
	if invalid == nil {
		return true
	}
	for _, name := range slices.Sorted(maps.Keys(invalid)) {
		v.problems.add(subject, fmt.Sprintf(".strips[%d].maps[%q]", stripIndex, name),
			"strip %q, field %q: %v", strip.Name, name, invalid[name])
	}
	return false
}

func (v *validator) checkMapPair(fieldName string, pair []MapSpec) error {
	fieldIndex, exists := v.fields.find(fieldName)
	if !exists {
		return errors.New("the field is not declared")
	}
	if len(pair) != 2 {
		return fmt.Errorf("map count is %d, expected 2 (one for each tile)", len(pair))
	}
	field := &v.File.Fields[fieldIndex]
	for side, spec := range pair {
		switch {
		case spec.Scale != nil && *spec.Scale != 1 && *spec.Scale != -1:
			return fmt.Errorf("map %d: scale is %d, expected 1 or -1", side, *spec.Scale)
		case spec.Offset < -MaxOffset || spec.Offset > MaxOffset:
			return fmt.Errorf("map %d: offset is %d, expected a magnitude of at most 2^53", side, spec.Offset)
		case fieldTypes[field.Type] > cell.KindInteger && (spec.IsReversed() || spec.Offset != 0):
			return fmt.Errorf(`map %d: a scale or an offset needs type "integer", but type is %q`, side, field.Type)
		case mergeRules[field.Merge] != cell.MergeLatest && spec.IsReversed():
			return fmt.Errorf("map %d: scale -1 cannot be combined with merge %q: the two tiles would prefer opposite extremes", side, field.Merge)
		}
	}
	return nil
}
