// Package stored defines stored format 5: the entries of a disk block, and the records of a tile's log.
// It is a superset of formats 2 to 4, because old records stay inside the replicated logs.
package stored

import (
	"cmp"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// EpochBits is the width of an epoch number in an overlap's version, and MaxEpochNumber is the highest
// that fits. It allows a new epoch every second for 34 years.
const (
	EpochBits      = 30
	MaxEpochNumber = 1<<EpochBits - 1
)

// Process is one start of a node.
//
//	| Node: 8 | Nonce: 8 |
type Process struct {
	Node topology.NodeID
	// Nonce is random for each start.
	Nonce uint64
}

// Fence is a replica's promise to follow no epoch below Number, and no other candidate for Number.
//
//	| Number: v | Candidate |
type Fence struct {
	Number    uint64
	Candidate Process
}

// Epoch names one append-only history of a log. The zero value means that there is no log.
//
//	| Number: v | AbortCount: v |
type Epoch struct{ Number, AbortCount uint64 }

// Compare orders epochs by (Number, AbortCount).
func (e Epoch) Compare(other Epoch) int {
	return cmp.Or(cmp.Compare(e.Number, other.Number), cmp.Compare(e.AbortCount, other.AbortCount))
}

// Ancestor states that a log's first Length bytes are those of an earlier epoch.
//
//	| Epoch | Length: v |
type Ancestor struct {
	Epoch  Epoch
	Length uint64
}

// Branch is an epoch whose voters had all restarted. They may have been restored from copies, so that another history
// continues the same log from there.
//
//	| Number: v | Nonce: 8 | BaseLength: v |
type Branch struct {
	// Nonce is that of the process which won the epoch. A root branch describes the parent of a log's first branch instead:
	// its Nonce is the sum of the voters' nonces, and its BaseLength is math.MaxUint64.
	Number, Nonce, BaseLength uint64
}

// Member is a voter of an epoch, or a voter of the set that an incomplete change replaces. It is verified
// while its node runs with Nonce.
//
//	| Process | flags: 1 | DiskID: 8, if flagged |
//
// The flags are IsVoter, WasVoter, IsTemporary, IsHolder, the presence of DiskID, two bits for Group, and IsWaived. Format 2 sets the
// third for another purpose, so it counts only with a Group.
type Member struct {
	Process
	// DiskID identifies the data directory on which Process ran. It is 0 for a directory that format 2 created.
	DiskID  uint64
	IsVoter bool
	// While a change is incomplete, WasVoter marks the previous voters, and IsHolder the members that this copy of
	// the header proves to have stored the epoch while they were verified.
	WasVoter, IsHolder bool
	// Group is 1 or 2 for both members of a site that has two voters, and otherwise 0. They are never a pair; see HasPair.
	// IsWaived marks, during a change of voters with groups, those that the election has taken to be lost. IsTemporary marks one
	// member of each group while a set has GroupedVoterCount voters; see HasCommitPair. All three need version.TemporaryReplicas.
	Group                 uint8
	IsWaived, IsTemporary bool
}

// IsGroupedWith reports that the two members fail together.
func (m Member) IsGroupedWith(other Member) bool { return m.Group != 0 && m.Group == other.Group }

// HasPair reports that isCounted holds for two of members that are not of one group.
func HasPair(members []Member, isCounted func(Member) bool) bool {
	first := slices.IndexFunc(members, isCounted)
	return first >= 0 && slices.ContainsFunc(members[first+1:], func(other Member) bool {
		return isCounted(other) && !other.IsGroupedWith(members[first])
	})
}

// GroupedVoterCount is the size of a set of voters with two groups.
const GroupedVoterCount = 4

// HasCommitPair is HasPair for the members that isInSet selects. In a set of GroupedVoterCount, the two temporary ones are none.
func HasCommitPair(members []Member, isInSet, isCounted func(Member) bool) bool {
	setSize, hasPermanent := 0, false
	for _, member := range members {
		if isInSet(member) {
			setSize++
			hasPermanent = hasPermanent || isCounted(member) && !member.IsTemporary
		}
	}
	hasPair := HasPair(members, func(member Member) bool { return isInSet(member) && isCounted(member) })
	return hasPair && (setSize < GroupedVoterCount || hasPermanent)
}

// Header describes the epoch of a log.
//
//	| Epoch | OwnerEpoch: v | Revision: v | BaseLength: v | count: v | Members | counts: v | Ancestors | Branches |
//
// The low ancestorCountBits of counts hold the number of ancestors, and the others that of branches, which is 0 before format 5.
type Header struct {
	Epoch Epoch
	// OwnerEpoch is the number of the epoch with which the owner took the tile. A change of voters keeps it.
	// It is the epoch of the client API.
	OwnerEpoch uint64
	// Revision is the highest topology.Route.Revision with which any owner has started an epoch.
	Revision uint64
	// BaseLength is the length with which the epoch began.
	BaseLength uint64
	Members    []Member
	// Ancestors lists recent epochs, so that a replica of one of them can keep its prefix.
	Ancestors []Ancestor
	// Branches lists the latest ones among this epoch and those from which it descends, oldest first.
	Branches []Branch
}

const ancestorCountBits = 8

// GetMember returns the entry of node, or the zero Member.
func (h *Header) GetMember(node topology.NodeID) Member {
	for _, member := range h.Members {
		if member.Node == node {
			return member
		}
	}
	return Member{}
}

// CountVoters returns 2 or 3, or 4 with groups, or 0 if there is no log.
func (h *Header) CountVoters() (count int) {
	for _, member := range h.Members {
		if member.IsVoter {
			count++
		}
	}
	return count
}

// IsChanging reports that the header describes an incomplete change of voters.
func (h *Header) IsChanging() bool {
	return slices.ContainsFunc(h.Members, func(member Member) bool { return member.WasVoter })
}

// HasGroups reports that two members are of one group.
func (h *Header) HasGroups() bool {
	return slices.ContainsFunc(h.Members, func(member Member) bool { return member.Group != 0 })
}

// HasTwoOfEachSet reports whether isCounted holds for a pair of voters and, during a change, for a pair of previous voters.
func (h *Header) HasTwoOfEachSet(isCounted func(Member) bool) bool {
	return HasCommitPair(h.Members, func(member Member) bool { return member.IsVoter }, isCounted) &&
		(!h.IsChanging() || HasCommitPair(h.Members, func(member Member) bool { return member.WasVoter }, isCounted))
}

// IsCompletedBy reports whether the members for which isHolder holds complete the change of voters. Without the waived
// members a set may have no pair. All others are then in every quorum, and all must be holders.
func (h *Header) IsCompletedBy(isHolder func(Member) bool) bool {
	return h.HasTwoOfEachSet(isHolder) || slices.ContainsFunc(h.Members, func(member Member) bool { return member.IsWaived }) &&
		!slices.ContainsFunc(h.Members, func(member Member) bool { return !member.IsWaived && !isHolder(member) })
}

// AddHolder records that node has stored the epoch, and completes the change if the holders suffice.
// It replaces Members, so copies of the header are unaffected.
func (h *Header) AddHolder(node topology.NodeID) {
	if !h.IsChanging() {
		return
	}
	h.Members = slices.Clone(h.Members)
	for index := range h.Members {
		h.Members[index].IsHolder = h.Members[index].IsHolder || h.Members[index].Node == node
	}
	if !h.IsCompletedBy(func(member Member) bool { return member.IsHolder }) {
		return
	}
	h.Members = slices.DeleteFunc(h.Members, func(member Member) bool { return !member.IsVoter })
	for index := range h.Members {
		member := &h.Members[index]
		member.WasVoter, member.IsHolder, member.IsWaived = false, false, false
		member.IsTemporary = member.IsTemporary && len(h.Members) == GroupedVoterCount
		if !slices.ContainsFunc(h.Members, func(other Member) bool { return other.Node != member.Node && other.IsGroupedWith(*member) }) {
			member.Group = 0
		}
	}
}

// MergeHolders adds the proof in other, if that is a copy of the same epoch's header.
func (h *Header) MergeHolders(other *Header) {
	if other.Epoch != h.Epoch {
		return
	}
	if !other.IsChanging() {
		h.Members = other.Members
	}
	for _, member := range other.Members {
		if member.IsHolder {
			h.AddHolder(member.Node)
		}
	}
}

// Retention is the part of a log that is still needed. Offsets count bytes since the log was created.
//
//	| Start: v | RewriteEnd: v |
type Retention struct {
	// The records in [Start, RewriteEnd) include a log rewrite of everything before Start.
	Start, RewriteEnd uint64
}

func (p Process) append(buffer []byte) []byte {
	return codec.AppendFixed(codec.AppendFixed(buffer, p.Node), p.Nonce)
}

func readProcess(d *codec.Decoder) Process {
	return Process{topology.NodeID(d.ReadFixed()), d.ReadFixed()}
}

// AppendFence appends the encoding of fence.
func AppendFence(buffer []byte, fence Fence) []byte {
	return fence.Candidate.append(codec.AppendVarints(buffer, fence.Number))
}

// ReadFence reads what AppendFence wrote.
func ReadFence(d *codec.Decoder) Fence { return Fence{d.ReadVarint(), readProcess(d)} }

// AppendEpoch appends the encoding of epoch.
func AppendEpoch(buffer []byte, epoch Epoch) []byte {
	return codec.AppendVarints(buffer, epoch.Number, epoch.AbortCount)
}

// ReadEpoch reads what AppendEpoch wrote.
func ReadEpoch(d *codec.Decoder) Epoch { return Epoch{d.ReadVarint(), d.ReadVarint()} }

// AppendRetention appends the encoding of retention.
func AppendRetention(buffer []byte, retention Retention) []byte {
	return codec.AppendVarints(buffer, retention.Start, retention.RewriteEnd)
}

// ReadRetention reads what AppendRetention wrote.
func ReadRetention(d *codec.Decoder) Retention {
	retention := Retention{d.ReadVarint(), d.ReadVarint()}
	if retention.Start > retention.RewriteEnd {
		d.Fail()
	}
	return retention
}

// AppendHeader appends the encoding of h.
func AppendHeader(buffer []byte, h *Header) []byte {
	buffer = codec.AppendVarints(AppendEpoch(buffer, h.Epoch), h.OwnerEpoch, h.Revision)
	buffer = codec.AppendVarints(buffer, h.BaseLength, uint64(len(h.Members)))
	for _, member := range h.Members {
		buffer = codec.AppendFlags(member.append(buffer), member.IsVoter, member.WasVoter, member.IsTemporary, member.IsHolder, member.DiskID != 0,
			member.Group&1 != 0, member.Group&2 != 0, member.IsWaived)
		if member.DiskID != 0 {
			buffer = codec.AppendFixed(buffer, member.DiskID)
		}
	}
	buffer = codec.AppendVarints(buffer, uint64(len(h.Branches)<<ancestorCountBits|len(h.Ancestors)))
	for _, ancestor := range h.Ancestors {
		buffer = codec.AppendVarints(AppendEpoch(buffer, ancestor.Epoch), ancestor.Length)
	}
	for _, branch := range h.Branches {
		buffer = codec.AppendVarints(codec.AppendFixed(codec.AppendVarints(buffer, branch.Number), branch.Nonce), branch.BaseLength)
	}
	return buffer
}

// ReadHeader reads what AppendHeader wrote.
func ReadHeader(d *codec.Decoder) Header {
	header := Header{Epoch: ReadEpoch(d), OwnerEpoch: d.ReadVarint(), Revision: d.ReadVarint(), BaseLength: d.ReadVarint()}
	for range d.ReadCount(17) {
		member := Member{Process: readProcess(d)}
		var hasDiskID, isInFirstGroup, isInSecondGroup bool
		d.ReadFlags(&member.IsVoter, &member.WasVoter, &member.IsTemporary, &member.IsHolder,
			&hasDiskID, &isInFirstGroup, &isInSecondGroup, &member.IsWaived)
		if hasDiskID {
			member.DiskID = d.ReadFixed()
		}
		if isInFirstGroup {
			member.Group = 1
		} else if isInSecondGroup {
			member.Group = 2
		}
		member.IsTemporary = member.IsTemporary && member.Group != 0
		header.Members = append(header.Members, member)
	}
	counts := d.ReadVarint()
	ancestorCount, branchCount := counts&(1<<ancestorCountBits-1), counts>>ancestorCountBits
	if ancestorCount+branchCount > uint64(len(d.Input)) {
		d.Fail()
		return header
	}
	for range ancestorCount {
		header.Ancestors = append(header.Ancestors, Ancestor{ReadEpoch(d), d.ReadVarint()})
	}
	for range branchCount {
		header.Branches = append(header.Branches, Branch{d.ReadVarint(), d.ReadFixed(), d.ReadVarint()})
	}
	return header
}
