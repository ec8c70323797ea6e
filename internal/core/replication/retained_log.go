package replication

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/retention"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Package retention keeps what the replicas trim while their owner says so in each append. It learns of every trim and
// replacement from Log.write. Its only effect here is that a voter is replaced, or if it is silent released, only once the others have
// copied its segments.

// Retaining is a StateMachine whose log may have to be retained.
type Retaining interface {
	// RetainsTrimmedLog follows the loaded records. Later changes go through Owner.RetainTrimmedLog.
	RetainsTrimmedLog() bool
}

func isRetaining(machine StateMachine) bool {
	retaining, canRetain := machine.(Retaining)
	return canRetain && retaining.RetainsTrimmedLog()
}

func (l *Log) setRetention(retainsTrimmed bool) {
	if l.retainsTrimmed != retainsTrimmed {
		l.retainsTrimmed = retainsTrimmed
		l.host.Retained.SetActive(l.tile, retainsTrimmed)
	}
}

// notifyRetention precedes the performance of entry.
func (l *Log) notifyRetention(entry *stored.Entry) {
	switch {
	case entry.Type == stored.EntryTrim:
		l.host.Retained.HandleTrim(l.tile, stored.Span{Start: l.log.start, End: entry.Start})
	case entry.Type == stored.EntryInstall && entry.Offset == entry.Start:
		l.host.Retained.HandleReplacement(l.tile, min(entry.Start, findSharedLength(&entry.Header, l.header, l.log.end)))
		l.setRetention(l.retainsTrimmed && entry.Header.Epoch.Number != 0)
	}
}

// findSharedLength is getCommonLength, also by way of the ancestors of other, whose own epoch may never have committed.
func findSharedLength(header *stored.Header, other stored.Header, end uint64) uint64 {
	// A root branch guards against the restores of stored formats 2 to 4, which precede every segment.
	root := getRootBranch(header)
	if len(other.Branches) == 0 && other.Epoch.Number < root.Number && !hasDroppedBranches(header) {
		header = &stored.Header{Epoch: header.Epoch, Ancestors: header.Ancestors}
	}
	length := getCommonLength(header, &other, end)
	for _, ancestor := range other.Ancestors {
		other.Epoch, other.Ancestors = ancestor.Epoch, other.Ancestors[1:]
		length = max(length, getCommonLength(header, &other, min(ancestor.Length, end)))
	}
	return length
}

// RetainTrimmedLog says whether the replicas retain what they trim from now on. If so, they need nothing before floor.
func (o *Owner) RetainTrimmedLog(retainsTrimmed bool, floor uint64) {
	o.log.setRetention(retainsTrimmed)
	if retainsTrimmed {
		o.host.Retained.RaiseFloor(o.log.tile, floor)
	}
}

// GetLogStart returns the offset of the log's first byte. GetRetention may be ahead of it.
func (o *Owner) GetLogStart() uint64 { return o.log.log.start }

// FindOldestOffset is retention.Store.FindOldest.
func (o *Owner) FindOldestOffset(search *retention.OldestSearch) (uint64, error) {
	return o.host.Retained.FindOldest(o.log.tile, o.log.log.start, search)
}

// ReadRetained returns up to maxBytes of the committed bytes from offset on, which is at most CommitEnd. They may have been trimmed.
// It fails like retention.Store.Read.
func (o *Owner) ReadRetained(offset uint64, maxBytes int, refusesGaps bool) ([]byte, error) {
	if offset < o.log.log.start {
		return o.host.Retained.Read(o.log.tile, offset, maxBytes, refusesGaps)
	}
	return o.log.log.read(nil, offset, min(o.commitEnd, offset+uint64(maxBytes))), nil
}

func (l *Log) lacksRetainedLog() bool {
	return l.retainsTrimmed && l.host.Retained.IsIncomplete(l.tile, l.log.start)
}

// mayHoldMissingSegments reports that the replica must stay until those that remain have copied the retained log. Without that, a
// series of moves could leave one copy or none. It never waits for bytes that only a silent replica may have.
func (b *backup) mayHoldMissingSegments() bool {
	o, l := b.owner, b.owner.log
	switch {
	case !l.retainsTrimmed || !b.isAvailable():
		return false
	case l.lacksRetainedLog():
		isSilent := func(other *backup) bool { return !other.isResponsive() }
		return b.host.Retained.IsCopying(l.tile, l.log.start) || !slices.ContainsFunc(o.backups, isSilent)
	}
	return slices.ContainsFunc(o.backups, func(other *backup) bool {
		return other.isPlaced && other.isCurrent() && other.memory.LacksRetainedLog
	})
}

// listFormerReplicas returns the unreleased nodes that listReplicas lacks, other than those which the operator has given up.
func (l *Log) listFormerReplicas() []topology.NodeID {
	if l.route == nil || len(l.route.FormerReplicas) == 0 {
		return nil
	}
	local, present := l.host.Topology, l.listReplicas()
	return slices.DeleteFunc(slices.Clone(l.route.FormerReplicas), func(node topology.NodeID) bool {
		c := l.host.getContact(node)
		return c == nil || local.NodesByID[node] == nil || slices.Contains(present, c) || slices.Contains(local.LeavingNodes, node)
	})
}

// needsFormerReplicas reports that their release could drop the only copy of a segment.
func (l *Log) needsFormerReplicas() bool {
	return l.lacksRetainedLog() && len(l.listFormerReplicas()) > 0
}

// retainedReplicas implements retention.Replicas.
type retainedReplicas Host

func (h *retainedReplicas) GetClusterVersion() version.Cluster { return h.Topology.ClusterVersion }

func (h *retainedReplicas) DescribeReplica(tile cell.TileID) (retention.Replica, bool) {
	l := h.logsByTile[tile]
	if l == nil || l.isEmpty() || l.staged != nil || l.committedEpoch.Number != l.header.Epoch.Number || (*Host)(h).isUndefined(tile) {
		return retention.Replica{}, false
	}
	// The nonces tell an epoch from one with the same number in another history.
	lineage := l.header.Epoch.Number
	for _, member := range l.header.Members {
		if member.IsVoter {
			lineage += member.Nonce
		}
	}
	commitEnd, _ := l.GetCommitEnd()
	return retention.Replica{Lineage: lineage, Start: l.log.start, CommitEnd: commitEnd}, true
}

func (h *retainedReplicas) ListOtherReplicas(tile cell.TileID) (nodes []topology.NodeID) {
	l := h.logsByTile[tile]
	for _, c := range l.listReplicas() {
		if c.node.ID != l.lost && !slices.Contains(h.Topology.LostNodes, c.node.ID) {
			nodes = append(nodes, c.node.ID)
		}
	}
	return nodes
}

func (h *retainedReplicas) ListAbsentReplicas(tile cell.TileID) (nodes []topology.NodeID) {
	if l := h.logsByTile[tile]; l != nil && l.owner != nil {
		for _, b := range l.owner.backups {
			if !b.isCurrent() {
				nodes = append(nodes, b.node.ID)
			}
		}
	}
	return nodes
}

func (h *retainedReplicas) ListFormerReplicas(tile cell.TileID) ([]topology.NodeID, *stored.Header) {
	l := h.logsByTile[tile]
	return l.listFormerReplicas(), new(l.header)
}

func (h *retainedReplicas) DescribeFormerReplica(tile cell.TileID, header *stored.Header) retention.Replica {
	l := h.logsByTile[tile]
	if l == nil || l.isEmpty() {
		return retention.Replica{}
	}
	return retention.Replica{Start: l.log.start, CommitEnd: findSharedLength(header, l.header, l.log.end)}
}

func (h *retainedReplicas) ShareLog(tile cell.TileID, span stored.Span) (chunks []retention.Chunk) {
	log := &h.logsByTile[tile].log
	for offset := span.Start; offset < span.End; {
		start := offset % pageSize
		size := min(pageSize-start, span.End-offset)
		chunks = append(chunks, retention.Chunk{Offset: offset, Data: log.pages[log.getPageIndex(offset)][start : start+size]})
		offset += size
	}
	return chunks
}
