package wire

import (
	"cmp"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// IncarnationBits is the width of the incarnation in an overlap's version, and MaxIncarnation is the
// highest that fits. It allows a restart every minute for 7 years.
const (
	IncarnationBits = 22
	MaxIncarnation  = 1<<IncarnationBits - 1
)

// Fence is the latest start of an owner that a replica has promised to follow.
type Fence struct {
	Incarnation uint64
	// Nonce is random for each start. It tells apart two starts that chose the same incarnation.
	Nonce uint64
}

// Epoch names one append-only history of a log. The zero value means that there is no log.
//
//	| Incarnation: v | Nonce: 8 | Count: v |
type Epoch struct {
	Fence
	Count uint64
}

// Compare orders epochs by (incarnation, count).
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(cmp.Compare(e.Incarnation, other.Incarnation), cmp.Compare(e.Count, other.Count))
}

// Ancestor states that a log's first Length bytes are those of an earlier epoch.
type Ancestor struct {
	Epoch  Epoch
	Length uint64
}

// LogHeader describes the epoch of a log.
//
//	| Epoch | Generation: v | BaseLength: v | count: v | Backups: 8 ... | count: v | (Epoch, Length: v) ... |
type LogHeader struct {
	Epoch Epoch
	// Generation is that of the owner's topology.
	Generation uint64
	// BaseLength is the length with which the epoch began.
	BaseLength uint64
	// Backups lists the nodes whose acknowledgement can commit a record in this epoch.
	Backups []topology.NodeID
	// Ancestors lists recent epochs, so that a replica of one of them can keep its prefix.
	Ancestors []Ancestor
}

// Retention is the part of a log that is still needed. Offsets count bytes since the log was created.
//
//	| Start: v | SnapshotEnd: v |
type Retention struct {
	// The records in [Start, SnapshotEnd) include a snapshot of everything before Start.
	Start, SnapshotEnd uint64
}

// LogState describes one replica of a log, without its bytes.
type LogState struct {
	Header LogHeader
	Retention
	End uint64
}

func (f Fence) append(buffer []byte) []byte {
	return appendFixed(appendVarints(buffer, f.Incarnation), f.Nonce)
}

func (d *decoder) readFence() Fence { return Fence{d.readVarint(), d.readFixed()} }

func (e Epoch) append(buffer []byte) []byte { return appendVarints(e.Fence.append(buffer), e.Count) }

func (d *decoder) readEpoch() Epoch { return Epoch{d.readFence(), d.readVarint()} }

func (r Retention) append(buffer []byte) []byte { return appendVarints(buffer, r.Start, r.SnapshotEnd) }

func (d *decoder) readRetention() Retention {
	retention := Retention{d.readVarint(), d.readVarint()}
	if retention.Start > retention.SnapshotEnd {
		d.fail()
	}
	return retention
}

func (h *LogHeader) append(buffer []byte) []byte {
	buffer = appendVarints(h.Epoch.append(buffer), h.Generation, h.BaseLength, uint64(len(h.Backups)))
	for _, backup := range h.Backups {
		buffer = appendFixed(buffer, backup)
	}
	buffer = appendVarints(buffer, uint64(len(h.Ancestors)))
	for _, ancestor := range h.Ancestors {
		buffer = appendVarints(ancestor.Epoch.append(buffer), ancestor.Length)
	}
	return buffer
}

func (d *decoder) readLogHeader() LogHeader {
	header := LogHeader{Epoch: d.readEpoch(), Generation: d.readVarint(), BaseLength: d.readVarint()}
	for range d.readCount(8) {
		header.Backups = append(header.Backups, topology.NodeID(d.readFixed()))
	}
	for range d.readCount(11) {
		header.Ancestors = append(header.Ancestors, Ancestor{d.readEpoch(), d.readVarint()})
	}
	return header
}
