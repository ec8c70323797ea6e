package replication

import (
	"slices"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestGroupCountsAsOnePairedVoter(t *testing.T) {
	for name, test := range map[string]struct {
		// groups holds that of each voter. The first is the node itself.
		groups   []uint8
		expected []topology.NodeID
	}{
		"two voters":       {[]uint8{0, 0}, []topology.NodeID{2}},
		"three voters":     {[]uint8{0, 0, 0}, nil},
		"in the one group": {[]uint8{1, 0, 1}, []topology.NodeID{2}},
		"beside the group": {[]uint8{0, 1, 1}, []topology.NodeID{2, 3}},
		"two groups":       {[]uint8{1, 2, 1, 2}, []topology.NodeID{2, 4}},
	} {
		var header stored.Header
		for index, group := range test.groups {
			header.Members = append(header.Members, stored.Member{Process: stored.Process{Node: topology.NodeID(index + 1)}, IsVoter: true, Group: group})
		}
		if actual := listPairedVoters(&header, 1); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: got the paired voters %v, expected %v", name, actual, test.expected)
		}
	}
}
