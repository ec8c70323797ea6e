package replication

import "testing"

// A replayed ID of 0 would make an empty disk pass for the format 2 disk that it replaced.
func TestCheckpointBeforeStartStoresNoDiskID(t *testing.T) {
	for entry := range new(Host).Capture() {
		t.Errorf("Capture yielded %+v, expected no entry before Start has drawn a disk ID", entry)
	}
}
