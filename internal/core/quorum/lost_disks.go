package quorum

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ListLostDisks returns the members of header that have lost their disks, if the others may lack a committed record, and
// otherwise nothing. A disk is lost if its node answers from another one, or is waived.
//
// Any pair of one set can elect an owner and commit without the third, which cannot tell afterwards that they have.
// That includes an owner which still runs: a partition followed by two wipes leaves it the same evidence as the wipes alone.
// A member without a nonce has never been verified, and so has acknowledged nothing.
func (b *Ballot) ListLostDisks(header *stored.Header) []topology.NodeID {
	wiped, waived := b.ListWiped(header), b.GetWaived(header)
	lostMembers := slices.DeleteFunc(b.listRequired(header), func(member stored.Member) bool {
		return member.Nonce == 0 || member.Node != waived && !slices.Contains(wiped, member.Node)
	})
	if !stored.HasPair(lostMembers, isVoter) && !stored.HasPair(lostMembers, wasVoter) {
		return nil
	}
	var lost []topology.NodeID
	for _, member := range lostMembers {
		lost = append(lost, member.Node)
	}
	return lost
}

// HasTrustedLog reports that the operator has declared current the log of a process which has not had an owner since.
func (b *Ballot) HasTrustedLog() bool {
	return slices.ContainsFunc(b.Votes, func(v Vote) bool { return v.IsDiskTrusted && !v.HasHadOwner && v.Log.Header.Epoch.Number != 0 })
}
