package quorum

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// IsCopy reports that v has a log, whose own header lists the node with another disk. A node draws a new disk ID when it starts on a
// copy of its directory.
func (v *Vote) IsCopy() bool {
	member := v.Log.Header.GetMember(v.Node)
	return member.Nonce != 0 && member.DiskID != v.DiskID
}

// HasOriginal reports that a node answers from the disk that header or its own header lists for it.
func (b *Ballot) HasOriginal(header *stored.Header) bool {
	return slices.ContainsFunc(b.Votes, func(v Vote) bool {
		isListed := func(member stored.Member) bool { return member.Nonce != 0 && member.DiskID == v.DiskID }
		return isListed(header.GetMember(v.Node)) || isListed(v.Log.Header.GetMember(v.Node))
	})
}
