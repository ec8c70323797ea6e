package randomized

import "testing"

// A node shuts down, and the epoch that excludes it is followed at once by a handover of the tile. The run fails if
// the successor's election waits for that node.
func TestSuccessorDoesNotWaitForAnExcludedNodeThatHasShutDown(t *testing.T) {
	const seed = 9900075066
	if _, err := Run(seed, nil); err != nil {
		t.Error(describeFailure(seed, err))
	}
}
