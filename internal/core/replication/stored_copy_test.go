package replication

import (
	"math"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

// A clone that has run without the copy's node does not list it as a voter, so only the offsets show the fork.
func TestCopyWithCommitsBeyondAnUnknownBranchHasForked(t *testing.T) {
	header := &stored.Header{Branches: []stored.Branch{{Number: 2, BaseLength: math.MaxUint64}, {Number: 258, BaseLength: 100}}}
	for _, test := range []struct {
		fenceNumber, commitEnd uint64
		expected               bool
	}{{2, 100, false}, {2, 101, true}, {258, 101, false}, {1, 100, false}} {
		copied := StoredCopy{Fence: stored.Fence{Number: test.fenceNumber}, CommitEnd: test.commitEnd}
		if actual := copied.HasCommitsOutside(header); actual != test.expected {
			t.Errorf("with fence %d and CommitEnd %d the result is %t, expected %t", test.fenceNumber, test.commitEnd, actual, test.expected)
		}
	}
}
