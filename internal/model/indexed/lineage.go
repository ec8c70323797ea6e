package indexed

// Each element of a map or a list of a topology.Lineage is an entry of its own, so a generation adds or removes few. Entries
// stay in the order of their addition, which keeps those of one generation in one block. Numbers are decimal.
//
//	text                              key
//	base 0 JSON                       outlineKey       all properties that no other entry has
//	tile ID REVISION                  outlineKey
//	reuse ID TIME                     outlineKey
//	origin ID NAME                    outlineKey       RemovedOrigins, in order
//	strip ID JSON                     the strip's, and outlineKey if a member has joined or left; absent for the zero value
//	overlap ID OFFSET                 the overlap's
//	history 0 START_GENERATION        historyKey
//	change HASH GENERATION            historyKey
//	digest DIGEST 0                   historyKey       in order

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/blocks"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// outlineKey marks what every reader needs, and historyKey what only the check of a new generation needs.
	outlineKey blocks.Key = iota
	historyKey
)

// LineageAdjuster corrects a lineage with what is stored beside it.
type LineageAdjuster func(*topology.Lineage)

// listLineageKeys returns the keys of the lineage that a part needs.
func listLineageKeys(stripKeys *blocks.KeySet, overlaps []topology.OverlapSpec) *blocks.KeySet {
	keys := stripKeys.Clone()
	keys.Add(outlineKey)
	for _, overlap := range overlaps {
		keys.Add(makeOverlapKey(topology.NewOverlapID(overlap.Name)))
	}
	return keys
}

// lineageEncoder keeps the first error.
type lineageEncoder struct {
	entries []blocks.Entry
	err     error
}

func (e *lineageEncoder) addEntry(kind string, id uint64, value any, keys ...blocks.Key) {
	e.entries = append(e.entries, blocks.Entry{Text: fmt.Appendf(nil, "%s %d %v", kind, id, value), Keys: keys})
}

func (e *lineageEncoder) formatJSON(value any) string {
	text, err := json.Marshal(value, json.Deterministic(true))
	e.err = cmp.Or(e.err, err)
	return string(text)
}

func encodeLineage(lineage topology.Lineage) ([]blocks.Entry, error) {
	e, base := new(lineageEncoder), lineage
	base.Tiles, base.ReuseTimes, base.RemovedOrigins, base.Strips, base.OwnerEpochOffsets, base.ChangeHistory = nil, nil, nil, nil, nil, nil
	e.addEntry("base", 0, e.formatJSON(base), outlineKey)
	for _, id := range slices.Sorted(maps.Keys(lineage.Tiles)) {
		e.addEntry("tile", uint64(id), lineage.Tiles[id], outlineKey)
	}
	for _, id := range slices.Sorted(maps.Keys(lineage.ReuseTimes)) {
		e.addEntry("reuse", uint64(id), lineage.ReuseTimes[id], outlineKey)
	}
	for _, removed := range lineage.RemovedOrigins {
		e.addEntry("origin", uint64(removed.Origin), strconv.Quote(removed.Name), outlineKey)
	}
	for _, id := range slices.Sorted(maps.Keys(lineage.Strips)) {
		if strip := lineage.Strips[id]; len(strip.Joins)+len(strip.FormerMembers) > 0 {
			e.addEntry("strip", uint64(id), e.formatJSON(strip), makeStripKey(id), outlineKey)
		} else if text := e.formatJSON(strip); text != "{}" {
			e.addEntry("strip", uint64(id), text, makeStripKey(id))
		}
	}
	for _, id := range slices.Sorted(maps.Keys(lineage.OwnerEpochOffsets)) {
		e.addEntry("overlap", uint64(id), lineage.OwnerEpochOffsets[id], makeOverlapKey(id))
	}
	if history := lineage.ChangeHistory; history != nil {
		e.addEntry("history", 0, history.StartGeneration, historyKey)
		for _, hash := range slices.Sorted(maps.Keys(history.Generations)) {
			e.addEntry("change", hash, history.Generations[hash], historyKey)
		}
		for _, digest := range history.Digests {
			e.addEntry("digest", digest, 0, historyKey)
		}
	}
	return e.entries, e.err
}

func setEntry[Key comparable, Value any](entries *map[Key]Value, key Key, value Value) {
	if *entries == nil {
		*entries = map[Key]Value{}
	}
	(*entries)[key] = value
}

func decodeLineageEntry(text []byte, lineage *topology.Lineage) error {
	kind, rest, _ := bytes.Cut(text, []byte(" "))
	idText, value, _ := bytes.Cut(rest, []byte(" "))
	id, err := strconv.ParseUint(string(idText), 10, 64)
	if err != nil {
		return err
	}
	switch string(kind) {
	case "base":
		return json.Unmarshal(value, lineage) // This keeps the properties that value lacks.
	case "strip":
		var strip topology.StripLineage
		err = json.Unmarshal(value, &strip)
		setEntry(&lineage.Strips, topology.StripID(id), strip)
		return err
	case "origin":
		name, err := strconv.Unquote(string(value))
		lineage.RemovedOrigins = append(lineage.RemovedOrigins, topology.RemovedOrigin{Origin: cell.TileID(id), Name: name})
		return err
	}
	number, err := strconv.ParseUint(string(value), 10, 64)
	getHistory := func() *topology.ChangeHistory {
		if lineage.ChangeHistory == nil {
			lineage.ChangeHistory = new(topology.ChangeHistory)
		}
		return lineage.ChangeHistory
	}
	switch string(kind) {
	case "tile":
		setEntry(&lineage.Tiles, cell.TileID(id), number)
	case "reuse":
		setEntry(&lineage.ReuseTimes, cell.TileID(id), number)
	case "overlap":
		setEntry(&lineage.OwnerEpochOffsets, topology.OverlapID(id), number)
	case "history":
		getHistory().StartGeneration = number
	case "change":
		setEntry(&getHistory().Generations, id, number)
	case "digest":
		history := getHistory()
		history.Digests = append(history.Digests, id)
	default:
		return codec.ErrMalformed
	}
	return err
}

// readLineage decodes the entries with one of keys, or all if that is nil. It also returns their texts.
func (t *Topology) readLineage(keys *blocks.KeySet) (lineage topology.Lineage, texts []string, err error) {
	err = t.lineage.Select(keys, func(_ int, entry blocks.Entry) error {
		texts = append(texts, string(entry.Text))
		return decodeLineageEntry(entry.Text, &lineage)
	})
	if err != nil {
		return lineage, nil, fmt.Errorf("decode the stored topology's lineage: %w", err)
	}
	return lineage, texts, nil
}

// ReadLineage returns the whole lineage.
func (t *Topology) ReadLineage() (topology.Lineage, error) {
	lineage, _, err := t.readLineage(nil)
	return lineage, err
}

// WithLineage returns the same file with another whole lineage.
func (t *Topology) WithLineage(lineage topology.Lineage) (*Topology, error) {
	next := *t
	var err error
	next.lineage, err = replaceLineage(nil, nil, nil, lineage)
	return &next, err
}

// replaceLineage returns list with lineage in place of texts, the result of readLineage for keys.
func replaceLineage(list blocks.List, keys *blocks.KeySet, texts []string, lineage topology.Lineage) (blocks.List, error) {
	entries, err := encodeLineage(lineage)
	if err != nil {
		return nil, err
	}
	removed := make(map[string]bool, len(texts))
	for _, text := range texts {
		removed[text] = true
	}
	var added []blocks.Entry
	for _, entry := range entries {
		if removed[string(entry.Text)] {
			delete(removed, string(entry.Text))
		} else {
			added = append(added, entry)
		}
	}
	return list.Edit(keys, removed, added)
}
