package restorer

import (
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
	// State and Topology are those of the cluster that was saved.
	State    *clusterstate.State
	Topology *topology.Topology
}

// NewSource checks every strip, cell and tile of a verified file against the file's topology.
// state and compiled are those of its header.
func NewSource(reader *snapshot.Reader, state *clusterstate.State, compiled *topology.Topology) (*Source, error) {
	source := &Source{Reader: reader, State: new(*state), Topology: compiled}
	source.State.MaxOwnerEpoch = max(state.MaxOwnerEpoch, reader.Header.MaxOwnerEpoch)
	err := compiled.CheckAnchors(compiled.Lineage)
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
	stripsByID := map[topology.StripID]*topology.Strip{}
	for _, names := range s.Topology.ListStripsByTile() {
		for _, name := range names {
			strip := s.Topology.GetStrip(name)
			stripsByID[strip.ID] = strip
		}
	}
	return s.Reader.VisitStrips(func(part snapshot.StripPart) error {
		strip := stripsByID[part.ID]
		if strip == nil {
			return fmt.Errorf("its topology has no strip with ID %016x", part.ID)
		}
		for key, register := range part.Cells() {
			if err := s.checkCell(strip, key, register); err != nil {
				return fmt.Errorf("strip %q, key %q: %w", strip.Name, key[section.FieldIDSize:], err)
			}
		}
		return nil
	})
}

func (s *Source) checkCell(strip *topology.Strip, key []byte, register cell.Register) error {
	field := s.findField(key)
	if field == nil {
		return fmt.Errorf("its topology has no field with ID %x", key[:section.FieldIDSize])
	}
	for entry := range register.Entries() {
		if !entry.IsFloor() && strip.FindOrigin(entry.Origin) == nil {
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
