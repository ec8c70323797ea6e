package quorum

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestTwoLostDisksOfOneSetMayHideACommit(t *testing.T) {
	for _, test := range []struct {
		name, header, voters, wiped string
		waived, neverVerified       topology.NodeID
		expected                    string
	}{
		{name: "one of three", header: "A B C", voters: "A' B' C'", wiped: "A"},
		{name: "one of two", header: "A B", voters: "A' B' C'", wiped: "BC"},
		{name: "two of three", header: "A B C", voters: "A' B' C'", wiped: "AB", expected: "AB"},
		{name: "two beside a process that still runs", header: "A B C", voters: "A B' C'", wiped: "BC", expected: "BC"},
		{name: "one and a declaration", header: "A B C", voters: "A' B'", wiped: "B", waived: 'C', expected: "BC"},
		{name: "one and an absent founder", header: "A B C", voters: "A' B' C'", wiped: "AC", neverVerified: 'C'},
		{name: "one of each set", header: "A! b C +D", voters: "A' B' C' D'", wiped: "BD"},
		{name: "two of the previous set", header: "A! b C +D", voters: "A' B' C' D'", wiped: "AB", expected: "AB"},
		{name: "two of the next set", header: "A! b C +D", voters: "A' B' C' D'", wiped: "CD", expected: "CD"},
	} {
		header := parseHeader(5, test.header)
		if test.neverVerified != 0 {
			header.Members[test.neverVerified-'A'].Nonce = 0
		}
		b := makeBallot(header, test.voters, test.waived)
		for _, node := range test.wiped {
			b.FindVote(topology.NodeID(node)).DiskID = 2
		}
		actual := ""
		for _, node := range b.ListLostDisks(&header) {
			actual += string(rune(node))
		}
		if actual != test.expected {
			t.Errorf("%s: the lost disks are %q, expected %q", test.name, actual, test.expected)
		}
	}
}
