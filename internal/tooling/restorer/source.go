package restorer

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Source is a snapshot whose content its own topology defines.
type Source struct {
	Reader *snapshot.Reader
	// State is that of the cluster that was saved, and Topology its outline.
	State       *clusterstate.State
	Topology    *topology.Topology
	memberships *topology.Memberships
}

// HasIdentity is false for a conversion of stored format 1. Its nodes have no cluster state, so the converter has made
// a first revision, with a random origin and tiles that exist already.
func (s *Source) HasIdentity() bool {
	for placement := range s.State.Placements.Values() {
		if placement.IsNew && placement.Tile != topology.StateTile {
			return true
		}
	}
	return s.State.Revision > 1
}

// NewSource checks every strip, cell and tile of a verified file against the file's topology.
// state and outline are those of its header.
func NewSource(reader *snapshot.Reader, state *clusterstate.State, outline *topology.Topology) (*Source, error) {
	memberships, err := state.Document.ListMemberships(outline)
	source := &Source{Reader: reader, State: new(*state), Topology: outline, memberships: memberships}
	source.State.MaxOwnerEpoch = max(state.MaxOwnerEpoch, reader.Header.MaxOwnerEpoch)
	if err == nil {
		err = memberships.CheckAnchors(outline.Lineage)
	}
	if err == nil {
		err = source.checkStrips()
	}
	if err == nil {
		err = reader.VisitTiles(source.checkTileRecord)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", snapshot.ErrDamaged, err)
	}
	return source, nil
}

// getDigest returns the clusterstate.Restore.FileDigest.
func (s *Source) getDigest() uint64 { return binary.LittleEndian.Uint64(s.Reader.Checksum[:]) }

func (s *Source) checkStrips() error {
	lineage, nameIDs := &s.Topology.Lineage, map[topology.StripID]topology.StripID{}
	for nameID := range lineage.Strips {
		nameIDs[lineage.GetStripID(nameID)] = nameID
	}
	return s.Reader.VisitStrips(func(part snapshot.StripPart) error {
		nameID := cmp.Or(nameIDs[part.ID], part.ID)
		origins := s.Topology.IndexStripOrigins(s.memberships, nameID)
		if len(origins) == 0 || lineage.GetStripID(nameID) != part.ID {
			return fmt.Errorf("its topology has no strip with ID %016x", part.ID)
		}
		for key, register := range part.Cells() {
			if err := s.checkCell(origins, key, register); err != nil {
				return fmt.Errorf("strip %q, key %q: %w", s.findStripName(part.ID, nameID), key[section.FieldIDSize:], err)
			}
		}
		return nil
	})
}

// findStripName is slow, and meant for an error. It returns the ID as text if the strip's definition is invalid too.
func (s *Source) findStripName(id, nameID topology.StripID) string {
	tiles, _ := s.State.Document.DefineTiles(s.memberships.ListMembers(nameID)[:1])
	for _, tile := range tiles {
		for _, strip := range tile.Strips {
			if strip.ID == id {
				return strip.Name
			}
		}
	}
	return fmt.Sprintf("%016x", id)
}

// checkCell takes the result of topology.Topology.IndexStripOrigins.
func (s *Source) checkCell(origins map[cell.TileID]string, key []byte, register cell.Register) error {
	field := s.findField(key)
	if field == nil {
		return fmt.Errorf("its topology has no field with ID %x", key[:section.FieldIDSize])
	}
	for entry := range register.Entries() {
		if _, isKnown := origins[entry.Origin]; !isKnown && !entry.IsFloor() {
			return fmt.Errorf("no present or former member has origin %016x", entry.Origin)
		}
		if entry.Value.Kind > cell.KindDeleted && entry.Value.Kind != field.Type {
			return fmt.Errorf("a value has another type than field %q", field.Name)
		}
	}
	return nil
}

func (s *Source) findField(key []byte) *topology.Field {
	return s.Topology.FieldsByID[topology.FieldID(binary.LittleEndian.Uint32(key))]
}

func (s *Source) checkTileRecord(tile cell.TileID, record []byte) error {
	route := s.Topology.RoutesByID[tile]
	if route == nil {
		return fmt.Errorf("its topology has no tile with ID %016x", tile)
	}
	if err := restore.ValidateRecord(record); err != nil {
		return fmt.Errorf("tile %q: %w", route.Tile, err)
	}
	return nil
}
