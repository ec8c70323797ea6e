package storage

import (
	"errors"
	"io/fs"
	"os"
	"testing"
)

func TestRemoveKeepsTheContentOfAnotherLink(t *testing.T) {
	const size = 3 * freeStepBytes
	directory, err := openOSDirectory(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	err = errors.Join(os.WriteFile(directory.join("file"), make([]byte, size), 0o600),
		os.Link(directory.join("file"), directory.join("link")), directory.Remove("file"))
	content, readErr := os.ReadFile(directory.join("link"))
	if err = errors.Join(err, readErr); err != nil || len(content) != size {
		t.Fatalf("the other link has %d bytes and the error is %v, expected %d and nil", len(content), err, size)
	}
	if err := directory.Remove("link"); err != nil {
		t.Fatal(err)
	}
	if err := directory.Remove("link"); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("removing the file again gives %v, expected %v", err, fs.ErrNotExist)
	}
}
