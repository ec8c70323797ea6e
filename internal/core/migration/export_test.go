package migration

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ReplicaEdit changes a converted replica.
type ReplicaEdit func(*replica)

// MakeForeign gives a replica a later incarnation, other nonces and another last value.
func MakeForeign(r *replica) {
	r.incarnation += 5
	r.log[len(r.log)-1] ^= 2
	for index := range r.nonces {
		r.nonces[index] *= 3
	}
}

// AdvanceOffsets makes a replica begin after its former end, as a log rewrite does.
func AdvanceOffsets(r *replica) { r.start, r.end = 2*r.end, 2*r.end+uint64(len(r.log)) }

// ClearLog leaves only the header.
func ClearLog(r *replica) { r.start, r.end, r.log = 0, 0, nil }

// ConvertWithEdit is Convert, with edit applied to the replica of owner's log.
func ConvertWithEdit(blocks [][]byte, owner topology.NodeID, edit ReplicaEdit) ([][]byte, error) {
	converted, err := Convert(blocks)
	m := New(Options{Clock: new(timer.Clock)})
	for index := 0; err == nil && index < len(converted); index++ {
		err = codec.VisitFrames(converted[index], func(frame []byte) error {
			var entry stored.Entry
			if err := entry.Decode(frame); err != nil {
				return err
			}
			return m.Replay(&entry)
		})
	}
	edit(m.replicas[owner])
	return append(converted, m.replicas[owner].makeEntry(owner).AppendFrame(nil)), err
}
