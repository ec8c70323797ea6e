package topology

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Memberships says which tiles share each strip, in 16 bytes for each pair where a compiled topology takes about a kilobyte.
// It knows a strip by the NewStripID of its name, so it holds for every lineage.
type Memberships struct {
	routes []Route
	// entries is in order of strip, and then of tile.
	entries []membership
}

type membership struct {
	strip StripID
	// tile is an index into routes, which are in name order.
	tile int
}

// OverlapVisitor passes visit all overlaps of a file, some at a time.
type OverlapVisitor func(visit func([]OverlapSpec) error) error

// ListMemberships returns those of the file of t, which may be an outline.
func (t *Topology) ListMemberships(visitOverlaps OverlapVisitor) (*Memberships, error) {
	m, indexes := &Memberships{routes: t.Routes}, make(map[string]int, len(t.Routes))
	for index := range t.Routes {
		indexes[t.Routes[index].Tile] = index
	}
	for _, tile := range t.File.Tiles {
		for _, strip := range tile.PrivateStrips {
			m.entries = append(m.entries, membership{NewStripID(strip), indexes[tile.Name]})
		}
	}
	err := visitOverlaps(func(overlaps []OverlapSpec) error {
		for _, overlap := range overlaps {
			for _, tile := range overlap.Tiles {
				index, exists := indexes[tile]
				if !exists {
					return fmt.Errorf("overlap %q has the undeclared tile %q", overlap.Name, tile)
				}
				for _, strip := range overlap.Strips {
					m.entries = append(m.entries, membership{NewStripID(strip.Name), index})
				}
			}
		}
		return nil
	})
	slices.SortFunc(m.entries, func(a, b membership) int { return cmp.Or(cmp.Compare(a.strip, b.strip), cmp.Compare(a.tile, b.tile)) })
	m.entries = slices.Compact(m.entries)
	return m, err
}

// ListMembers returns the names of a strip's tiles, in order.
func (m *Memberships) ListMembers(strip StripID) (names []string) {
	start := sort.Search(len(m.entries), func(index int) bool { return m.entries[index].strip >= strip })
	for index := start; index < len(m.entries) && m.entries[index].strip == strip; index++ {
		names = append(names, m.routes[m.entries[index].tile].Tile)
	}
	return names
}

func (m *Memberships) listStrips() iter.Seq[StripID] {
	return func(yield func(StripID) bool) {
		for index, entry := range m.entries {
			if (index == 0 || m.entries[index-1].strip != entry.strip) && !yield(entry.strip) {
				return
			}
		}
	}
}

func (m *Memberships) hasMember(strip StripID, tile string) bool {
	return slices.Contains(m.ListMembers(strip), tile)
}

// ListStripsByTile returns the strips of each tile, in order.
func (m *Memberships) ListStripsByTile() map[string][]StripID {
	stripsByTile := make(map[string][]StripID, len(m.routes))
	for _, entry := range m.entries {
		name := m.routes[entry.tile].Tile
		stripsByTile[name] = append(stripsByTile[name], entry.strip)
	}
	return stripsByTile
}

// CheckAnchors refuses a lineage in which the anchor of a former member, or a claim holder, does not share its strip.
func (m *Memberships) CheckAnchors(lineage Lineage) error {
	for id, strip := range lineage.Strips {
		for _, holder := range strip.ClaimHolders {
			if !m.hasMember(id, holder) {
				return fmt.Errorf("the claim holder %q does not share its strip", holder)
			}
		}
		for _, former := range strip.FormerMembers {
			if !m.hasMember(id, former.Anchor) {
				return fmt.Errorf("the former member %q has the anchor %q, which does not share its strip", former.Name, former.Anchor)
			}
		}
	}
	return nil
}

// GetStripID returns the Strip.ID of the strip whose name has nameID.
func (l *Lineage) GetStripID(nameID StripID) StripID {
	return deriveID(nameID, l.Strips[nameID].Revision)
}

// getMembershipRevision returns the revision from which the IDs of a tile's membership of a strip are derived, or 0.
func (l *Lineage) getMembershipRevision(strip StripID, tile string) uint64 {
	if revision := l.Strips[strip].Joins[NewTileID(tile)]; revision > l.Format2Revision {
		return revision
	}
	return 0
}

// IndexStripOrigins returns the name of the tile for each origin that a cell of a strip may have, and "" for a former member.
func (t *Topology) IndexStripOrigins(memberships *Memberships, strip StripID) map[cell.TileID]string {
	names := map[cell.TileID]string{}
	for _, former := range t.Lineage.Strips[strip].FormerMembers {
		names[former.Origin] = ""
	}
	for _, name := range memberships.ListMembers(strip) {
		names[deriveID(t.RoutesByTile[name].ID, t.Lineage.getMembershipRevision(strip, name))] = name
	}
	return names
}
