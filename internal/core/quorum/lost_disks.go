package quorum

import (
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// ListLostDisks returns the members of header that have lost their disks, if the others may lack a committed record, and
// otherwise nothing. A disk is lost if its node answers from another one, or is waived.
//
// Any two members of one set can elect an owner and commit without the third, which cannot tell afterwards that they have.
// That includes an owner which still runs: a partition followed by two wipes leaves it the same evidence as the wipes alone.
// A member without a nonce has never been verified, and so has acknowledged nothing.
func (b *Ballot) ListLostDisks(header *stored.Header) []topology.NodeID {
	wiped, waived := b.ListWiped(header), b.GetWaived(header)
	var lost []topology.NodeID
	voterCount, previousCount := 0, 0
	for _, member := range b.listRequired(header) {
		if member.Nonce == 0 || member.Node != waived && !slices.Contains(wiped, member.Node) {
			continue
		}
		lost = append(lost, member.Node)
		if member.IsVoter {
			voterCount++
		}
		if member.WasVoter {
			previousCount++
		}
	}
	if voterCount < 2 && previousCount < 2 {
		return nil
	}
	return lost
}

// HasTrustedLog reports that the operator has declared current the log of a process which has not had an owner since.
func (b *Ballot) HasTrustedLog() bool {
	return slices.ContainsFunc(b.Votes, func(v Vote) bool { return v.IsDiskTrusted && !v.HasHadOwner && v.Log.Header.Epoch.Number != 0 })
}
