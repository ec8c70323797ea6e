package daemon

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestDiskSpaceCountsTheDirectory(t *testing.T) {
	const fileBytes = 1 << 20
	directory := t.TempDir()
	file, err := os.Create(filepath.Join(directory, "segment"))
	if err != nil {
		t.Fatal(err)
	}
	_, err = io.CopyN(file, rand.Reader, fileBytes)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		t.Fatal(err)
	}
	space, capacityBytes, err := readDiskSpace(directory)
	if err != nil || space.UsedBytes < fileBytes || space.UsedBytes > 2*fileBytes || space.FreeBytes == 0 || space.FreeBytes > capacityBytes {
		t.Errorf("got %+v of %d bytes and the error %v, expected %d used bytes and some free ones", space, capacityBytes, err, fileBytes)
	}
	if _, _, err := readDiskSpace(filepath.Join(directory, "missing")); err == nil {
		t.Error("a missing directory has no error")
	}
}
