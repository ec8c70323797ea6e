package migration

import (
	"fmt"
	"maps"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// This file decodes stored format 1. A block is a sequence of frames, each with one entry.
//
//	| entryFence: 1   | owner: 8 | fence |
//	| entryInstall: 1 | owner: 8 | header | start: v | log rewrite end: v | offset: v | log bytes ...
//	| entryAppend: 1  | owner: 8 | offset: v | log bytes ...
//	| entryTrim: 1    | owner: 8 | start: v | log rewrite end: v |
//	| entryCells: 1   | a record whose cells are durable on this node alone
//
//	fence:  | incarnation: v | nonce: 8 |
//	epoch:  | fence | count: v |
//	header: | epoch | generation: v | base length: v | count: v | backup: 8 ... | count: v | (epoch, length: v) ... |
//
// A log is a sequence of frames, each with one record.
//
//	| tile: 8 | producer: bytes | count: v | (sequence: v, results: bytes) ... | cells ...
const (
	entryFence = iota + 1
	entryInstall
	entryAppend
	entryTrim
	entryCells
)

// versionCountBits is the width of the count in an overlap's version of format 1. The incarnation of
// the coordinator's node takes the higher bits.
const versionCountBits = 42

// computeFirstEpochNumber returns the lowest epoch whose versions exceed all those of incarnation.
func computeFirstEpochNumber(incarnation uint64) uint64 {
	return (incarnation + 1) << (versionCountBits - (64 - stored.EpochBits))
}

// convertRecord appends a record of format 1 to the format 2 log of its tile.
// Cells and results have the same encoding in both formats.
func convertRecord(logs map[cell.TileID][]byte, frame []byte) error {
	d := &codec.Decoder{Input: frame}
	tile := cell.TileID(d.ReadFixed())
	receipts := stored.Record{Type: stored.RecordReceipts, Producer: string(d.ReadBytes())}
	for range d.ReadCount(2) {
		receipts.Receipts = append(receipts.Receipts, stored.Receipt{Sequence: d.ReadVarint(), Results: stored.Results(d.ReadBytes())})
	}
	if len(receipts.Receipts) > 0 {
		logs[tile] = codec.AppendBytes(logs[tile], receipts.Append(nil))
	}
	if cells := (stored.Record{Type: stored.RecordCells, Cells: d.ReadRest()}); len(cells.Cells) > 0 {
		logs[tile] = codec.AppendBytes(logs[tile], cells.Append(nil))
	}
	return d.Err
}

// Convert returns the blocks of format 2 that hold everything of a format 1 directory's blocks.
func Convert(blocks [][]byte) (converted [][]byte, err error) {
	directory := format1Directory{replicas: map[topology.NodeID]*replica{}}
	for index, block := range blocks {
		if err := codec.VisitFrames(block, directory.applyEntry); err != nil {
			return nil, fmt.Errorf("block %d: %w", index, err)
		}
	}
	for _, owner := range slices.Sorted(maps.Keys(directory.replicas)) {
		// A replica without an epoch was only fenced, or has been released.
		if r := directory.replicas[owner]; r.incarnation != 0 {
			converted = append(converted, r.makeEntry(owner).AppendFrame(nil))
		}
	}
	if len(directory.learned.log) > 0 {
		converted = append(converted, directory.learned.makeEntry(learnedCellsOwner).AppendFrame(nil))
	}
	return converted, nil
}

type format1Directory struct {
	replicas map[topology.NodeID]*replica
	learned  replica
}

func (f *format1Directory) applyEntry(frame []byte) error {
	d := &codec.Decoder{Input: frame}
	entryType := d.ReadUint8()
	if entryType == entryCells {
		f.learned.log = codec.AppendBytes(f.learned.log, d.ReadRest())
		f.learned.end = uint64(len(f.learned.log))
		return nil
	}
	owner := topology.NodeID(d.ReadFixed())
	if f.replicas[owner] == nil {
		f.replicas[owner] = &replica{}
	}
	r := f.replicas[owner]
	start, offset := r.start, r.end
	switch entryType {
	case entryFence:
		// No version was issued under an incarnation that has only a fence.
		return d.Err
	case entryInstall:
		r.readHeader(d)
		if start, _, offset = d.ReadVarint(), d.ReadVarint(), d.ReadVarint(); offset == start {
			r.start, r.end, r.log = start, start, nil
		}
	case entryAppend:
		offset = d.ReadVarint()
	case entryTrim:
		start, _ = d.ReadVarint(), d.ReadVarint()
	default:
		return fmt.Errorf("entry type is %d: %w", entryType, codec.ErrMalformed)
	}
	if start < r.start || offset < start || offset > r.end {
		return fmt.Errorf("entry type %d with start %d and offset %d does not fit the log [%d, %d) of node %x: %w",
			entryType, start, offset, r.start, r.end, owner, codec.ErrMalformed)
	}
	r.log = append(r.log[start-r.start:offset-r.start], d.ReadRest()...)
	r.start, r.end = start, start+uint64(len(r.log))
	return d.Err
}

func (s *summary) readHeader(d *codec.Decoder) {
	s.incarnation, s.nonces, s.epochCount = d.ReadVarint(), []uint64{d.ReadFixed()}, d.ReadVarint()
	s.generation, _, s.backups = d.ReadVarint(), d.ReadVarint(), readNodeIDs(d)
	const minAncestorSize = 11
	for range d.ReadCount(minAncestorSize) {
		_, s.nonces, _, _ = d.ReadVarint(), append(s.nonces, d.ReadFixed()), d.ReadVarint(), d.ReadVarint()
	}
}
