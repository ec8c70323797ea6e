package topology

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
)

// propertyValues holds the properties of one entry by their descriptions. The entry's existence has the empty
// description, and a property with its default value is absent.
type propertyValues map[string]string

func (p propertyValues) addValue(description string, value any, isDefault bool) {
	if !isDefault {
		p[description] = fmt.Sprintf("%#v", value)
	}
}

func (s NodeSpec) indexProperties() propertyValues {
	values := propertyValues{"": "present", ", machine": s.Machine, ", peer_address": s.PeerAddress, ", client_address": s.ClientAddress}
	values.addValue(", site", s.Site, s.Site == "")
	values.addValue(", backups", s.Backups, len(s.Backups) == 0)
	return values
}

func (s FieldSpec) indexProperties() propertyValues {
	values := propertyValues{"": "present", ", type": s.Type}
	modulus, unit := *cmp.Or(s.Modulus, new(int64)), *cmp.Or(s.ResidualUnit, new(1.0))
	values.addValue(", merge", s.Merge, s.Merge == "" || s.Merge == "latest")
	values.addValue(", modulus", modulus, modulus == 0)
	values.addValue(", residual_unit", unit, unit == 1)
	values.addValue(", supersedes", s.Supersedes, s.Supersedes != SupersedesOwn)
	values.addValue(", tolerance", s.Tolerance, s.Tolerance == 0)
	values.addValue(", ttl_ms", s.getTTL(), s.TTLMs == nil)
	values.addValue(", exclusive", true, !s.isExclusive())
	return values
}

func (s TileSpec) indexProperties() propertyValues {
	values := propertyValues{"": "present", ", node": s.Node}
	values.addValue(", pinned", s.Pinned, !s.Pinned)
	values.addValue(", location", s.Location, len(s.Location) == 0)
	for label, text := range s.Labels {
		values.addValue(fmt.Sprintf(", label %q", label), text, false)
	}
	for _, strip := range s.PrivateStrips {
		values[fmt.Sprintf(", private strip %q", strip)] = "present"
	}
	return values
}

func (s OverlapSpec) indexProperties() propertyValues {
	values := propertyValues{"": "present", ", tiles": fmt.Sprintf("%q", s.Tiles)}
	for _, strip := range s.Strips {
		values[fmt.Sprintf(", strip %q", strip.Name)] = "present"
		values.addValue(fmt.Sprintf(", strip %q, route_id", strip.Name), strip.RouteID, strip.RouteID == "")
		for field, specs := range strip.Maps {
			for side, spec := range specs {
				description := fmt.Sprintf(", strip %q, field %q, map of tile %q", strip.Name, field, s.Tiles[side])
				values.addValue(description, []any{spec.IsReversed(), spec.Offset}, !spec.IsReversed() && spec.Offset == 0)
				values.addValue(description+", fixed", spec.Fixed, !spec.Fixed)
			}
		}
	}
	return values
}

// listChangedProperties returns, in order, the descriptions of the entries and properties that differ between two valid files.
// Unlike Diff, it compares only what the files declare, including the properties that do not affect a running cluster.
func listChangedProperties(previous, next *File) []string {
	changed := slices.Concat(
		compareEntries("node", previous.Nodes, next.Nodes, func(spec NodeSpec) string { return spec.Name }),
		compareEntries("field", previous.Fields, next.Fields, func(spec FieldSpec) string { return spec.Name }),
		compareEntries("tile", previous.Tiles, next.Tiles, func(spec TileSpec) string { return spec.Name }),
		compareEntries("overlap", previous.Overlaps, next.Overlaps, func(spec OverlapSpec) string { return spec.Name }),
	)
	slices.Sort(changed)
	return changed
}

func compareEntries[Entry interface{ indexProperties() propertyValues }](kind string, previous, next []Entry, getName func(Entry) string) (changed []string) {
	pairs := make(map[string][2]*Entry, len(next))
	for side, entries := range [][]Entry{previous, next} {
		for index, entry := range entries {
			pair := pairs[getName(entry)]
			pair[side] = &entries[index]
			pairs[getName(entry)] = pair
		}
	}
	for name, pair := range pairs {
		if reflect.DeepEqual(pair[0], pair[1]) {
			continue
		}
		var values [2]propertyValues
		for side, entry := range pair {
			if entry != nil {
				values[side] = (*entry).indexProperties()
			}
		}
		for _, property := range listNames(values[0], values[1]) {
			if values[0][property] != values[1][property] {
				changed = append(changed, fmt.Sprintf("%s %q%s", kind, name, property))
			}
		}
	}
	return changed
}
