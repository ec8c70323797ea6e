package wire

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// The extension follows the memory of a Report, where a release of cluster version 6 ignores it. It is left out if it is zero.
//
//	| Disk | count: v | (Node: 8, Relay: 8) ... | (count: v | Groups: 16 ...) for each tile |

// NodeDisk describes the node's data directory. It is zero if the node has not measured that.
//
//	| DeviceID: v | FreeBytes: v | UsedBytes: v | RequiredBytes: v |
type NodeDisk struct {
	// DeviceID is equal for the nodes of a machine that share a file system.
	DeviceID uint64
	// FreeBytes is that of the file system. UsedBytes is the directory's size, and RequiredBytes its peak size with the present logs.
	FreeBytes, UsedBytes, RequiredBytes uint64
}

// RelayedPath says that the sender reaches its backup Node only through Relay.
type RelayedPath struct{ Node, Relay topology.NodeID }

// VoterGroup holds two voters that never commit together; see package quorum.
type VoterGroup [2]topology.NodeID

func (m *Report) hasExtension() bool {
	return m.Disk != NodeDisk{} || len(m.RelayedPaths) > 0 || slices.ContainsFunc(m.Tiles, func(tile TileReport) bool { return len(tile.Groups) > 0 })
}

func (m *Report) appendExtension(buffer []byte) []byte {
	if !m.hasExtension() {
		return buffer
	}
	buffer = codec.AppendVarints(buffer, m.Disk.DeviceID, m.Disk.FreeBytes, m.Disk.UsedBytes, m.Disk.RequiredBytes, uint64(len(m.RelayedPaths)))
	for _, path := range m.RelayedPaths {
		buffer = codec.AppendFixed(codec.AppendFixed(buffer, path.Node), path.Relay)
	}
	for index := range m.Tiles {
		buffer = codec.AppendVarints(buffer, uint64(len(m.Tiles[index].Groups)))
		for _, group := range m.Tiles[index].Groups {
			buffer = codec.AppendFixed(codec.AppendFixed(buffer, group[0]), group[1])
		}
	}
	return buffer
}

func (m *Report) readExtension(d *codec.Decoder) {
	if !d.HasMore() {
		return
	}
	m.Disk = NodeDisk{d.ReadVarint(), readDiskByteCount(d), readDiskByteCount(d), readDiskByteCount(d)}
	for range d.ReadCount(16) {
		m.RelayedPaths = append(m.RelayedPaths, RelayedPath{readNode(d), readNode(d)})
	}
	for index := range m.Tiles {
		for range d.ReadCount(16) {
			m.Tiles[index].Groups = append(m.Tiles[index].Groups, VoterGroup{readNode(d), readNode(d)})
		}
	}
}

// readDiskByteCount allows 1 PiB, since a file system may exceed maxByteCount.
func readDiskByteCount(d *codec.Decoder) uint64 { return min(d.ReadVarint(), 1<<50) }
