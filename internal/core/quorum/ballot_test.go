package quorum

import (
	"slices"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// In these tests a node is a letter. A header is written as its members: "A" is a voter, "a" a previous voter
// that the change removes, "+D" a voter that it adds, and "B!" a holder. Each is listed with nonce 1 and disk ID 1.
func parseHeader(number uint64, members string) stored.Header {
	header := stored.Header{Epoch: stored.Epoch{Number: number}}
	for field := range strings.FieldsSeq(members) {
		name := strings.Trim(field, "+!")
		header.Members = append(header.Members, stored.Member{
			Process: stored.Process{Node: topology.NodeID(strings.ToUpper(name)[0]), Nonce: 1}, DiskID: 1, IsVoter: name == strings.ToUpper(name),
			WasVoter: strings.Contains(members, "!") && field[0] != '+', IsHolder: strings.HasSuffix(field, "!"),
		})
	}
	return header
}

func formatMembers(members []stored.Member) string {
	var fields []string
	for _, member := range members {
		field := string(rune(member.Node))
		switch {
		case !member.IsVoter:
			field = strings.ToLower(field)
		case !member.WasVoter && (&stored.Header{Members: members}).IsChanging():
			field = "+" + field
		}
		if member.IsHolder {
			field += "!"
		}
		fields = append(fields, field)
	}
	return strings.Join(fields, " ")
}

var placement = []topology.NodeID{'A', 'B', 'C'}

// makeBallot gives each voter the log of header. A prime marks a process that has restarted since.
func makeBallot(header stored.Header, voters string, lost topology.NodeID) *Ballot {
	b := new(Ballot)
	for field := range strings.FieldsSeq(voters) {
		answer := &wire.Answer{Log: wire.LogState{Header: header}, DiskID: 1, Lost: lost, Placement: placement, CanOwn: true}
		b.SetVote(Vote{Process: stored.Process{Node: topology.NodeID(field[0]), Nonce: uint64(len(field))}, Answer: answer})
	}
	return b
}

func TestQuorumAndNextVoters(t *testing.T) {
	for _, test := range []struct {
		name, header, voters string
		lost                 topology.NodeID
		change               VoterChange
		// expected is empty if no epoch may start.
		expected string
	}{
		{name: "verified majority", header: "A B C", voters: "B C", expected: "A B C"},
		{name: "majority with a restarted voter", header: "A B C", voters: "B C'"},
		{name: "all voters after a power cut", header: "A B C", voters: "A' B' C'", expected: "A B C"},
		{name: "one of two voters", header: "A B", voters: "B C"},
		{name: "exclusion awaits the other common voter", header: "A B C", voters: "A B", change: VoterChange{Removed: 'C'}, expected: "A! B c"},
		{name: "inclusion awaits the other common voter", header: "A B", voters: "A B C'", change: VoterChange{Added: 'C'}, expected: "A! B +C"},
		{name: "no inclusion of a node that did not answer", header: "A B", voters: "A B", change: VoterChange{Added: 'C'}, expected: "A B"},
		{name: "no exclusion from two voters", header: "A B", voters: "A B", change: VoterChange{Removed: 'B'}, expected: "A B"},
		{name: "incomplete exclusion needs the previous set", header: "A! B c", voters: "A' B'"},
		{name: "incomplete inclusion needs the previous set", header: "A! B +C", voters: "A C"},
		{name: "incomplete change is inherited", header: "A! B c", voters: "A B", change: VoterChange{Added: 'C'}, expected: "A! B c"},
		{name: "holders start again with each epoch", header: "A! B c", voters: "B A", expected: "A B! c"},
		{name: "replacement", header: "A B C", voters: "A C D'", change: VoterChange{Added: 'D', Removed: 'B'}, expected: "A! b C +D"},
		{name: "no replacement unless every next voter has answered", header: "A B C", voters: "A B D'", change: VoterChange{Added: 'D', Removed: 'B'}, expected: "A B C"},
		{name: "incomplete replacement without its owner", header: "A! b C +D", voters: "D B C", expected: "A b C +D!"},
		{name: "incomplete replacement needs the previous set", header: "A! b C +D", voters: "C D"},
		{name: "incomplete replacement needs the next set", header: "A! b C +D", voters: "C B"},
		{name: "declared voter is no holder of a replacement", header: "A! b C +D", voters: "C' B' D'", lost: 'A', expected: "A b C! +D"},
		{name: "declaration lets the third replica add itself", header: "A B", voters: "C' B'", lost: 'A', expected: "A! B +C!"},
		{name: "candidate that is no voter", header: "A B", voters: "C A B"},
		{name: "declaration completes a cold start", header: "A B C", voters: "A' B'", lost: 'C', expected: "A B C"},
		{name: "declaration adds the third replica", header: "A B", voters: "A' C'", lost: 'B', expected: "A B C"},
		{name: "declaration without a third replica", header: "A B", voters: "A", lost: 'B'},
		{name: "declaration undoes an incomplete exclusion", header: "A! B c", voters: "A' C'", lost: 'B', expected: "A B C"},
		{name: "declaration excludes no other voter", header: "A B C", voters: "A B", lost: 'C', change: VoterChange{Removed: 'B'}, expected: "A B C"},
	} {
		header := parseHeader(5, test.header)
		b, actual := makeBallot(header, test.voters, test.lost), ""
		if len(b.ListMissing(&header)) == 0 {
			actual = formatMembers(b.PlanMembers(&header, test.change, placement))
		}
		if actual != test.expected {
			t.Errorf("%s: members are %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestDeclarationNeedsEveryAnsweringProcess(t *testing.T) {
	header := parseHeader(5, "A B C")
	b := makeBallot(header, "A' B'", 'C')
	b.FindVote('B').Lost = 0
	if missing := b.ListMissing(&header); !slices.Equal(missing, []topology.NodeID{'C'}) {
		t.Errorf("missing nodes are %c, expected C", missing)
	}
}

func TestEpochListsTheNoncesThatAnswered(t *testing.T) {
	header := parseHeader(5, "A B C")
	next := stored.Header{Members: makeBallot(header, "A B' C", 0).PlanMembers(&header, VoterChange{}, placement)}
	if a, b := next.GetMember('A').Nonce, next.GetMember('B').Nonce; a != 1 || b != 2 {
		t.Errorf("nonces of A and B are %d and %d, expected 1 and 2", a, b)
	}
}

func TestGreatestLogIsByEpochThenLength(t *testing.T) {
	b := makeBallot(parseHeader(5, "A! B c"), "A B C", 0)
	b.Votes[0].Log.End, b.Votes[1].Log.End, b.Votes[2].Log.End = 20, 10, 900
	b.Votes[1].Log.Header, b.Votes[2].Log.Header = parseHeader(5, "A B"), parseHeader(4, "A B C")
	if greatest, header := b.FindGreatest(); greatest.Node != 'A' || formatMembers(header.Members) != "A B" {
		t.Errorf("adopts the log of %c with members %q, expected that of A with the proof of B", greatest.Node, formatMembers(header.Members))
	}
}

func TestFormerReplicaCannotReviveAnOldLog(t *testing.T) {
	header := parseHeader(5, "A X")
	b := makeBallot(header, "A' X'", 0)
	former := b.FindVote('X')
	for _, test := range []struct {
		name                        string
		listedDiskID, diskID        uint64
		isEmpty, needsMinEpochCheck bool
	}{
		{"restart", 1, 1, false, false},
		{"wipe", 1, 2, true, true},
		{"wipe and refill by a deposed owner", 1, 2, false, true},
		{"restart on a directory of format 2", 0, 0, false, false},
		{"wipe before the upgrade", 0, 0, true, true},
		{"wipe and refill after the upgrade", 0, 2, false, true},
	} {
		header.Members[1].DiskID, former.DiskID, former.Log.Header = test.listedDiskID, test.diskID, header
		if test.isEmpty {
			former.Log = wire.LogState{}
		}
		if wiped := b.ListWiped(&header); (len(wiped) > 0) != test.needsMinEpochCheck {
			t.Errorf("%s: the wiped voters are %c, expected a minimum epoch check: %t", test.name, wiped, test.needsMinEpochCheck)
		}
	}
	if former.MinEpoch = 6000; !b.IsBelowMinEpoch(&header) || b.GetNextNumber() != 6001 {
		t.Errorf("with minimum epoch 6000 the log is below it: %t, and the next number is %d; expected true and 6001", b.IsBelowMinEpoch(&header), b.GetNextNumber())
	}
}

// Format 2 marked the voters that a change awaits. Here A and B are the voters, B is awaited, and C is being excluded.
func TestIncompleteChangeOfFormat2StaysIncomplete(t *testing.T) {
	encoding := []byte{5, 0, 5, 0, 0, 3}
	for index, flags := range []byte{0b011, 0b111, 0b010} {
		encoding = append(codec.AppendFixed(codec.AppendFixed(encoding, placement[index]), uint64(1)), flags)
	}
	decoder := codec.Decoder{Input: append(encoding, 0)}
	header := stored.ReadHeader(&decoder)
	missing := makeBallot(header, "A' B'", 0).ListMissing(&header)
	next := formatMembers(makeBallot(header, "A' B' C'", 0).PlanMembers(&header, VoterChange{}, placement))
	if decoder.Err != nil || !slices.Equal(missing, []topology.NodeID{'C'}) || next != "A! B c" {
		t.Errorf("error %v, missing nodes %c and next members %q, expected no error, C and %q", decoder.Err, missing, next, "A! B c")
	}
}
