package storage

import "testing"

func TestParentWithoutFsyncIsSkipped(t *testing.T) {
	// fsync of a directory of procfs fails with EINVAL.
	directory, err := openOSDirectory("/proc/self/fd")
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	if err := directory.syncParents(); err != nil {
		t.Error(err)
	}
}
