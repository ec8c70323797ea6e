package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// snapshotCommandConstructors lists the subcommands of 'sheaf snapshot'.
var snapshotCommandConstructors []func() *cobra.Command

func init() { commandConstructors = append(commandConstructors, newSnapshotCommand) }

func newSnapshotCommand() *cobra.Command {
	return newCommandGroup("snapshot", "Back up a cluster to one file, and restore it", snapshotCommandConstructors)
}

// snapshotGCPercent suits a heap that is mostly the topology, which stays until the command ends and is cheap to mark.
const snapshotGCPercent = 30

// limitGarbage returns a function that undoes it. GOGC turns it off.
func limitGarbage() (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	previous := debug.SetGCPercent(snapshotGCPercent)
	return func() { debug.SetGCPercent(previous) }
}

// snapshotFile is a verified snapshot with its decoded header.
type snapshotFile struct {
	*snapshot.Reader
	io.Closer
	state   *clusterstate.State
	outline *topology.Topology
}

// openSnapshot verifies the whole file at path. The caller must close the result.
func openSnapshot(path string) (*snapshotFile, error) {
	// Opening a named pipe would block.
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() {
		return nil, fmt.Errorf("%s has mode %v, expected a regular file", path, info.Mode())
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	opened, err := readSnapshot(file)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return opened, nil
}

func readSnapshot(file *os.File) (*snapshotFile, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	opened := &snapshotFile{Closer: file}
	opened.Reader, err = snapshot.NewReader(file, info.Size())
	if err != nil {
		return nil, err
	}
	opened.state, opened.outline, err = clusterstate.DecodeOutline(opened.Header.ClusterState)
	if err != nil {
		return nil, fmt.Errorf("the snapshot's cluster state is invalid, or needs a later release: %w", err)
	}
	opened.Header.ClusterState = nil
	return opened, nil
}
