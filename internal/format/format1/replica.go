// Package format1 decodes stored format 1, in which each node had one log for all of its tiles, with replicas on two backups.
// Only 'sheaf snapshot convert' reads it.
package format1

import (
	"cmp"
	"errors"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ErrNeedsConversion keeps a node from starting on data of stored format 1.
var ErrNeedsConversion = errors.New("it holds data of stored format 1; stop every node, run " +
	"'sheaf snapshot convert --topology FILE --output FILE DIRECTORY...' on their directories, and restore that snapshot into a new cluster; " +
	"if the cluster has been upgraded and this directory is an old copy, start the node on an empty one")

// LearnedCellsOwner is the owner of the pseudo-replica that holds the cells which a node had learned from neighbours, and
// stored outside its log. No node has this ID.
const LearnedCellsOwner topology.NodeID = 0

// Epoch names one append-only history of a log.
//
//	| Incarnation: v | Nonce: 8 | Count: v |
type Epoch struct {
	// Incarnation counts the starts of the owner, and Nonce is the random ID of that process. Count counts its aborts.
	Incarnation, Nonce, Count uint64
}

// Ancestor states that a log's first Length bytes are those of an earlier epoch.
type Ancestor struct {
	Epoch
	Length uint64
}

// Replica is one copy of a node's log.
type Replica struct {
	Epoch Epoch
	// Ancestors lists recent epochs, the latest first.
	Ancestors []Ancestor
	// IsFrozen marks a replica from DecodeFrozen. Its ancestors have only a Nonce, and before stored format 5 it has no nonce at all.
	IsFrozen bool
	// Generation is that of the owner's topology file.
	Generation uint64
	// Start and End delimit Log, as offsets since the log was created.
	Start, End uint64
	Log        []byte
}

// IsEmpty reports a replica that was only fenced, or has been released.
func (r *Replica) IsEmpty() bool { return r.Epoch.Incarnation == 0 && r.End == 0 }

// Compare orders replicas by (epoch, length).
func (r *Replica) Compare(other *Replica) int {
	return cmp.Or(cmp.Compare(r.Epoch.Incarnation, other.Epoch.Incarnation), cmp.Compare(r.Epoch.Count, other.Epoch.Count), cmp.Compare(r.End, other.End))
}

// versionCountBits is the width of the count in an overlap's version of format 1. The incarnation of the coordinator's node takes the higher bits.
const versionCountBits = 42

// ComputeOwnerEpoch returns the lowest owner epoch of the later formats whose versions exceed all those of the replica.
func (r *Replica) ComputeOwnerEpoch() uint64 {
	return (r.Epoch.Incarnation + 1) << (versionCountBits - (64 - stored.EpochBits))
}

func skipNodeIDs(d *codec.Decoder) {
	for range d.ReadCount(8) {
		d.ReadFixed()
	}
}

// DecodeFrozen reads the Data of a stored.EntryFormat1, which stored formats 2 to 5 kept until their conversion was complete.
// An empty replica drops an earlier one. The result refers to data.
//
//	| Incarnation: v | Count: v | Generation: v | Start: v | End: v | count: v | backup: 8 ... | Log |
//	| count: v | Nonce: 8 ... |, only in format 5: that of the epoch, and then those of its ancestors
func DecodeFrozen(data []byte) (*Replica, error) {
	d, r := &codec.Decoder{Input: data}, &Replica{IsFrozen: true}
	r.Epoch.Incarnation, r.Epoch.Count, r.Generation, r.Start, r.End = d.ReadVarint(), d.ReadVarint(), d.ReadVarint(), d.ReadVarint(), d.ReadVarint()
	skipNodeIDs(d)
	if d.Err != nil || r.Start > r.End || r.End-r.Start > uint64(len(d.Input)) {
		return nil, codec.ErrMalformed
	}
	r.Log, d.Input = d.Input[:r.End-r.Start], d.Input[r.End-r.Start:]
	if !d.HasMore() {
		return r, nil
	}
	for index := range d.ReadCount(8) {
		if index == 0 {
			r.Epoch.Nonce = d.ReadFixed()
		} else {
			r.Ancestors = append(r.Ancestors, Ancestor{Epoch: Epoch{Nonce: d.ReadFixed()}})
		}
	}
	return r, d.Err
}
