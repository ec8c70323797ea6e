package replication

import (
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/core/quorum"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// Without branches, the header of a discarded history can be that of a true descendant. Within one history, however, the
// greatest log holds every record that another replica knows to be committed. The election of the first branch checks that.

// comparedBytes exceeds the longest value, so that a digest covers a timestamp.
const comparedBytes = 96 << 10

// getComparableRange returns the committed bytes of a log that neither a branch nor an owner has confirmed, or the zero value.
func (l *Log) getComparableRange() wire.LogRange {
	if l.hasHadOwner || len(l.header.Branches) > 0 || l.commitEnd <= l.log.start {
		return wire.LogRange{}
	}
	return wire.LogRange{Start: l.log.start, End: l.commitEnd}
}

// makeComparison has the Digest 0 if the replica retains no committed byte of other.
func (l *Log) makeComparison(other wire.LogRange) wire.Comparison {
	if other.End == 0 {
		return wire.Comparison{}
	}
	own := l.getComparableRange()
	start, end := max(own.Start, other.Start), min(own.End, other.End)
	if start >= end {
		return wire.Comparison{CommitEnd: own.End}
	}
	return wire.Comparison{CommitEnd: own.End, Digest: xxh3.Hash(l.log.read(nil, end-min(end-start, comparedBytes), end))}
}

// compareRecords compares the committed bytes of the replica with those of v. Both results are false if they have none in common.
func (l *Log) compareRecords(v *quorum.Vote) (areEqual, areDifferent bool) {
	digest := l.makeComparison(wire.LogRange{Start: v.Log.Start, End: v.Comparison.CommitEnd}).Digest
	isComparable := digest != 0 && v.Comparison.Digest != 0
	return isComparable && digest == v.Comparison.Digest, isComparable && digest != v.Comparison.Digest
}

// getInheritedLength returns an upper bound of the bytes that log holds of the epochs up to epoch.
func getInheritedLength(log *wire.LogState, epoch stored.Epoch) uint64 {
	length := log.End
	for _, ancestor := range log.Header.Ancestors {
		if ancestor.Epoch.Compare(epoch) >= 0 {
			length = ancestor.Length
		}
	}
	return length
}

// contradictsRecords reports that greatest lacks committed records of v. If a second voter has the records of greatest, v is merely
// one wrong disk, and either of those two wins the election.
func (e *election) contradictsRecords(v, greatest *quorum.Vote) bool {
	l, header := e.log, &greatest.Log.Header
	if v.Node == greatest.Node || !header.GetMember(v.Node).IsVoter || greatest.HasHadOwner || len(header.Branches) > 0 {
		return false
	}
	peer, commitEnd := greatest, l.getComparableRange().End
	if v.Process != l.host.self {
		peer, commitEnd = v, v.Comparison.CommitEnd
		if greatest.Process != l.host.self || slices.ContainsFunc(e.Votes[1:], func(witness quorum.Vote) bool { return e.confirmsRecords(&witness, greatest) }) {
			return false
		}
	}
	_, areDifferent := l.compareRecords(peer)
	return areDifferent || commitEnd > getInheritedLength(&greatest.Log, v.Log.Header.Epoch)
}

// confirmsRecords reports that witness is a voter whose committed records are those of own, the candidate's vote.
func (e *election) confirmsRecords(witness, own *quorum.Vote) bool {
	areEqual, _ := e.log.compareRecords(witness)
	return areEqual && own.Log.Header.GetMember(witness.Node).IsVoter && witness.Comparison.CommitEnd <= getInheritedLength(&own.Log, witness.Log.Header.Epoch)
}
