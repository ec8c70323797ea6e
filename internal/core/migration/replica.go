package migration

import (
	"cmp"
	"iter"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// learnedCellsOwner is the owner of the pseudo-replica that holds the cells which a node had learned
// from neighbours and stored outside its log. No node has this ID.
const learnedCellsOwner topology.NodeID = 0

// summary describes a replica of a format 1 log. The zero value means that there is none.
//
//	| incarnation: v | epochCount: v | generation: v | start: v | end: v | count: v | backup: 8 ... |
type summary struct {
	incarnation, epochCount, generation uint64
	// start and end delimit the retained bytes, as offsets since the log was created.
	start, end uint64
	backups    []topology.NodeID
	// nonces holds the random IDs of the owner's processes that began the epoch and its ancestors. It is encoded
	// apart, and is empty in a replica that a release of format 2 or 3 has converted.
	//
	//	| count: v | nonce: 8 ... |
	nonces []uint64
}

func (s *summary) appendNonces(buffer []byte) []byte {
	buffer = codec.AppendVarints(buffer, uint64(len(s.nonces)))
	for _, nonce := range s.nonces {
		buffer = codec.AppendFixed(buffer, nonce)
	}
	return buffer
}

func (s *summary) readNonces(d *codec.Decoder) {
	for range d.ReadCount(8) {
		s.nonces = append(s.nonces, d.ReadFixed())
	}
}

// compare orders replicas by (epoch, length).
func (s *summary) compare(other *summary) int {
	return cmp.Or(cmp.Compare(s.incarnation, other.incarnation), cmp.Compare(s.epochCount, other.epochCount), cmp.Compare(s.end, other.end))
}

func (s *summary) appendSummary(buffer []byte) []byte {
	buffer = codec.AppendVarints(buffer, s.incarnation, s.epochCount, s.generation, s.start, s.end, uint64(len(s.backups)))
	for _, backup := range s.backups {
		buffer = codec.AppendFixed(buffer, backup)
	}
	return buffer
}

func readSummary(d *codec.Decoder) summary {
	return summary{d.ReadVarint(), d.ReadVarint(), d.ReadVarint(), d.ReadVarint(), d.ReadVarint(), readNodeIDs(d), nil}
}

func readNodeIDs(d *codec.Decoder) (ids []topology.NodeID) {
	for range d.ReadCount(8) {
		ids = append(ids, topology.NodeID(d.ReadFixed()))
	}
	return ids
}

// replica is one copy of a format 1 log. It is immutable once it has been converted.
type replica struct {
	summary
	log []byte
	// tiles holds those of which log has records. Migrator.Replay sets it.
	tiles map[cell.TileID]bool
}

func (r *replica) collectTiles() map[cell.TileID]bool {
	tiles := map[cell.TileID]bool{}
	for frame := range r.listRecords() {
		tiles[cell.TileID((&codec.Decoder{Input: frame}).ReadFixed())] = true
	}
	return tiles
}

// listRecords skips a last record of which the replica holds only the beginning. It cannot have committed.
func (r *replica) listRecords() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for frame, rest, err := codec.SplitFrame(r.log); err == nil && yield(frame); {
			frame, rest, err = codec.SplitFrame(rest)
		}
	}
}

// makeEntry returns the stored form of r, whose Tile field holds the owner. The entry of the zero replica
// drops an earlier one.
//
//	| summary | log: end - start | nonces, except in formats 2 and 3 |
func (r *replica) makeEntry(owner topology.NodeID) *stored.Entry {
	return &stored.Entry{Type: stored.EntryFormat1, Tile: cell.TileID(owner), Data: r.appendNonces(append(r.appendSummary(nil), r.log...))}
}
