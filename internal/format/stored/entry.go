package stored

import (
	"encoding/binary"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// EntryType tells what an Entry does.
type EntryType byte

// The entry types. Lower numbers belong to stored format 1.
const (
	// EntryFence sets the replica's Fence.
	EntryFence EntryType = iota + 16
	// EntryInstall sets the replica's Header and Retention, keeps its bytes in [Start, Offset), and
	// appends the first StagedLength bytes of its staging area and then Data. It empties the staging area.
	EntryInstall
	// EntryAppend appends Data at Offset, which is the end of the replica. The log was then known to be
	// committed up to CommitEnd.
	EntryAppend
	// EntryTrim sets the replica's Retention.
	EntryTrim
	// EntryMinEpoch sets the replica's MinEpoch. It comes from format 2, whose cluster state holds no minimum epochs.
	EntryMinEpoch
	// EntryClusterState belongs to no tile. Data is a delta of package clusterstate.
	EntryClusterState
	// EntryFormat1 holds, in Data, a frozen replica of the format 1 log of the node whose ID is in Tile. Only
	// earlier releases wrote it; see format1.DecodeFrozen.
	EntryFormat1
	// EntryEmpty changes nothing. It lets an idle node begin a checkpoint, which follows a block.
	EntryEmpty
	// EntryDisk belongs to no tile. It sets the DiskID of the data directory.
	EntryDisk
	// EntryDiskUnconfirmed and EntryDiskConfirmed belong to no tile. Between them, the directory has been empty since
	// the cluster was created, and no controller has confirmed the cluster state that it has fetched.
	EntryDiskUnconfirmed
	EntryDiskConfirmed
	// EntryStage keeps the first StagedLength bytes of the replica's staging area, and appends Data. The area holds
	// bytes that an EntryInstall may add to the log at Offset.
	EntryStage
	// entryInstallStaged is the stored type of an EntryInstall whose StagedLength is not 0.
	entryInstallStaged
	// EntryFounder belongs to no tile. It states that the directory is older than the cluster whose origin is in Tile.
	EntryFounder
)

// Entry is one frame of a disk block.
//
//	| EntryFence: 1       | Tile: 8 | Fence |
//	| EntryInstall: 1     | Tile: 8 | Header | Retention | Offset: v | Data ...
//	| entryInstallStaged: 1 | Tile: 8 | Header | Retention | Offset: v | StagedLength: v | Data ...
//	| EntryStage: 1       | Tile: 8 | Offset: v | StagedLength: v | Data ...
//	| EntryAppend: 1      | Tile: 8 | Offset: v | CommitEnd: v | Data ...
//	| EntryTrim: 1        | Tile: 8 | Retention |
//	| EntryMinEpoch: 1    | Tile: 8 | MinEpoch: v |
//	| EntryClusterState: 1 | 0: 8 | Data ...
//	| EntryFormat1: 1     | node: 8 | Data ...
//	| EntryEmpty: 1       | 0: 8 |
//	| EntryDisk: 1        | 0: 8 | DiskID: 8 |
//	| EntryDiskUnconfirmed or EntryDiskConfirmed: 1 | 0: 8 |
//	| EntryFounder: 1     | origin: 8 |
type Entry struct {
	Type   EntryType
	Tile   cell.TileID
	Fence  Fence
	Header Header
	Retention
	Span                                              Span
	Offset, StagedLength, CommitEnd, MinEpoch, DiskID uint64
	Data                                              []byte
}

// AppendFrame appends e as a frame.
func (e *Entry) AppendFrame(block []byte) []byte {
	prefix := codec.AppendFixed(append(make([]byte, 0, 64), byte(e.Type)), e.Tile)
	switch e.Type {
	case EntryFence:
		prefix = AppendFence(prefix, e.Fence)
	case EntryInstall:
		prefix = codec.AppendVarints(AppendRetention(AppendHeader(prefix, &e.Header), e.Retention), e.Offset)
		if e.StagedLength != 0 {
			prefix = codec.AppendVarints(prefix, e.StagedLength)
			prefix[0] = byte(entryInstallStaged)
		}
	case EntryStage:
		prefix = codec.AppendVarints(prefix, e.Offset, e.StagedLength)
	case EntryAppend:
		prefix = codec.AppendVarints(prefix, e.Offset, e.CommitEnd)
	case EntryTrim:
		prefix = AppendRetention(prefix, e.Retention)
	case EntryMinEpoch:
		prefix = codec.AppendVarints(prefix, e.MinEpoch)
	case EntryDisk:
		prefix = codec.AppendFixed(prefix, e.DiskID)
	case EntryRetainTrimmed, EntryRetainData, EntryRetainOnly:
		prefix = codec.AppendVarints(AppendSpan(prefix, e.Span), e.Offset)
	}
	// Growing by a quarter at a time, as append does, would allocate five times the size of a large block.
	if size := binary.MaxVarintLen64 + len(prefix) + len(e.Data); cap(block)-len(block) < size {
		block = append(make([]byte, 0, max(2*cap(block), len(block)+size)), block...)
	}
	return append(append(codec.AppendVarints(block, uint64(len(prefix)+len(e.Data))), prefix...), e.Data...)
}

// Decode reads an entry from a frame.
func (e *Entry) Decode(frame []byte) error {
	d := codec.Decoder{Input: frame}
	*e = Entry{Type: EntryType(d.ReadUint8()), Tile: cell.TileID(d.ReadFixed())}
	switch e.Type {
	case EntryFence:
		e.Fence = ReadFence(&d)
	case EntryInstall, entryInstallStaged:
		e.Header, e.Retention, e.Offset = ReadHeader(&d), ReadRetention(&d), d.ReadVarint()
		if e.Type == entryInstallStaged {
			e.Type, e.StagedLength = EntryInstall, d.ReadVarint()
		}
	case EntryStage:
		e.Offset, e.StagedLength = d.ReadVarint(), d.ReadVarint()
	case EntryAppend:
		e.Offset, e.CommitEnd = d.ReadVarint(), d.ReadVarint()
	case EntryTrim:
		e.Retention = ReadRetention(&d)
	case EntryMinEpoch:
		e.MinEpoch = d.ReadVarint()
	case EntryDisk:
		e.DiskID = d.ReadFixed()
	case EntryRetainTrimmed, EntryRetainData, EntryRetainOnly:
		e.Span, e.Offset = ReadSpan(&d), d.ReadVarint()
	case EntryClusterState, EntryFormat1, EntryEmpty, EntryDiskUnconfirmed, EntryDiskConfirmed, EntryFounder:
	default:
		d.Fail()
	}
	e.Data = d.ReadRest()
	return d.Err
}
