package converter

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/sarnhold-transit/sheafstore/internal/core/section"
	"github.com/sarnhold-transit/sheafstore/internal/core/tile"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A tile commits a request before any other learns of it. If a neighbour holds a write that is later than all in its writer's log,
// the directories were copied at different times, and the snapshot could hold a part of that request without the rest (P14).
// A purged delete leaves no cell, but a watermark above it. Each member commits its cutoff before any tile raises its watermark
// to that, so a watermark counts as a write of every member that has joined the strip.

// horizons compares, for each member of a strip, its own latest write with the latest of its writes at other tiles.
type horizons struct {
	mutex sync.Mutex
	// own has an entry for each present member.
	own     map[memberKey]uint64
	learned map[memberKey]learnedWrite
	// watermarks holds the highest of each strip, by name. joined lists the members whose logs must cover it.
	watermarks map[string]learnedWrite
	joined     []memberKey
}

type memberKey struct {
	strip  string
	origin cell.TileID
}

type learnedWrite struct {
	timestamp uint64
	holder    string
}

// addTile is safe for concurrent use.
func (h *horizons) addTile(content *tile.Replay) {
	for _, strip := range content.Strips() {
		if len(strip.Members) < 2 {
			continue
		}
		latest := map[cell.TileID]uint64{strip.Origin: max(content.GetCutoff(strip), strip.Watermark)}
		for _, c := range strip.Cells {
			for entry := range c.Register().Entries() {
				origin := entry.Origin
				if entry.IsFloor() {
					origin = strip.Origin // A floor may have replaced the tile's own writes.
				}
				latest[origin] = max(latest[origin], entry.Timestamp)
			}
		}
		h.addStrip(strip, latest, content.IsJoining(strip))
	}
}

func (h *horizons) addStrip(strip *section.Strip, latest map[cell.TileID]uint64, isJoining bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.own == nil {
		h.own, h.learned, h.watermarks = map[memberKey]uint64{}, map[memberKey]learnedWrite{}, map[string]learnedWrite{}
	}
	holder := strip.Tile.Name
	if strip.Watermark > h.watermarks[strip.Name].timestamp {
		h.watermarks[strip.Name] = learnedWrite{strip.Watermark, holder}
	}
	if !isJoining {
		h.joined = append(h.joined, memberKey{strip.Name, strip.Origin})
	}
	for origin, timestamp := range latest {
		key := memberKey{strip.Name, origin}
		if origin == strip.Origin {
			h.own[key] = timestamp
		} else if timestamp > h.learned[key].timestamp {
			h.learned[key] = learnedWrite{timestamp, holder}
		}
	}
}

func (h *horizons) check(compiled *topology.Topology) error {
	for _, key := range h.joined {
		if watermark := h.watermarks[key.strip]; watermark.timestamp > h.learned[key].timestamp {
			h.learned[key] = watermark
		}
	}
	keys := slices.SortedFunc(maps.Keys(h.learned), func(a, b memberKey) int {
		return cmp.Or(cmp.Compare(a.strip, b.strip), cmp.Compare(a.origin, b.origin))
	})
	for _, key := range keys {
		if own, isMember := h.own[key]; isMember && h.learned[key].timestamp > own {
			return fmt.Errorf("tile %q holds or has purged a write to strip %q that the log of its writer, tile %q, lacks; "+
				"the directories are of different times, so a request may be incomplete; "+
				"start the cluster on them with the release that wrote them, wait until it has settled, and stop all nodes together",
				h.learned[key].holder, key.strip, compiled.GetStrip(key.strip).FindOrigin(key.origin).Name)
		}
	}
	return nil
}
