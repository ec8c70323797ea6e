package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// birthTimeStep exceeds the granularity of the kernel's file timestamps.
const birthTimeStep = 20 * time.Millisecond

func openTestRoot(t *testing.T, path string) *os.Root {
	t.Helper()
	root, err := os.OpenRoot(path)
	failOnError(t, err)
	t.Cleanup(func() { _ = root.Close() })
	return root
}

func TestCopyMarkerTellsACopyFromItsOriginal(t *testing.T) {
	for name, test := range map[string]struct {
		// change returns the directory that is then read.
		change   func(t *testing.T, path, markerPath string) string
		expected CopyState
	}{
		"unchanged": {func(_ *testing.T, path, _ string) string { return path }, CopyUnconfirmed},
		"renamed": {func(t *testing.T, path, _ string) string {
			renamedPath := filepath.Join(t.TempDir(), "renamed")
			failOnError(t, os.Rename(path, renamedPath))
			return renamedPath
		}, CopyUnconfirmed},
		"other mode and times": {func(t *testing.T, path, markerPath string) string {
			failOnError(t, os.Chmod(markerPath, 0o660))
			failOnError(t, os.Chtimes(markerPath, time.Unix(1, 0), time.Unix(1, 0)))
			return path
		}, CopyUnconfirmed},
		"copied": {func(t *testing.T, path, _ string) string {
			copyPath := t.TempDir()
			failOnError(t, os.CopyFS(copyPath, os.DirFS(path)))
			return copyPath
		}, CopyDetected},
		"overwritten in place after two starts": {func(t *testing.T, path, markerPath string) string {
			content, err := os.ReadFile(markerPath)
			failOnError(t, err)
			for range 2 {
				failOnError(t, WriteCopyMarker(openTestRoot(t, path), CopyMarker{State: CopyNone}))
			}
			failOnError(t, os.WriteFile(markerPath, content, 0o600))
			return path
		}, CopyDetected},
		// K348.
		"overwritten in place with its present content": {func(t *testing.T, path, markerPath string) string {
			content, err := os.ReadFile(markerPath)
			failOnError(t, err)
			probe, err := os.Create(filepath.Join(path, "probe"))
			failOnError(t, err)
			defer probe.Close()
			if !reserveBlocks(probe) {
				t.Skip("the file system keeps no blocks beyond the end of a file")
			}
			failOnError(t, os.WriteFile(markerPath, content, 0o600))
			return path
		}, CopyDetected},
		"truncated": {func(t *testing.T, path, markerPath string) string {
			failOnError(t, os.Truncate(markerPath, 0))
			return path
		}, CopyDetected},
		"deleted": {func(t *testing.T, path, markerPath string) string {
			failOnError(t, os.Remove(markerPath))
			return path
		}, CopyUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			path, written := t.TempDir(), CopyMarker{CopyUnconfirmed, 7, 1<<63 | 9}
			failOnError(t, WriteCopyMarker(openTestRoot(t, path), written))
			time.Sleep(birthTimeStep)
			actual, err := ReadCopyMarker(openTestRoot(t, test.change(t, path, filepath.Join(path, CopyMarkerName))))
			failOnError(t, err)
			expected := CopyMarker{State: test.expected}
			if test.expected == written.State {
				expected = written
			}
			if actual != expected {
				t.Errorf("the marker is %v, expected %v", actual, expected)
			}
		})
	}
}

func TestFileIdentityNeedsNoBirthTime(t *testing.T) {
	for name, test := range map[string]struct {
		recorded, actual fileIdentity
		expected         bool
	}{
		"renumbered at a mount":    {fileIdentity{5, 1, 0}, fileIdentity{5, 2, 0}, true},
		"reused inode":             {fileIdentity{5, 1, 0}, fileIdentity{6, 1, 0}, false},
		"same inode":               {fileIdentity{0, 1, 7}, fileIdentity{0, 1, 7}, true},
		"other inode":              {fileIdentity{0, 1, 0}, fileIdentity{0, 2, 0}, false},
		"other generation":         {fileIdentity{0, 1, 7}, fileIdentity{0, 1, 8}, false},
		"kernel gains birth times": {fileIdentity{0, 1, 0}, fileIdentity{5, 1, 7}, true},
	} {
		if actual := test.recorded.isOfSameFile(test.actual); actual != test.expected {
			t.Errorf("%s: isOfSameFile is %t, expected %t", name, actual, test.expected)
		}
	}
}

func failOnError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
