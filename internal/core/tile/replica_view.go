package tile

import (
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// replicaViewLifetime is how long the cells of a replica are kept after a read, for further reads and pages.
	replicaViewLifetime = 5 * time.Second
	// replicaLoadBytes is about a millisecond of loading.
	replicaLoadBytes = 64 << 10
)

// replicaView holds the committed cells of a tile that the node does not own.
type replicaView struct {
	tileContent
	// commitEnd is the replica's when the view began, and position the end of the last whole record before it.
	commitEnd, position uint64
	unloaded            []byte
	reads               []func(*tileContent, error)
	timer               timer.Timer
	isDropped           bool
}

// readReplica passes done the cells of the node's replica, if consistency accepts them. contentID, unless 0,
// asks for the cells from which an earlier page came.
func (h *Host) readReplica(tile *topology.LocalTile, consistency Consistency, contentID uint64, done func(*tileContent, error)) {
	log := h.Logs.GetLog(tile.ID)
	commitEnd, exists := log.GetCommitEnd()
	if !consistency.IsReplicaRead || !exists || h.Node.IsStopped() || h.Node.IsDirectoryDisputed() || !h.Installed.HasDefinition(tile.ID) || h.Installed.Local.TilesByID[tile.ID] != tile || !consistency.accepts(commitEnd) {
		done(nil, h.Node.NewNotOwnerError(tile))
		return
	}
	if h.Installed.State.IsRestoring() {
		done(nil, h.Node.NewNotOwnerError(tile))
		return
	}
	index := slices.IndexFunc(h.replicaViews, func(v *replicaView) bool {
		return v.section.LocalTile == tile && (v.id == contentID || v.commitEnd == commitEnd || len(v.unloaded) > 0)
	})
	if index < 0 {
		h.dropReplicaViews(func(v *replicaView) bool { return v.section.LocalTile == tile })
		if log.GetContentBytes() >= h.Memory.GetFreeBytes() {
			done(nil, NewRefusal(CodeUnavailable, "node %q lacks the memory to read its replica of tile %q", h.Installed.Local.Self.Name, tile.Name))
			return
		}
		v := &replicaView{tileContent: h.newContent(tile), commitEnd: commitEnd}
		v.unloaded, v.position = log.ReadCommitted()
		h.Memory.Charge(v.countBytes())
		h.Clock.Init(&v.timer, v.advance)
		index, h.replicaViews = len(h.replicaViews), append(h.replicaViews, v)
	}
	v := h.replicaViews[index]
	if !consistency.accepts(v.position) {
		done(nil, h.Node.NewNotOwnerError(tile))
		return
	}
	v.reads = append(v.reads, done)
	v.timer.SetAfter(0)
}

// dropReplicaViews keeps later reads from the selected views. A timer keeps its view in memory, so it runs only for the reads that wait.
func (h *Host) dropReplicaViews(isDropped func(*replicaView) bool) {
	h.replicaViews = slices.DeleteFunc(h.replicaViews, func(v *replicaView) bool {
		if v.isDropped = isDropped(v); v.isDropped && len(v.reads) == 0 {
			v.timer.Stop()
		}
		return v.isDropped
	})
}

// advance loads the log in steps and then answers the reads. Without reads, it drops the view.
func (v *replicaView) advance() {
	var err error
	switch v.unloaded, err = v.loadPart(v.unloaded, replicaLoadBytes); {
	case err != nil || len(v.reads) == 0:
		v.finishReads(NewRefusal(CodeUnavailable, "the replica of tile %q cannot be read with this node's topology: %v", v.section.Name, err))
		v.host.dropReplicaViews(func(other *replicaView) bool { return other == v })
	case len(v.unloaded) > 0:
		v.timer.SetAfter(time.Microsecond)
	case v.lacksSnapshot():
		v.finishReads(v.host.Node.NewNotOwnerError(v.section.LocalTile))
		v.host.dropReplicaViews(func(other *replicaView) bool { return other == v })
	default:
		if v.finishReads(nil); !v.isDropped {
			v.timer.SetAfter(replicaViewLifetime)
		}
	}
}

func (v *replicaView) finishReads(err error) {
	for _, done := range v.reads {
		done(&v.tileContent, err)
	}
	v.reads = nil
}
