package sim

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"strings"
	"syscall"

	"github.com/sarnhold-transit/sheafstore/internal/core/abandonment"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// DeclareLost starts 'sheaf cluster declare-lost': it tells the running nodes of all other machines, and then the controller.
func (c *Cluster) DeclareLost(machines ...string) *Operation {
	c.Tracef("operator", "declares the machines %v lost", machines)
	for _, n := range c.Nodes {
		if slices.Contains(machines, n.Machine.Name) {
			continue
		}
		for _, machine := range machines {
			n.Submit(func(stateMachine *node.Node) { stateMachine.DeclareLost(machine) })
		}
	}
	return c.Control(controller.Command{Declaration: &controller.Declaration{Machines: machines}})
}

// fenceRemovedPeer stands for the transport's refusal of a removed node's handshake.
// During its grace period, it refuses only a node of a discarded history.
func (p *process) fenceRemovedPeer(packet *Packet) {
	c, peer, local := p.cluster, packet.From, p.node.Local
	if local.NodesByID[peer.ID] != nil || p.isPaused || packet.OriginGeneration.Origin != local.Origin || !p.machine.HasCurrentState() {
		return
	}
	header, _, _ := wire.DecodeHeader(packet.Payload)
	if p.admits(packet) && p.machine.ClusterState().FindGap(header.Revision) == nil || !p.machine.NoteRemovedPeer(peer.ID) {
		return
	}
	state, hasController := p.machine.ClusterState(), p.machine.HasController()
	c.Schedule(c.Network.Latency.Max, func() {
		if c.Network.IsBlocked(p.node, peer) {
			return
		}
		peer.Submit(func(machine *node.Node) {
			if hasController || !machine.ClusterState().HasOtherHistoryThan(state) {
				machine.HandleFence(state.Revision)
			}
		})
	})
}

// writeAbandonedLogs implements node.Config.WriteAbandonedLogs.
func (n *Node) writeAbandonedLogs(name string, write func(io.Writer) error) error {
	if n.FailsAbandonedLogs {
		return syscall.ENOSPC
	}
	var content bytes.Buffer
	if err := write(&content); err != nil {
		return err
	}
	file, err := n.Disk.Create(name + partialSuffix)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(content.Bytes(), 0)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := n.Disk.Rename(name+partialSuffix, name); err != nil {
		return err
	}
	return n.Disk.Sync()
}

const partialSuffix = ".partial"

// ReadAbandonedTiles returns the tiles in all files of abandoned logs on the node's disk.
func (n *Node) ReadAbandonedTiles() (tiles []abandonment.Tile, err error) {
	names, err := n.Disk.List()
	if err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		if !strings.HasPrefix(name, abandonment.FilePrefix) || strings.HasSuffix(name, partialSuffix) {
			continue
		}
		file, err := n.Disk.OpenReadOnly(name)
		if err != nil {
			return nil, err
		}
		fileTiles, err := abandonment.ReadFile(io.NewSectionReader(file, 0, math.MaxInt64))
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		tiles = append(tiles, fileTiles...)
	}
	return tiles, nil
}
