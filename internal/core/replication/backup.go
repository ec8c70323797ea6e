package replication

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Backup holds replicas of other nodes' logs. It runs from the node's start, during its own recovery too.
type Backup struct {
	local    *topology.Local
	replicas *Replicas
	link     *link.Link
	staged   map[topology.NodeID]*stagedLog
	fetches  map[topology.NodeID]*fetchReply
	scratch  []byte
}

// stagedLog collects a log that will replace a replica once it is complete (invariant 1).
type stagedLog struct {
	header wire.LogHeader
	splice
	data []byte
}

func (s *stagedLog) getEnd() uint64 { return s.offset + uint64(len(s.data)) }

// continueIn keeps the bytes that the epoch of request shares with s, and reports whether it could.
func (s *stagedLog) continueIn(request *wire.Append) bool {
	for _, ancestor := range request.Header.Ancestors {
		if common := min(ancestor.Length, s.getEnd()); ancestor.Epoch == s.header.Epoch && common >= max(s.offset, request.Start) {
			s.header, s.data = request.Header, s.data[:common-s.offset]
			return true
		}
	}
	return false
}

type fetchReply struct {
	request  wire.Fence
	offset   uint64
	transfer *link.Transfer
}

// NewBackup returns the backup role of a node.
func NewBackup(local *topology.Local, replicas *Replicas, l *link.Link) *Backup {
	return &Backup{local: local, replicas: replicas, link: l, staged: map[topology.NodeID]*stagedLog{}, fetches: map[topology.NodeID]*fetchReply{}}
}

// raiseFence reports whether the start named by fence may change r, and if so fences out all earlier ones.
func (b *Backup) raiseFence(r *replica, fence wire.Fence, generation uint64) bool {
	if fence.Incarnation > r.fence.Incarnation {
		b.replicas.write(r, wire.DiskEntry{Type: wire.EntryFence, Fence: fence, Generation: generation})
		delete(b.staged, r.owner)
	}
	return fence == r.fence
}

// HandleQuery answers a query or a fence, even for an owner of which the node has no record.
func (b *Backup) HandleQuery(message link.Message) error {
	var query wire.Query
	if err := query.Decode(message.Body); err != nil || b.replicas.disk.IsFull() {
		return err
	}
	r := b.replicas.get(message.Peer.ID)
	b.raiseFence(r, query.Fence, query.Generation)
	b.sendState(message.Peer, r, query.Fence)
	return nil
}

func (b *Backup) sendState(owner *link.Peer, r *replica, request wire.Fence) {
	reply := wire.QueryReply{Request: request, Fence: r.fence, Log: r.getState(), MinGeneration: r.generation}
	// A node that is or may have been a former backup can have missed both its fence and its release.
	if !slices.Contains(b.local.NodesByID[owner.ID].Backups, b.local.Self) || r.header.Generation != 0 && !isRecent(&r.header, b.local) {
		reply.MinGeneration = max(r.generation, b.local.Generation)
	}
	b.replicas.disk.AfterDurable(func() { b.link.Send(owner, wire.ClassCommit, reply.Append(nil)) })
}

// HandleFetch returns a part of a replica to its recovering owner.
func (b *Backup) HandleFetch(message link.Message) error {
	var fetch wire.Fetch
	if err := fetch.Decode(message.Body); err != nil {
		return err
	}
	if previous := b.fetches[message.Peer.ID]; previous != nil && previous.transfer.IsActive() {
		if previous.request == fetch.Request && previous.offset >= fetch.Offset {
			return nil
		}
		previous.transfer.Cancel()
	}
	r := b.replicas.get(message.Peer.ID)
	fetch.Data = nil
	if r.fence == fetch.Request && r.header.Epoch == fetch.Epoch && r.log.start <= fetch.Offset && fetch.Offset < r.log.end {
		fetch.Data = r.log.read(nil, fetch.Offset, min(fetch.Offset+uint64(b.link.GetCatchUpSize()), r.log.end))
	}
	transfer := b.link.SendCatchUp(message.Peer, fetch.Append(nil, wire.TypeFetchReply))
	b.fetches[message.Peer.ID] = &fetchReply{fetch.Request, fetch.Offset, transfer}
	return nil
}

// HandleAppend extends or replaces a replica, and acknowledges once that is durable.
func (b *Backup) HandleAppend(message link.Message) error {
	var request wire.Append
	if err := request.Decode(message.Body); err != nil || b.replicas.disk.IsFull() {
		return err
	}
	owner, epoch := message.Peer, request.Header.Epoch
	if epoch.Incarnation == 0 {
		return wire.ErrMalformed
	}
	r := b.replicas.get(owner.ID)
	if !b.raiseFence(r, epoch.Fence, request.Header.Generation) {
		b.sendState(owner, r, epoch.Fence)
		return nil
	}
	staged := b.staged[owner.ID]
	if epoch.Compare(r.header.Epoch) < 0 || staged != nil && epoch.Compare(staged.header.Epoch) < 0 {
		return nil
	}
	ack := wire.AppendAck{Epoch: epoch, Stamp: request.Stamp}
	switch {
	case request.IsRelease:
		// A staged log may rely on the prefix that this drops.
		delete(b.staged, r.owner)
		b.replicas.write(r, wire.DiskEntry{Type: wire.EntryInstall})
	case epoch == r.header.Epoch && request.Start <= r.log.end && staged == nil:
		b.extend(r, &request, &ack)
	default:
		b.stage(r, &request, &ack)
	}
	b.replicas.disk.AfterDurable(func() {
		b.scratch = ack.Append(b.scratch[:0])
		b.link.Send(owner, wire.ClassCommit, b.scratch)
	})
	return nil
}

// selectNewData returns the part of a request that follows the bytes before end.
func selectNewData(request *wire.Append, end uint64) (data []byte, hasGap bool) {
	if request.Offset > end {
		return nil, true
	}
	return request.Data[min(end-request.Offset, uint64(len(request.Data))):], false
}

func (b *Backup) extend(r *replica, request *wire.Append, ack *wire.AppendAck) {
	data, hasGap := selectNewData(request, r.log.end)
	if len(data) > 0 {
		b.replicas.write(r, wire.DiskEntry{Type: wire.EntryAppend, Offset: r.log.end, Data: data})
	}
	if request.Start > r.log.start && request.SnapshotEnd <= r.log.end {
		b.replicas.write(r, wire.DiskEntry{Type: wire.EntryTrim, Retention: request.Retention})
	}
	ack.IsInstalled, ack.HasGap, ack.Next = true, hasGap, r.log.end
}

func (b *Backup) stage(r *replica, request *wire.Append, ack *wire.AppendAck) {
	staged := b.staged[r.owner]
	if staged == nil || staged.header.Epoch != request.Header.Epoch || staged.getEnd() < request.Start {
		if !request.HasHeader {
			ack.NeedsHeader = true
			return
		}
		if staged == nil || !staged.continueIn(request) {
			staged = &stagedLog{header: request.Header, splice: r.planSplice(&request.Header, request.Retention)}
			b.staged[r.owner] = staged
		}
	}
	data, hasGap := selectNewData(request, staged.getEnd())
	staged.data = append(staged.data, data...)
	ack.HasGap, ack.Next = hasGap, staged.getEnd()
	if ack.Next >= max(staged.header.BaseLength, staged.SnapshotEnd) {
		b.replicas.write(r, wire.DiskEntry{Type: wire.EntryInstall, Header: staged.header, Retention: staged.Retention, Offset: staged.offset, Data: staged.data})
		delete(b.staged, r.owner)
		ack.IsInstalled = true
	}
}
