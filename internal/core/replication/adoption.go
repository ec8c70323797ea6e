package replication

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/core/link"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func (r *recovery) beginFetch() {
	r.phase, r.missCount = phaseFetch, 0
	r.plan = r.owner.replica.planSplice(&r.adopted.Header, r.adopted.Retention)
	r.continueFetch()
}

func (r *recovery) getFetchOffset() uint64 { return r.plan.offset + uint64(len(r.data)) }

func (r *recovery) continueFetch() {
	if r.getFetchOffset() < r.adopted.End {
		r.sendRequests()
		return
	}
	r.retryTimer.Stop()
	if err := r.adopt(); err != nil {
		r.owner.application.Fail(err)
	}
}

// HandleFetchReply adds a part of the adopted log.
func (o *Owner) HandleFetchReply(message link.Message) error {
	var reply wire.Fetch
	r := o.recovery
	if err := reply.Decode(message.Body); err != nil || r == nil || r.phase != phaseFetch || r.source == nil ||
		message.Peer.ID != r.source.node.ID || reply.Request != r.request || reply.Offset != r.getFetchOffset() {
		return err
	}
	if len(reply.Data) == 0 {
		o.application.Supersede(r.request.Incarnation)
		return nil
	}
	r.data, r.missCount = append(r.data, reply.Data[:min(uint64(len(reply.Data)), r.adopted.End-reply.Offset)]...), 0
	r.continueFetch()
	return nil
}

// adopt starts the first epoch of the new incarnation from the greatest log.
func (r *recovery) adopt() error {
	o := r.owner
	var records []byte
	if r.plan.offset > r.plan.Start {
		records = o.replica.log.read(nil, r.plan.Start, r.plan.offset)
	}
	records = trimPartialRecord(append(records, r.data...))
	missing, err := o.application.PrepareLog(records)
	if err != nil {
		return fmt.Errorf("the topology would drop stored data: %w", err)
	}
	length := r.plan.Start + uint64(len(records))
	r.plan.offset = min(r.plan.offset, length)

	var backups []topology.NodeID
	for _, f := range o.followers {
		w := r.findWitness(f.peer.ID)
		f.mayClaimToBeSole = w == r.sole || w.reply != nil && isSoleBackup(&w.reply.Log.Header, f.peer.ID)
		if r.sole == nil || w == r.sole {
			backups = append(backups, f.peer.ID)
		}
	}
	for _, w := range r.witnesses[len(o.followers):] {
		o.former = append(o.former, o.newFollower(w.node))
	}
	header := o.deriveHeader(&r.adopted.Header, wire.Epoch{Fence: r.request}, backups, length)
	header.BaseLength += uint64(len(missing))
	o.recovery, o.commitEnd, o.durableEnd = nil, header.BaseLength, header.BaseLength
	o.installEpoch(header, r.plan, append(records[r.plan.offset-r.plan.Start:], missing...))
	o.options.Logger.Info("adopted log", "incarnation", r.request.Incarnation, "log_bytes", len(records), "fetched_bytes", len(r.data), "backup_count", len(backups))
	return nil
}

// trimPartialRecord drops a last record of which a backup holds only the beginning. It cannot have committed.
func trimPartialRecord(records []byte) []byte {
	rest := records
	for len(rest) > 0 {
		_, next, err := wire.SplitFrame(rest)
		if err != nil {
			break
		}
		rest = next
	}
	return records[:len(records)-len(rest)]
}
