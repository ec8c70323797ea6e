package wire

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The types of this file end their messages, where the previous release ignores them. Each is left out if it is zero.

// maxByteCount bounds a decoded size, so that sums of sizes do not overflow.
const maxByteCount = 1 << 44

func readByteCount(d *codec.Decoder) uint64 { return min(d.ReadVarint(), maxByteCount) }

// Footprint is the memory that a tile needs besides its log. Only the owner knows it, since backups parse no records.
//
//	| Tile: 8 | ContentBytes: v | RewriteBytes: v | RewriteStart: v |
type Footprint struct {
	Tile cell.TileID
	// ContentBytes is the memory of the loaded tile, and RewriteBytes bounds the length of a log rewrite.
	ContentBytes, RewriteBytes uint64
	// RewriteStart is the offset at which the owner's latest log rewrite began, or 0.
	RewriteStart uint64
}

func appendFootprints(buffer []byte, footprints []Footprint) []byte {
	if len(footprints) == 0 {
		return buffer
	}
	buffer = codec.AppendVarints(buffer, uint64(len(footprints)))
	for _, footprint := range footprints {
		buffer = codec.AppendFixed(buffer, footprint.Tile)
		buffer = codec.AppendVarints(buffer, footprint.ContentBytes, footprint.RewriteBytes, footprint.RewriteStart)
	}
	return buffer
}

func readFootprints(d *codec.Decoder) (footprints []Footprint) {
	if !d.HasMore() {
		return nil
	}
	for range d.ReadCount(11) {
		footprints = append(footprints, Footprint{readTile(d), readByteCount(d), readByteCount(d), d.ReadVarint()})
	}
	return footprints
}

// ReplicaMemory says what the sender's memory permits for one tile.
//
//	| flags: 1 |
type ReplicaMemory struct {
	// LacksContentMemory means that a planned change should not give it the tile.
	LacksContentMemory bool
	// LacksLogMemory means that it has no memory for the records that it lacks, or for further ones.
	LacksLogMemory bool
	// CannotHoldLog adds that those which it lacks would exceed its whole limit.
	CannotHoldLog bool
	// IsLow asks for early log rewrites.
	IsLow bool
	// LacksRetainedLog means that it has yet to copy segments of package retention. It needs version.Changes.
	LacksRetainedLog bool
}

func (m ReplicaMemory) append(buffer []byte) []byte {
	if m == (ReplicaMemory{}) {
		return buffer
	}
	return codec.AppendFlags(buffer, m.LacksContentMemory, m.LacksLogMemory, m.CannotHoldLog, m.IsLow, m.LacksRetainedLog)
}

func readReplicaMemory(d *codec.Decoder) (m ReplicaMemory) {
	if d.HasMore() {
		d.ReadFlags(&m.LacksContentMemory, &m.LacksLogMemory, &m.CannotHoldLog, &m.IsLow, &m.LacksRetainedLog)
	}
	return m
}

// NodeMemory is the part of a Report that describes the node's memory. The TileMemory of each of the report's tiles follows it.
//
//	| CapacityBytes: v | SpareBytes: v | (ContentBytes: v | ReplicaBytes: v | flags: 1 | count: v | Lacking: 8 ...) ... |
type NodeMemory struct {
	// CapacityBytes is 0 if the node has no limit, or does not count its memory. SpareBytes is what further tiles may take.
	CapacityBytes, SpareBytes uint64
}

// TileMemory is the part of a TileReport that describes the tile's memory.
type TileMemory struct {
	// ContentBytes is that of Footprint. ReplicaBytes is the memory of the log and its next rewrite.
	ContentBytes, ReplicaBytes uint64
	// IsSilentSuspended means that TileReport.Silent answers, but lacks memory for the log.
	IsSilentSuspended bool
	// Lacking lists the backups that have answered with ReplicaMemory.LacksContentMemory.
	Lacking []topology.NodeID
}

func (m *Report) appendMemory(buffer []byte) []byte {
	if m.Memory.CapacityBytes == 0 && !m.hasExtension() || m.MaxVersion <= version.Lowest {
		return buffer
	}
	buffer = codec.AppendVarints(buffer, m.Memory.CapacityBytes, m.Memory.SpareBytes)
	for index := range m.Tiles {
		memory := &m.Tiles[index].Memory
		buffer = codec.AppendVarints(buffer, memory.ContentBytes, memory.ReplicaBytes)
		buffer = codec.AppendVarints(codec.AppendFlags(buffer, memory.IsSilentSuspended), uint64(len(memory.Lacking)))
		for _, node := range memory.Lacking {
			buffer = codec.AppendFixed(buffer, node)
		}
	}
	return m.appendExtension(buffer)
}

func (m *Report) readMemory(d *codec.Decoder) {
	if !d.HasMore() {
		return
	}
	m.Memory = NodeMemory{readByteCount(d), readByteCount(d)}
	for index := range m.Tiles {
		memory := &m.Tiles[index].Memory
		memory.ContentBytes, memory.ReplicaBytes = readByteCount(d), readByteCount(d)
		d.ReadFlags(&memory.IsSilentSuspended)
		for range d.ReadCount(8) {
			memory.Lacking = append(memory.Lacking, readNode(d))
		}
	}
}
