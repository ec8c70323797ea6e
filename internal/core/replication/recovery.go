package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// trustDelay is how long Options.TrustLocalDisk still waits for the second backup.
	trustDelay = time.Second
	// maxFetchMissCount is the number of unanswered fetches after which recovery starts again,
	// which lets it use the other backup if that one is entitled to serve alone.
	maxFetchMissCount = 16
)

type recoveryPhase uint8

const (
	phaseQuery recoveryPhase = iota
	phasePersistFence
	phaseFence
	phaseFetch
)

// witness is a node that may hold committed records: a configured backup, or one that a header names.
type witness struct {
	node *topology.Peer
	// reply is its answer in the present phase, or nil.
	reply *wire.QueryReply
}

type recovery struct {
	owner *Owner
	phase recoveryPhase
	// request is sent to the witnesses and echoed by them. Its incarnation is 0 in phaseQuery.
	request   wire.Fence
	witnesses []*witness
	// isUnbootstrapped reports that the last query found no log anywhere.
	isUnbootstrapped bool
	startedAt        time.Duration
	missCount        int
	retryTimer       timer.Timer

	// sole is the backup that recovery uses alone, or nil.
	sole *witness
	// source holds the greatest log, or is nil if the owner does. data collects its bytes after plan.offset.
	source  *witness
	adopted wire.LogState
	plan    splice
	data    []byte
}

// Start begins recovery. It fails if the topology is older than the log.
func (o *Owner) Start() error {
	r := &recovery{owner: o, request: wire.Fence{Nonce: o.options.Nonce}, startedAt: o.clock.Now}
	o.recovery = r
	o.clock.Init(&r.retryTimer, r.retry)
	for _, node := range o.options.Topology.Self.Backups {
		o.followers = append(o.followers, o.newFollower(node))
		r.witnesses = append(r.witnesses, &witness{node: node})
	}
	o.primary = o.followers[0]
	// The disk may be old, so only the adopted header tells which backups hold the log.
	if err := o.checkGeneration(o.replica.header.Generation); err != nil {
		return err
	}
	r.addWitnesses(&o.replica.header)
	r.sendRequests()
	return nil
}

func (o *Owner) isConfigured(id topology.NodeID) bool {
	return slices.ContainsFunc(o.followers, func(f *follower) bool { return f.peer.ID == id })
}

func (o *Owner) checkGeneration(minGeneration uint64) error {
	if generation := o.options.Topology.Generation; minGeneration > generation {
		return fmt.Errorf("the topology's generation is %d, but the log or one of its backups has generation %d; start with that file or a later one", generation, minGeneration)
	}
	return nil
}

// isRecent reports that no generation lies between that of header and that of local.
func isRecent(header *wire.LogHeader, local *topology.Local) bool {
	return header.Generation+1 >= local.Generation
}

func (o *Owner) checkTopology(header *wire.LogHeader) error {
	if err := o.checkGeneration(header.Generation); err != nil {
		return err
	}
	// Replacing one backup also drops every named one if the other was excluded meanwhile. Recovery
	// then asks the replaced one as a witness.
	isSoleReplaced := len(header.Backups) == 1 && o.options.Topology.NodesByID[header.Backups[0]] != nil
	if len(header.Backups) > 0 && len(o.followers) > 1 && !isSoleReplaced && !slices.ContainsFunc(header.Backups, o.isConfigured) {
		return fmt.Errorf("the topology keeps none of the %d backups that hold the log of node %q; change one backup for each generation, and wait for restored redundancy in between",
			len(header.Backups), o.options.Topology.Self.Name)
	}
	return nil
}

// addWitnesses adds the backups of an earlier topology generation, which may hold records that no
// configured backup has.
func (r *recovery) addWitnesses(header *wire.LogHeader) (isAdded bool) {
	for _, id := range header.Backups {
		if node := r.owner.options.Topology.NodesByID[id]; node != nil && r.findWitness(id) == nil {
			r.witnesses, isAdded = append(r.witnesses, &witness{node: node}), true
		}
	}
	return isAdded
}

func (r *recovery) findWitness(id topology.NodeID) *witness {
	for _, w := range r.witnesses {
		if w.node.ID == id {
			return w
		}
	}
	return nil
}

func (r *recovery) send(w *witness, message []byte) {
	peer := r.owner.link.GetPeer(w.node.ID)
	r.owner.link.Send(peer, wire.ClassCommit, message)
	r.retryTimer.SetAfter(peer.RoundTrip.GetTimeout(r.missCount))
}

func (r *recovery) sendRequests() {
	if r.phase == phaseFetch {
		fetch := wire.Fetch{Request: r.request, Epoch: r.adopted.Header.Epoch, Offset: r.getFetchOffset()}
		r.send(r.source, fetch.Append(nil, wire.TypeFetch))
		return
	}
	query := wire.Query{Fence: r.request}
	// Any other generation may still be refused by PrepareLog, and the previous file must then start again.
	if isReplacingBackup := len(r.witnesses) > len(r.owner.followers); isReplacingBackup {
		query.Generation = r.owner.options.Topology.Generation
	}
	for _, w := range r.witnesses {
		if w.reply == nil {
			r.send(w, query.Append(nil))
		}
	}
}

func (r *recovery) retry() {
	if r.missCount++; r.phase == phaseFetch && r.missCount > maxFetchMissCount {
		r.owner.application.Supersede(r.request.Incarnation)
		return
	}
	r.sendRequests()
	r.advance()
}

func (r *recovery) clearReplies() {
	for _, w := range r.witnesses {
		w.reply = nil
	}
}

// HandleQueryReply advances recovery, or starts it again if a backup follows a later start.
func (o *Owner) HandleQueryReply(message link.Message) error {
	var reply wire.QueryReply
	if err := reply.Decode(message.Body); err != nil || reply.Request.Nonce != o.options.Nonce {
		return err
	}
	if reply.Request.Incarnation != 0 && reply.Fence != reply.Request {
		o.application.Supersede(max(reply.Fence.Incarnation, reply.Request.Incarnation))
		return nil
	}
	r := o.recovery
	if r == nil || reply.Request != r.request || r.phase != phaseQuery && r.phase != phaseFence {
		return nil
	}
	if w := r.findWitness(message.Peer.ID); w != nil && w.reply == nil {
		if err := o.checkGeneration(reply.MinGeneration); err != nil {
			o.application.Fail(err)
			return nil
		}
		w.reply = &reply
		if r.addWitnesses(&reply.Log.Header) {
			r.sendRequests()
		}
		r.advance()
	}
	return nil
}

// canServeAlone reports whether w holds every committed record that the owner's disk may lack.
func (r *recovery) canServeAlone(w *witness) bool {
	o := r.owner
	if w.reply == nil || !o.isConfigured(w.node.ID) {
		return false
	}
	own, reported := &o.replica.header, &w.reply.Log.Header
	if o.options.TrustLocalDisk && own.Epoch.Incarnation != 0 && o.clock.Now-r.startedAt >= trustDelay {
		return true
	}
	// A backup with an old disk may still claim to be sole; the owner's later epoch refutes that.
	// A backup that a generation in between has replaced may have missed its release.
	return isSoleBackup(reported, w.node.ID) && isRecent(reported, o.options.Topology) && (own.Epoch.Compare(reported.Epoch) <= 0 || isSoleBackup(own, w.node.ID))
}

// advance ends the query or fence phase if enough witnesses have answered.
func (r *recovery) advance() {
	if r.phase != phaseQuery && r.phase != phaseFence {
		return
	}
	o := r.owner
	r.sole = nil
	if slices.ContainsFunc(r.witnesses, func(w *witness) bool { return w.reply == nil }) {
		index := slices.IndexFunc(r.witnesses, r.canServeAlone)
		if index < 0 {
			return
		}
		r.sole = r.witnesses[index]
	}
	incarnation := max(o.replica.fence.Incarnation+1, o.options.MinIncarnation, o.link.SeenIncarnation+1)
	r.source, r.adopted = nil, o.replica.getState()
	for _, w := range r.witnesses {
		if w.reply == nil {
			continue
		}
		incarnation = max(incarnation, w.reply.Fence.Incarnation+1)
		if order := w.reply.Log.Header.Epoch.Compare(r.adopted.Header.Epoch); order > 0 || order == 0 && w.reply.Log.End > r.adopted.End {
			r.source, r.adopted = w, w.reply.Log
		}
	}
	switch err := o.checkTopology(&r.adopted.Header); {
	case err != nil:
		o.application.Fail(err)
	case r.adopted.Header.Epoch.Incarnation == 0 && !o.options.Bootstrap:
		r.waitForBootstrap()
	case r.phase == phaseQuery && incarnation > wire.MaxIncarnation:
		o.application.Fail(fmt.Errorf("node %q has used all of its %d incarnations; one more would lower the versions of its overlaps",
			o.options.Topology.Self.Name, wire.MaxIncarnation))
	case r.phase == phaseQuery:
		r.persistFence(incarnation)
	default:
		r.beginFetch()
	}
}

// waitForBootstrap keeps asking, since a backup may have started on the wrong directory.
func (r *recovery) waitForBootstrap() {
	wasUnbootstrapped := r.isUnbootstrapped
	r.isUnbootstrapped = true
	r.clearReplies()
	r.retryTimer.SetAfter(time.Second)
	if !wasUnbootstrapped {
		r.owner.options.Logger.Error(r.describeWait())
	}
}

func (r *recovery) persistFence(incarnation uint64) {
	o := r.owner
	r.phase, r.request.Incarnation, r.missCount, r.isUnbootstrapped = phasePersistFence, incarnation, 0, false
	r.retryTimer.Stop()
	r.clearReplies()
	o.replicas.write(o.replica, wire.DiskEntry{Type: wire.EntryFence, Fence: r.request})
	o.replicas.disk.AfterDurable(func() {
		r.phase = phaseFence
		r.sendRequests()
	})
}
