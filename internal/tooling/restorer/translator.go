package restorer

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/order"
	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// translator turns the content of a snapshot into the records of the target's tiles. It replaces each ID with the one that
// the same name has in the target. It is safe for concurrent use.
type translator struct {
	source *Source
	// target is an outline with the lineage of the restore.
	target       *topology.Topology
	stripsByTile map[string][]topology.StripID
	// originNames is the source's topology.Topology.IndexOrigins.
	originNames map[cell.TileID]string
	// memberships is that of the target.
	memberships  *topology.Memberships
	maxPartBytes int
}

func newTranslator(source *Source, target *topology.Topology, memberships *topology.Memberships, maxPartBytes int) *translator {
	return &translator{source, target, memberships.ListStripsByTile(), source.Topology.IndexOrigins(), memberships, maxPartBytes}
}

// partWriter cuts the records of one tile into parts.
type partWriter struct {
	maxPartBytes int
	send         func(*restore.Part) error
	part         restore.Part
	byteCount    int
}

func (w *partWriter) addRecord(record []byte) error {
	if w.byteCount > 0 && w.byteCount+len(record) > w.maxPartBytes {
		if err := w.sendPart(false); err != nil {
			return err
		}
	}
	w.part.Records = append(w.part.Records, record)
	w.byteCount += len(record)
	return nil
}

func (w *partWriter) sendPart(isLast bool) error {
	part := w.part
	part.IsLast = isLast
	w.part, w.byteCount = restore.Part{Index: part.Index + 1}, 0
	return w.send(&part)
}

// sendTile passes send the parts of the named tile in order. Even a tile without data has one.
func (t *translator) sendTile(name string, send func(*restore.Part) error) error {
	writer := &partWriter{maxPartBytes: t.maxPartBytes, send: send}
	if err := t.addProducers(writer, name); err != nil {
		return err
	}
	for _, strip := range t.stripsByTile[name] {
		if err := t.addStrip(writer, strip); err != nil {
			return err
		}
	}
	return writer.sendPart(true)
}

func (t *translator) addProducers(writer *partWriter, name string) error {
	route := t.source.Topology.RoutesByTile[name]
	if route == nil {
		return nil
	}
	var record stored.Record
	return t.source.Reader.VisitTile(route.ID, func(encoded []byte) error {
		err := record.Decode(encoded)
		for index := 0; err == nil && index < len(record.Receipts); index++ {
			receipt := &record.Receipts[index]
			receipt.Results, err = receipt.Results.MapOrigins(t.convertResultOrigin)
		}
		if err != nil {
			return err
		}
		return writer.addRecord(record.Append(nil))
	})
}

// convertResultOrigin keeps the name, which is all that a client sees of it. The target's lineage names the origins that stay.
func (t *translator) convertResultOrigin(origin cell.TileID) cell.TileID {
	if route := t.target.RoutesByTile[t.originNames[origin]]; route != nil {
		return route.ID
	}
	return origin
}

// addStrip adds the cells of the strip whose name has nameID, and then its marks, cutoff and watermark. Every member gets the same.
func (t *translator) addStrip(writer *partWriter, nameID topology.StripID) error {
	source := t.source.Topology
	origins := source.IndexStripOrigins(t.source.memberships, nameID)
	// Each member of the target is a founder, whose log stores the strip under its ID.
	targetID := t.target.Lineage.GetStripID(nameID)
	var saved snapshot.Strip
	writers := map[cell.TileID]bool{}
	err := t.source.Reader.VisitStrip(source.Lineage.GetStripID(nameID), func(part snapshot.StripPart) error {
		saved = part.Strip
		return t.addCells(writer, origins, targetID, part, writers)
	})
	if err == nil && len(writers) > 0 && len(t.memberships.ListMembers(nameID)) > 2 {
		marks := stored.Record{Type: stored.RecordCells, Marks: order.EncodeRestoredMarks(targetID, slices.Collect(maps.Keys(writers)))}
		err = writer.addRecord(marks.Append(nil))
	}
	if err != nil || saved.Cutoff == 0 {
		return err
	}
	watermark := stored.Record{Type: stored.RecordWatermark, Strip: targetID, Cutoff: saved.Cutoff, Watermark: saved.Watermark}
	return writer.addRecord(watermark.Append(nil))
}

// addCells also adds the origins of the live writes to writers.
func (t *translator) addCells(writer *partWriter, origins map[cell.TileID]string, targetID topology.StripID, part snapshot.StripPart,
	writers map[cell.TileID]bool) error {
	convertOrigin := func(origin cell.TileID) cell.TileID {
		if name := origins[origin]; name != "" {
			return t.target.RoutesByTile[name].ID
		}
		return origin
	}
	var record, key, register []byte
	for sourceKey, sourceRegister := range part.Cells() {
		field := t.target.FieldsByName[t.source.findField(sourceKey).Name]
		key = append(binary.LittleEndian.AppendUint32(key[:0], uint32(field.ID)), sourceKey[section.FieldIDSize:]...)
		register = sourceRegister.AppendWithOrigins(register[:0], convertOrigin)
		for origin := range cell.Register(register).ListGainedOrigins("") {
			writers[origin] = true
		}
		// A cell has an entry for each member of its strip, so no request may be large enough for it. The tile joins the pieces.
		for piece := range cell.Register(register).Split(t.maxPartBytes) {
			if record == nil {
				record = []byte{byte(stored.RecordCells)}
			}
			record = codec.AppendBytes(codec.AppendBytes(codec.AppendFixed(record, targetID), key), piece)
			if len(record) >= t.maxPartBytes {
				if err := writer.addRecord(record); err != nil {
					return err
				}
				record = nil
			}
		}
	}
	if record == nil {
		return nil
	}
	return writer.addRecord(record)
}
