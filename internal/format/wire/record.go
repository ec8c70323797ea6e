package wire

import (
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// This file is the stored format, together with AppendCell, cell.Register and the log header.

// Receipt is the outcome of one committed request of a producer.
type Receipt struct {
	Sequence uint64
	Results  string
}

// Record is one frame of a replicated log: cells to join into a tile, and receipts to add to one of
// its producers. A write request, a part of a snapshot and learned cells all have this form.
//
//	| Tile: 8 | Producer: bytes | count: v | (Sequence: v, Results: bytes) ... | Cells ...
type Record struct {
	Tile     cell.TileID
	Producer string
	Receipts []Receipt
	// Cells is a sequence of AppendCell encodings.
	Cells []byte
}

// Append appends the encoding of r. More cells may be appended to the result.
func (r *Record) Append(buffer []byte) []byte {
	buffer = appendVarints(AppendBytes(appendFixed(buffer, r.Tile), r.Producer), uint64(len(r.Receipts)))
	for _, receipt := range r.Receipts {
		buffer = AppendBytes(appendVarints(buffer, receipt.Sequence), receipt.Results)
	}
	return append(buffer, r.Cells...)
}

// Decode reads a record.
func (r *Record) Decode(frame []byte) error {
	d := decoder{input: frame}
	r.Tile, r.Producer, r.Receipts = cell.TileID(d.readFixed()), string(d.readBytes()), r.Receipts[:0]
	for range d.readCount(2) {
		r.Receipts = append(r.Receipts, Receipt{d.readVarint(), string(d.readBytes())})
	}
	r.Cells = d.readRest()
	return d.err
}

// EntryType tells what a DiskEntry does.
type EntryType byte

// The entry types.
const (
	// EntryFence sets the replica's Fence.
	EntryFence EntryType = iota + 1
	// EntryInstall sets the replica's Header and Retention, keeps its bytes in [Start, Offset), and
	// appends Data.
	EntryInstall
	// EntryAppend appends Data at Offset, which is the end of the replica.
	EntryAppend
	// EntryTrim sets the replica's Retention.
	EntryTrim
	// EntryCells holds a Record in Data whose cells are durable on this node alone.
	EntryCells
)

// DiskEntry is one frame of a disk block.
//
//	| EntryFence: 1   | Owner: 8 | Fence | Generation: v, optional |
//	| EntryInstall: 1 | Owner: 8 | LogHeader | Retention | Offset: v | Data ...
//	| EntryAppend: 1  | Owner: 8 | Offset: v | Data ...
//	| EntryTrim: 1    | Owner: 8 | Retention |
//	| EntryCells: 1   | Data ...
type DiskEntry struct {
	Type EntryType
	// Owner is the node whose log the replica holds.
	Owner topology.NodeID
	Fence Fence
	// Generation is the highest under which the owner has fenced the replica.
	Generation uint64
	Header     LogHeader
	Retention
	Offset uint64
	Data   []byte
}

// AppendFrame appends e as a frame.
func (e *DiskEntry) AppendFrame(block []byte) []byte {
	prefix := append(make([]byte, 0, 64), byte(e.Type))
	if e.Type != EntryCells {
		prefix = appendFixed(prefix, e.Owner)
	}
	switch e.Type {
	case EntryFence:
		prefix = appendVarints(e.Fence.append(prefix), e.Generation)
	case EntryInstall:
		prefix = appendVarints(e.append(e.Header.append(prefix)), e.Offset)
	case EntryAppend:
		prefix = appendVarints(prefix, e.Offset)
	case EntryTrim:
		prefix = e.append(prefix)
	}
	return append(append(appendVarints(block, uint64(len(prefix)+len(e.Data))), prefix...), e.Data...)
}

// Decode reads an entry from a frame.
func (e *DiskEntry) Decode(frame []byte) error {
	d := decoder{input: frame}
	*e = DiskEntry{Type: EntryType(d.readByte())}
	if e.Type != EntryCells {
		e.Owner = topology.NodeID(d.readFixed())
	}
	switch e.Type {
	case EntryFence:
		e.Fence, e.Generation = d.readFence(), d.readOptionalVarint()
	case EntryInstall:
		e.Header, e.Retention, e.Offset = d.readLogHeader(), d.readRetention(), d.readVarint()
	case EntryAppend:
		e.Offset = d.readVarint()
	case EntryTrim:
		e.Retention = d.readRetention()
	case EntryCells:
	default:
		d.fail()
	}
	e.Data = d.readRest()
	return d.err
}
