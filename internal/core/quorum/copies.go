package quorum

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// IsCopy reports that v has a log, whose own header lists the node with another disk. A node draws a new disk ID when it starts on a
// copy of its directory.
func (v *Vote) IsCopy() bool { return ListsOtherDisk(&v.Log.Header, v.Node, v.DiskID) }

// ListsOtherDisk reports that header has verified node on another disk than diskID.
func ListsOtherDisk(header *stored.Header, node topology.NodeID, diskID uint64) bool {
	member := header.GetMember(node)
	return member.Nonce != 0 && member.DiskID != diskID
}

// HasOriginal reports that a node answers from the disk that header or its own header lists for it. isOnOldCopy, unless nil,
// selects the nodes that keep their disk ID on a copy. Those count only once a header lists their process.
func (b *Ballot) HasOriginal(header *stored.Header, isOnOldCopy func(topology.NodeID) bool) bool {
	return slices.ContainsFunc(b.Votes, func(v Vote) bool {
		needsProcess := isOnOldCopy != nil && isOnOldCopy(v.Node)
		isListed := func(member stored.Member) bool {
			return member.Nonce != 0 && member.DiskID == v.DiskID && (!needsProcess || member.Nonce == v.Nonce)
		}
		return isListed(header.GetMember(v.Node)) || isListed(v.Log.Header.GetMember(v.Node))
	})
}
