package stored

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// RecordType tells what a Record does.
type RecordType byte

// The record types.
const (
	// RecordWrite is one request of a client: its cells and, with a producer, its receipt.
	RecordWrite RecordType = iota + 1
	// RecordCells holds cells that the tile has learned, or that a log rewrite restates.
	RecordCells
	// RecordReceipts holds receipts that a log rewrite restates.
	RecordReceipts
	// RecordOpen states that the owner may show cells of Strip that are not in the log.
	RecordOpen
	// RecordSeal ends that: the log holds every cell of Strip that an owner has shown.
	RecordSeal
	// RecordWatermark states that the tile writes Strip only above Cutoff from now on, and that the records before it
	// hold every write of Strip up to Watermark that is not dead. Revision is the one at which the tile joined Strip, or 0.
	RecordWatermark
	// RecordForget removes the producers in Forgotten. Its Watermark is at least the issue time of every producer that the tile has forgotten.
	RecordForget
	// RecordJoin takes the place of RecordWatermark while the tile has joined Strip, and the log lacks the strip's earlier cells.
	// With a Cutoff of 0 it states that the tile's earlier log is lost, so that even a founder of Strip joins it again.
	RecordJoin
	// RecordOpenTowards is RecordOpen for a wide strip: the owner may show cells that are only in the log of Neighbour.
	RecordOpenTowards
	// RecordRetryWindowEnd states that no producer without an issue time may still retry a request of a removed tile with this one's name,
	// or of a lost log.
	RecordRetryWindowEnd
	// RecordProducersLost states that the log replaces a lost one, whose producers are unknown.
	RecordProducersLost
)

// Receipt is the outcome of one committed request of a producer.
//
//	| Sequence: v | Digest: 8 | Results: bytes |
type Receipt struct {
	Sequence uint64
	// Digest is a hash of the request's writes, or 0 for a request that format 1 stored.
	Digest uint64
	// Results is empty if the outcomes of this sequence and of all lower ones were dropped.
	Results Results
}

// Record is one frame of a tile's log, after a Decompressor.
//
//	| RecordWrite: 1    | Time: v | Writer: bytes | Producer: bytes | count: v | Receipts | Cells ...
//	| RecordCells: 1    | Cells ...
//	| RecordReceipts: 1 | Time: v | Writer: bytes | Producer: bytes | count: v | Receipts |
//	| RecordOpen: 1     | Strip: 8 |
//	| RecordOpenTowards: 1 | Strip: 8 | Neighbour: 8 |
//	| RecordSeal: 1     | Strip: 8 |
//	| RecordWatermark: 1 | Strip: 8 | Revision: v | Cutoff: v | Watermark: v |
//	| RecordForget: 1   | Watermark: v | count: v | (Forgotten: bytes) ... |
//	| RecordJoin: 1     | Strip: 8 | Revision: v | Cutoff: v | Watermark: v |
//	| RecordRetryWindowEnd: 1 |
//	| RecordProducersLost: 1 |
type Record struct {
	Type RecordType
	// Time is the owner's wall clock when it logged the producer's latest request, in microseconds.
	Time uint64
	// Writer names the credential of the request. It needs version.Changes.
	Writer                      string
	Producer                    string
	Receipts                    []Receipt
	Strip                       topology.StripID
	Neighbour                   cell.TileID
	Revision, Cutoff, Watermark uint64
	Forgotten                   []string
	Restore                     RestoreProgress
	Ages                        Ages
	Lease                       ChangeLease
	Expiries                    []Expiry
	// Cells is a sequence of section.AppendCell encodings.
	Cells []byte
	// Marks is empty unless the record has the prefix RecordMarks.
	Marks []byte
}

// Append appends the encoding of r. More cells may be appended to the result.
func (r *Record) Append(buffer []byte) []byte {
	buffer = append(AppendMarks(buffer, r.Marks), byte(r.Type))
	switch r.Type {
	case RecordWrite, RecordReceipts:
		buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendVarints(buffer, r.Time), r.Writer), r.Producer)
		buffer = codec.AppendVarints(buffer, uint64(len(r.Receipts)))
		for _, receipt := range r.Receipts {
			buffer = codec.AppendBytes(codec.AppendFixed(codec.AppendVarints(buffer, receipt.Sequence), receipt.Digest), receipt.Results)
		}
	case RecordForget:
		buffer = codec.AppendVarints(buffer, r.Watermark, uint64(len(r.Forgotten)))
		for _, name := range r.Forgotten {
			buffer = codec.AppendBytes(buffer, name)
		}
	case RecordRestore:
		buffer = appendRestoreProgress(buffer, r.Restore)
	case RecordAges:
		buffer = appendAges(buffer, r.Ages)
	case RecordChangeLease, RecordExpiries:
		buffer = appendChangeRecord(buffer, r)
	case RecordTakeover:
		buffer = codec.AppendVarints(codec.AppendFixed(buffer, r.Strip), r.Watermark)
	case RecordLossAccepted:
		buffer = codec.AppendVarints(buffer, r.Time)
	case RecordClaimsLost:
		buffer = codec.AppendVarints(buffer, r.Revision)
	case RecordOpenTowards, RecordWholeView:
		buffer = codec.AppendFixed(codec.AppendFixed(buffer, r.Strip), r.Neighbour)
	case RecordOpen, RecordSeal:
		buffer = codec.AppendFixed(buffer, r.Strip)
	case RecordWatermark, RecordJoin:
		buffer = codec.AppendVarints(codec.AppendFixed(buffer, r.Strip), r.Revision, r.Cutoff, r.Watermark)
	}
	return append(buffer, r.Cells...)
}

// Decode reads a record, and reuses r.Receipts.
func (r *Record) Decode(frame []byte) error {
	d := codec.Decoder{Input: frame}
	*r = Record{Type: RecordType(d.ReadUint8()), Receipts: r.Receipts[:0]}
	if r.Type == RecordMarks {
		r.Marks, r.Type = d.ReadBytes(), RecordType(d.ReadUint8())
	}
	switch r.Type {
	case RecordWrite, RecordReceipts:
		r.Time, r.Writer, r.Producer = d.ReadVarint(), string(d.ReadBytes()), string(d.ReadBytes())
		for range d.ReadCount(10) {
			r.Receipts = append(r.Receipts, Receipt{d.ReadVarint(), d.ReadFixed(), Results(d.ReadBytes())})
		}
	case RecordForget:
		r.Watermark = d.ReadVarint()
		for range d.ReadCount(1) {
			r.Forgotten = append(r.Forgotten, string(d.ReadBytes()))
		}
	case RecordRestore:
		r.Restore = readRestoreProgress(&d)
	case RecordAges:
		r.Ages = readAges(&d)
	case RecordChangeLease, RecordExpiries:
		readChangeRecord(&d, r)
	case RecordTakeover:
		r.Strip, r.Watermark = topology.StripID(d.ReadFixed()), d.ReadVarint()
	case RecordLossAccepted:
		r.Time = d.ReadVarint()
	case RecordClaimsLost:
		r.Revision = d.ReadVarint()
	case RecordOpenTowards, RecordWholeView:
		r.Strip, r.Neighbour = topology.StripID(d.ReadFixed()), cell.TileID(d.ReadFixed())
	case RecordOpen, RecordSeal:
		r.Strip = topology.StripID(d.ReadFixed())
	case RecordWatermark, RecordJoin:
		r.Strip, r.Revision, r.Cutoff, r.Watermark = topology.StripID(d.ReadFixed()), d.ReadVarint(), d.ReadVarint(), d.ReadVarint()
	case RecordCells, RecordRetryWindowEnd, RecordProducersLost, RecordLossWindowStart, RecordLossWindowEnd:
	default:
		d.Fail()
	}
	r.Cells = d.ReadRest()
	return d.Err
}
