package format1

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// A block is a sequence of frames, each with one entry.
//
//	| entryFence: 1   | owner: 8 | incarnation: v | nonce: 8 |
//	| entryInstall: 1 | owner: 8 | header | start: v | log rewrite end: v | offset: v | log bytes ...
//	| entryAppend: 1  | owner: 8 | offset: v | log bytes ...
//	| entryTrim: 1    | owner: 8 | start: v | log rewrite end: v |
//	| entryCells: 1   | a record whose cells are durable on this node alone
//
//	header: | Epoch | generation: v | base length: v | count: v | backup: 8 ... | count: v | (Epoch, length: v) ... |
const (
	entryFence = iota + 1
	entryInstall
	entryAppend
	entryTrim
	entryCells
)

// Directory holds the replicas of one data directory by their owner, that of LearnedCellsOwner included.
type Directory map[topology.NodeID]*Replica

// Replay applies the directory's next block, and does not retain it.
func (f Directory) Replay(block []byte) error { return codec.VisitFrames(block, f.applyEntry) }

func (f Directory) getReplica(owner topology.NodeID) *Replica {
	if f[owner] == nil {
		f[owner] = &Replica{}
	}
	return f[owner]
}

func (f Directory) applyEntry(frame []byte) error {
	d := &codec.Decoder{Input: frame}
	entryType := d.ReadUint8()
	if entryType == entryCells {
		learned := f.getReplica(LearnedCellsOwner)
		learned.Log = codec.AppendBytes(learned.Log, d.ReadRest())
		learned.End = uint64(len(learned.Log))
		return nil
	}
	owner := topology.NodeID(d.ReadFixed())
	r := f.getReplica(owner)
	start, offset := r.Start, r.End
	switch entryType {
	case entryFence:
		// No version was issued under an incarnation that has only a fence.
		return d.Err
	case entryInstall:
		r.readHeader(d)
		start, _, offset = d.ReadVarint(), d.ReadVarint(), d.ReadVarint()
		if offset == start {
			r.Start, r.End, r.Log = start, start, nil
		}
	case entryAppend:
		offset = d.ReadVarint()
	case entryTrim:
		start, _ = d.ReadVarint(), d.ReadVarint()
	default:
		return fmt.Errorf("entry type is %d: %w", entryType, codec.ErrMalformed)
	}
	if start < r.Start || offset < start || offset > r.End {
		return fmt.Errorf("entry type %d with start %d and offset %d does not fit the log [%d, %d) of node %x: %w",
			entryType, start, offset, r.Start, r.End, owner, codec.ErrMalformed)
	}
	r.Log = append(r.Log[start-r.Start:offset-r.Start], d.ReadRest()...)
	r.Start, r.End = start, start+uint64(len(r.Log))
	return d.Err
}

func readEpoch(d *codec.Decoder) Epoch { return Epoch{d.ReadVarint(), d.ReadFixed(), d.ReadVarint()} }

func (r *Replica) readHeader(d *codec.Decoder) {
	r.Epoch, r.Ancestors = readEpoch(d), nil
	r.Generation, _ = d.ReadVarint(), d.ReadVarint()
	skipNodeIDs(d)
	const minAncestorSize = 11
	for range d.ReadCount(minAncestorSize) {
		r.Ancestors = append(r.Ancestors, Ancestor{readEpoch(d), d.ReadVarint()})
	}
}
