package quorum

import (
	"slices"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// parseGroupedHeader is parseHeader for the sites AD, BE and C.
func parseGroupedHeader(members string) stored.Header {
	header := parseHeader(1, members)
	for group, site := range []string{"AD", "BE"} {
		for index, member := range header.Members {
			if strings.ContainsRune(site, rune(member.Node)) && header.GetMember(topology.NodeID(site[0])).Node != 0 &&
				header.GetMember(topology.NodeID(site[1])).Node != 0 {
				header.Members[index].Group = uint8(group + 1)
			}
		}
	}
	if header.CountVoters() == stored.GroupedVoterCount {
		markTemporary(header.Members, func(node topology.NodeID) bool { return node >= 'D' })
	}
	return header
}

func TestQuorumsOfGroups(t *testing.T) {
	for _, test := range []struct {
		name, header, voters string
		lost                 topology.NodeID
		change               VoterChange
		// expected is empty if no epoch may start.
		expected string
	}{
		{name: "a second voter joins a site", header: "A B", voters: "A B D'", change: VoterChange{Added: 'D', GroupedWith: 'A'}, expected: "A! B +D"},
		{name: "a pair of three elects", header: "A B D", voters: "D B", expected: "A B D"},
		{name: "a group of three does not", header: "A B D", voters: "A D"},
		{name: "three of four elect", header: "A B D E", voters: "D B E", expected: "A B D E"},
		{name: "the permanent pair of four elects", header: "A B D E", voters: "A B", expected: "A B D E"},
		{name: "the temporary pair does not", header: "A B D E", voters: "D E"},
		{name: "nor does a mixed pair", header: "A B D E", voters: "A E"},
		{name: "a restarted permanent voter needs all four", header: "A B D E", voters: "A B' D"},
		{name: "a restarted temporary voter does not", header: "A B D E", voters: "A B D'", expected: "A B D E"},
		{name: "no exclusion of the other site", header: "A B D", voters: "A B D", change: VoterChange{Removed: 'B'}, expected: "A B D"},
		{name: "no fourth voter outside a group", header: "A B D", voters: "A B D C'", change: VoterChange{Added: 'C'}, expected: "A B D"},
		{name: "nor a group beside two sites", header: "A B C", voters: "A B C D'", change: VoterChange{Added: 'D', GroupedWith: 'A'}, expected: "A B C"},
		{
			name: "the third site returns", header: "A B D E", voters: "A B C' D", change: VoterChange{Added: 'C', Removed: 'D', AlsoRemoved: 'E'},
			expected: "A! B d e +C",
		},
		{name: "a declaration waives the group", header: "A B D E", voters: "B' E' C'", lost: 'A', expected: "a B! d E +C"},
		{name: "and needs the whole other group", header: "A B D E", voters: "B C'", lost: 'A'},
		{name: "and a third site", header: "A B D E", voters: "B E", lost: 'A'},
	} {
		header := parseGroupedHeader(test.header)
		ballot, actual := makeBallot(header, test.voters, test.lost), ""
		if len(ballot.ListMissing(&header)) == 0 {
			actual = formatMembers(ballot.PlanMembers(&header, test.change, placement))
		}
		if actual != test.expected {
			t.Errorf("%s: members are %q, expected %q", test.name, actual, test.expected)
		}
	}
}

func TestChangeOfGroupsNeedsHoldersInTwoSites(t *testing.T) {
	header := parseGroupedHeader("A! B D +E")
	header.AddHolder('D')
	header.AddHolder('E')
	if !header.IsChanging() {
		t.Fatal("the change is complete, although no previous voter of the second site is a holder")
	}
	header.AddHolder('B')
	if header.IsChanging() {
		t.Error("the change is incomplete, although all members are holders")
	}
}

func TestTemporaryVotersOfFourCompleteNoChange(t *testing.T) {
	previous := parseGroupedHeader("A B D E")
	header := stored.Header{Members: makeBallot(previous, "D E A", 0).PlanMembers(&previous, VoterChange{Removed: 'B'}, placement)}
	header.AddHolder('E')
	if !header.IsChanging() {
		t.Fatal("the change is complete, although A and B could still elect")
	}
	header.AddHolder('A')
	if header.IsChanging() || slices.ContainsFunc(header.Members, func(member stored.Member) bool { return member.IsTemporary }) {
		t.Errorf("members are %+v, expected three voters without marks", header.Members)
	}
}

func TestFourthVoterMarksTheTemporaryReplicas(t *testing.T) {
	previous := parseGroupedHeader("D B E")
	change := VoterChange{Added: 'A', GroupedWith: 'D', Permanent: [...]topology.NodeID{'C', 'A', 'B'}}
	members := makeBallot(previous, "D B E A'", 0).PlanMembers(&previous, change, placement)
	if len(members) != stored.GroupedVoterCount ||
		slices.ContainsFunc(members, func(member stored.Member) bool { return member.IsTemporary != (member.Node >= 'D') }) {
		t.Errorf("members are %+v, expected four with marks on D and E", members)
	}
}

func TestWaivedGroupNeedsEveryOtherHolder(t *testing.T) {
	previous := parseGroupedHeader("A B D E")
	header := stored.Header{Members: makeBallot(previous, "B' E' C'", 'A').PlanMembers(&previous, VoterChange{}, placement)}
	header.AddHolder('C')
	if !header.IsChanging() {
		t.Fatal("the change is complete, although E could still elect with the waived voters")
	}
	header.AddHolder('E')
	if actual := formatMembers(header.Members); actual != "B E C" {
		t.Errorf("members are %q, expected B E C", actual)
	}
}
