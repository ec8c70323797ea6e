// Package cut merges the logs of all tiles, copied at different times, into one snapshot (P14). It does no I/O of its own.
//
// Each log has two parts. The prefix is the tile's whole committed state at some moment after the snapshot began. The tail is what
// the tile committed from then until a moment at which the prefixes of all tiles had ended:
//
//	           began       all prefixes have ended
//	tile A  -----|--prefix--]===tail===|====]
//	tile B  -----|-------prefix--------]=]
//
// The snapshot is the join of the prefixes and of each tile's own writes in its tail.
//
//  1. It holds or supersedes every write that was acknowledged before it began, since that is in its tile's prefix.
//  2. It holds whole requests, and with each the earlier ones of its tile (P3(d)). B's prefix may hold a cell that A wrote after A's
//     prefix. But A had committed that request before B learned the cell, so it is in A's tail. The cells that a tile learns in its
//     tail are left out, because their requests may lie beyond the tails of their tiles.
//  3. It revives no deleted value. A's prefix may hold a value whose delete B has purged since, so that B's has no trace of the key.
//     But B's watermark then covers the value. Each register, an absent one included, therefore takes the watermark of its prefix as
//     its floor before the join.
//
// All members of a restored strip begin with the same cells, so no dead write remains anywhere. The snapshot therefore keeps only the
// strip's highest watermark in place of the floors, and a cutoff that is at least every floor and every member's cutoff.
//
// All logs must be of one generation of the topology. A stopped cluster's logs need no tails.
//
// Memory grows with the topology's outline, the largest log and the largest strip, and not with the number of keys: each log is reduced
// to one sorted segment for each of its strips, which waits in a spill.Store until the strip is merged.
package cut

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Log is a copy of a tile's log from its start. Both parts are whole, committed records as the replicas store them.
type Log struct {
	Prefix, Tail []byte
	// OwnerEpoch is the highest that the tile has had.
	OwnerEpoch uint64
}

// Merger collects the logs of one snapshot.
type Merger struct {
	state    *clusterstate.State
	compiled *topology.Topology
	local    *topology.Local
	store    *spill.Store

	mutex    sync.Mutex
	segments segmentStore
	// producers holds the frames of each added tile's producer records.
	producers     map[cell.TileID]spill.Extent
	maxOwnerEpoch uint64
}

// NewMerger begins a snapshot of the cluster with state. compiled is its topology, or only the outline.
func NewMerger(state *clusterstate.State, compiled *topology.Topology, store *spill.Store) (*Merger, error) {
	outline, err := compiled.LocalizeOutline(compiled.Nodes[0].Name)
	if err != nil {
		return nil, err
	}
	return &Merger{
		state: state, compiled: compiled, local: state.Localize(outline, outline), store: store,
		segments: segmentStore{store: store}, producers: map[cell.TileID]spill.Extent{},
	}, nil
}

// VisitTiles passes visit each tile for AddLog, and stops at the first error.
func (m *Merger) VisitTiles(visit func(*topology.LocalTile) error) error {
	return m.state.Document.VisitTiles(m.compiled, visit)
}

// AddLog must be called once for each tile, in any order. It is safe for concurrent use, and does not retain log.
func (m *Merger) AddLog(tile *topology.LocalTile, log Log) error {
	reduced, err := reduceLog(m.state, m.local, tile, log)
	if err != nil {
		return fmt.Errorf("decode the log of tile %q: %w", tile.Name, err)
	}
	extent, err := m.store.Append(reduced.data)
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, isAdded := m.producers[tile.ID]; isAdded {
		return fmt.Errorf("tile %q has two logs, expected one", tile.Name)
	}
	for _, added := range reduced.segments {
		added.cells.Offset += extent.Offset
		if err := m.segments.addSegment(added); err != nil {
			return err
		}
	}
	reduced.producers.Offset += extent.Offset
	m.producers[tile.ID], m.maxOwnerEpoch = reduced.producers, max(m.maxOwnerEpoch, log.OwnerEpoch)
	return nil
}

// Write writes the snapshot that began at beganAt. onProgress, unless nil, runs before each strip, and its error ends the call.
func (m *Merger) Write(output io.Writer, beganAt time.Time, onProgress func(donePercent int) error) error {
	for _, route := range m.compiled.Routes {
		if _, isAdded := m.producers[route.ID]; !isAdded {
			return fmt.Errorf("the log of tile %q is missing", route.Tile)
		}
	}
	// The state holds no credentials. A part that comes to hold any must be removed here.
	header := snapshot.Header{Time: beganAt, MaxOwnerEpoch: m.maxOwnerEpoch, ClusterState: m.state.AppendDelta(nil, 0)}
	writer := snapshot.NewWriter(output, header)
	if err := m.writeStrips(writer, onProgress); err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(m.producers)) {
		frames, err := m.store.Read(nil, m.producers[id])
		if err == nil {
			err = codec.VisitFrames(frames, func(record []byte) error { return writer.AddRecord(id, record) })
		}
		if err != nil {
			return err
		}
	}
	_, err := writer.Close()
	return err
}

func (m *Merger) writeStrips(writer *snapshot.Writer, onProgress func(donePercent int) error) error {
	for bucket := range bucketCount {
		segments, err := m.segments.readBucket(bucket)
		for err == nil && len(segments) > 0 {
			count := 1
			for count < len(segments) && segments[count].ID == segments[0].ID {
				count++
			}
			if onProgress != nil {
				err = onProgress(100 * bucket / bucketCount)
			}
			if err == nil {
				err = writeStrip(writer, m.store, segments[:count])
			}
			segments = segments[count:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}
