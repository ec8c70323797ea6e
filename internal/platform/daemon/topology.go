package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
)

// TopologyFile is a node's view of its --topology file. The file counts only until the node has a cluster state.
type TopologyFile struct {
	Local *topology.Local
	// Load returns the whole file, which takes far more memory than a node keeps.
	Load   func() (*topology.Topology, error)
	digest uint64
	// outline is nil unless only the file's outline has been read. digest and the definitions in Local are then missing.
	outline *topology.File
	// absence, unless nil, says that the file lacks the node. Local.Self then has only its name.
	absence error
}

// ReadTopologyFile reads and validates the file at path. The file need not list a node that has a cluster state.
func ReadTopologyFile(path, nodeName string) (TopologyFile, error) {
	content, err := topology.ReadFile(path)
	if err != nil {
		return TopologyFile{}, err
	}
	compiled, err := topology.ParseTopology(content)
	if err != nil {
		return TopologyFile{}, fmt.Errorf("%s: %w", path, err)
	}
	file := TopologyFile{digest: compiled.File.ComputeDigest(), Load: func() (*topology.Topology, error) { return topology.LoadTopology(path) }}
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // a pipe can be read only once
		file.Load = func() (*topology.Topology, error) { return topology.ParseTopology(content) }
	}
	return file, file.localize(compiled, path, nodeName)
}

// ReadTopologyFileFor is ReadTopologyFile for the node of dataDirectory. If that may hold a cluster state, it skips the overlaps,
// which are nearly all of the file.
func ReadTopologyFileFor(path, nodeName, dataDirectory string) (TopologyFile, error) {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() || !storage.HoldsStore(dataDirectory) {
		return ReadTopologyFile(path, nodeName)
	}
	compiled, err := topology.CompileScanned(path, topology.ScanOutline)
	if err != nil {
		return TopologyFile{}, err
	}
	file := TopologyFile{outline: compiled.File, Load: func() (*topology.Topology, error) { return topology.LoadTopology(path) }}
	return file, file.localize(compiled, path, nodeName)
}

func (f *TopologyFile) localize(compiled *topology.Topology, path, nodeName string) (err error) {
	localize := (*topology.Topology).Localize
	if f.outline != nil {
		localize = (*topology.Topology).LocalizeOutline
	}
	f.Local, err = localize(compiled, nodeName)
	if err == nil {
		return nil
	}
	f.absence = fmt.Errorf("%s: %w", path, err)
	self, extended := &topology.Peer{ID: topology.NewNodeID(nodeName), Name: nodeName}, *compiled
	extended.Nodes = append([]*topology.Peer{self}, compiled.Nodes...)
	extended.NodesByID, extended.NodesByName = maps.Clone(compiled.NodesByID), maps.Clone(compiled.NodesByName)
	extended.NodesByID[self.ID], extended.NodesByName[self.Name] = self, self
	f.Local, err = localize(&extended, nodeName)
	return err
}

// completeFile reads the rest of the file if the replay has found no cluster state, since the file may then create one.
func (d *daemon) completeFile() error {
	file := &d.config.File
	if file.outline != nil && d.loop.node.ClusterState() == nil {
		compiled, err := file.Load()
		if err != nil {
			return err
		}
		outline := *compiled.File
		outline.Schema, outline.Overlaps = "", nil
		if outline.ComputeDigest() != file.outline.ComputeDigest() {
			return errors.New("the topology file has changed since the node started")
		}
		d.loop.node.CompleteFile(compiled.DefineTiles(file.Local.IsPlaced, 0), compiled.File.ComputeDigest())
		d.owners.SetTopology(file.Local)
	}
	file.outline = nil
	return nil
}

// checkMembership returns why the node must not run with the topology that it has after its start.
func (d *daemon) checkMembership(local *topology.Local) error {
	switch {
	case local.Revision == 0 && d.config.File.absence != nil:
		return d.config.File.absence
	case d.isRejoining && d.config.File.Local.Generation > local.Generation && d.config.File.Local.Self.Machine == d.config.Machine:
		return nil
	}
	return d.checkMachine(local)
}

func (d *daemon) checkMachine(local *topology.Local) error {
	if expected := d.config.Machine; expected != "" && local.Self.Machine != expected {
		return fmt.Errorf("node %q belongs to machine %q, expected --machine %q", local.Self.Name, local.Self.Machine, expected)
	}
	return nil
}

// stopIfOnOtherMachine retires a node that only its file places on this machine, once it has the current state. It runs in the event loop.
func (d *daemon) stopIfOnOtherMachine(n *node.Node) {
	if err := d.checkMachine(n.Topology()); err != nil && n.HasCurrentState() {
		d.config.Notifier.NotifyRetired()
		d.loop.stopNode(err)
	}
}

// handleTopologyChange is the node's Config.OnTopologyChange.
func (d *daemon) handleTopologyChange(local *topology.Local) {
	d.selectAddresses(local)
	previous := d.topology.Swap(local)
	d.owners.SetTopology(local)
	d.loop.setTopology(local)
	mayHaveNewGap := local.Revision >= previous.Revision+clusterstate.MinGapSize
	if local.GetOriginGeneration() != previous.GetOriginGeneration() || mayHaveNewGap {
		d.identityGuard.handleMarkChange()
	}
	d.replacementGuard.changes.Notify()
	if local.ClusterVersion != previous.ClusterVersion {
		d.processRecorder.changes.Notify()
	}
	if previous.Revision == 0 && local.Revision != 0 {
		d.logIgnoredFile(local)
	}
	if local.Revision != 0 && (previous.Revision == 0 || !slices.Equal(previous.Nodes, local.Nodes)) {
		d.config.Notifier.NotifyNodes(local.Nodes)
	}
	select {
	case d.topologyChanges <- struct{}{}:
	default:
	}
}

func (d *daemon) logIgnoredFile(local *topology.Local) {
	level := slog.LevelInfo
	if d.config.File.Local.Generation != local.Generation {
		level = slog.LevelWarn
	}
	d.logger.Log(context.Background(), level, "the node runs from the cluster state and ignores its topology file; apply a changed file with 'sheaf topology apply'",
		"generation", local.Generation, "file_generation", d.config.File.Local.Generation, "revision", local.Revision)
}

// checkRemovalMarker returns node.ErrRemoved for a directory that retire has marked, unless the file adds the node
// again in a later generation. The node never stored its removal, so it then catches up like any node with an old disk.
func (d *daemon) checkRemovalMarker() error {
	file, state, marker := &d.config.File, d.loop.node.ClusterState(), storage.ReadMarker(d.config.DataDirectory)
	switch marker {
	case storage.MarkerNone:
		return nil
	case storage.MarkerRemoved:
		if file.absence != nil || state != nil && file.Local.Generation <= state.Document.Generation {
			return node.ErrRemoved
		}
		d.logger.Info("the topology file adds the removed node again", "file_generation", file.Local.Generation)
		// The marker must change before the node stores the file's generation, which the comparison above would refuse.
		marker = storage.MakeReaddedMarker(file.Local.Generation)
	}
	// Only a state that was loaded from the disk makes the marker obsolete. A crash may lose one that arrives later.
	if d.isRejoining = state != nil && state.Document.Generation < marker.Generation(); !d.isRejoining {
		marker = storage.MarkerNone
	}
	return storage.WriteMarker(d.config.DataDirectory, marker)
}

// retire ends a node that the cluster has removed. The others would not answer a later start, so the directory is marked.
func (d *daemon) retire() error {
	d.config.Notifier.NotifyRetired()
	d.logger.Info("the node has been removed from the topology; delete its data directory, or start it with the file that adds it again", "data_directory", d.config.DataDirectory)
	if d.topology.Load().Revision == 0 {
		return nil
	}
	return storage.WriteMarker(d.config.DataDirectory, storage.MarkerRemoved)
}
