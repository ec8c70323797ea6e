package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/sarnhold-transit/sheafstore/internal/platform/atomicfile"
)

const (
	formatVersion = 1

	manifestName, catalogName                               = "archive.json", "catalog"
	journalDirectory, descriptorDirectory, damagedDirectory = "journal", "segments", "damaged"
	changesTable, bordersTable                              = "changes", "borders"

	// The mode of the archive's own directory decides who reads it. A new one is private.
	fileMode, subdirectoryMode, archiveMode = 0o644, 0o755, 0o700

	// temporaryPrefix is that of package atomicfile.
	temporaryPrefix = ".tmp-"
)

// ErrDamaged marks a file whose content is not what was written.
var ErrDamaged = errors.New("is damaged")

// Cluster identifies the cluster of an archive.
type Cluster struct {
	ID string `json:"cluster_id"`
	// Identity differs after a restore or a new creation.
	Identity string `json:"identity"`
}

type manifest struct {
	FormatVersion int `json:"format_version"`
	Cluster
}

// directory is the path of an archive.
type directory string

func (d directory) getPath(names ...string) string {
	return filepath.Join(append([]string{string(d)}, names...)...)
}

// getSegmentPath returns the path of a segment's file in a subdirectory.
func (d directory) getSegmentPath(subdirectory string, number uint64) string {
	name := fmt.Sprintf("%010d", number)
	if subdirectory == changesTable || subdirectory == bordersTable {
		name += ".parquet"
	}
	return d.getPath(subdirectory, name)
}

func (d directory) hasSegmentFile(subdirectory string, number uint64) bool {
	_, err := os.Stat(d.getSegmentPath(subdirectory, number))
	return err == nil
}

func listNames(path string) ([]string, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return file.Readdirnames(0)
}

// listSegments returns the numbers of the files in a subdirectory, in ascending order.
func (d directory) listSegments(subdirectory string) (numbers []uint64, _ error) {
	names, err := listNames(d.getPath(subdirectory))
	for _, name := range names {
		if number, err := strconv.ParseUint(strings.TrimSuffix(name, ".parquet"), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (d directory) readManifest() (actual manifest, _ error) {
	path := d.getPath(manifestName)
	data, err := os.ReadFile(path)
	if err != nil {
		return actual, fmt.Errorf("%s is not an archive: %w", d, err)
	}
	if err := json.Unmarshal(data, &actual); err != nil {
		return actual, fmt.Errorf("%s %w: %w", path, ErrDamaged, err)
	}
	if actual.FormatVersion != formatVersion {
		return actual, fmt.Errorf("%s: format_version is %d, expected %d", path, actual.FormatVersion, formatVersion)
	}
	return actual, nil
}

// lock creates the directory if necessary, and excludes other writers until the result is closed.
func (d directory) lock() (*os.File, error) {
	if err := os.MkdirAll(string(d), archiveMode); err != nil {
		return nil, err
	}
	file, err := os.Open(string(d))
	if err != nil {
		return nil, err
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	if errors.Is(err, syscall.EWOULDBLOCK) {
		err = errors.New("another archiver uses it")
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", d, err), file.Close())
	}
	return file, nil
}

// prepare makes an empty directory an archive of cluster, or checks that it is one. The caller holds the lock.
func (d directory) prepare(cluster Cluster) error {
	actual, err := d.readManifest()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		err = d.createManifest(cluster)
	case err == nil && actual.Cluster != cluster:
		err = fmt.Errorf("%s is the archive of cluster %q with identity %s, but this is cluster %q with identity %s; "+
			"a restored or new cluster needs a new directory", d, actual.ID, actual.Identity, cluster.ID, cluster.Identity)
	}
	if err != nil {
		return err
	}
	for _, name := range []string{journalDirectory, descriptorDirectory, changesTable, bordersTable, "."} {
		if err := errors.Join(os.MkdirAll(d.getPath(name), subdirectoryMode), removeTemporaryFiles(d.getPath(name))); err != nil {
			return err
		}
	}
	return errors.Join(atomicfile.SyncParent(d.getPath(manifestName)), atomicfile.SyncParent(d.getPath()))
}

func (d directory) createManifest(cluster Cluster) error {
	names, err := listNames(string(d))
	if err != nil {
		return err
	}
	for _, name := range names {
		if name != "lost+found" && !strings.HasPrefix(name, temporaryPrefix) {
			return fmt.Errorf("%s has %q but no %s, expected an archive or an empty directory", d, name, manifestName)
		}
	}
	return replaceFile(d.getPath(manifestName), func(output io.Writer) error {
		return json.NewEncoder(output).Encode(manifest{formatVersion, cluster})
	})
}

func replaceFile(path string, write func(io.Writer) error) error {
	if err := atomicfile.Replace(path, write); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return os.Chmod(path, fileMode)
}

func replaceContent(path string, data []byte) error {
	return replaceFile(path, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

func removeTemporaryFiles(path string) error {
	names, err := listNames(path)
	for _, name := range names {
		if strings.HasPrefix(name, temporaryPrefix) {
			err = errors.Join(err, os.Remove(filepath.Join(path, name)))
		}
	}
	return err
}
