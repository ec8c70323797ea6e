package sim

import (
	"cmp"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
)

// wallClockOrigin is the true time at which every simulation begins.
var wallClockOrigin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Machine is a failure domain: its nodes share power, a disk, a network link and a wall clock.
type Machine struct {
	Name  string
	Nodes []*Node
	// Topology is the machine's topology file, which its nodes load at their next start.
	Topology *topology.Topology

	cluster         *Cluster
	wallClockOffset time.Duration
	isClockFrozen   bool
	transmitEnd     time.Duration
}

// DiskImage is a copy of a machine's disk, with its topology file.
type DiskImage struct {
	topology *topology.Topology
	disks    map[*Node]*memdisk.Disk
}

// InstallTopology replaces the machine's topology file with the cluster's latest generation.
func (m *Machine) InstallTopology() { m.Topology = m.cluster.Topology }

// SetWallClock makes the wall clock show the true time plus offset, and stay there if isFrozen.
func (m *Machine) SetWallClock(offset time.Duration, isFrozen bool) {
	m.cluster.Tracef(m.Name, "wall clock offset %v, frozen %t", offset, isFrozen)
	m.wallClockOffset, m.isClockFrozen = offset, isFrozen
	if isFrozen {
		m.wallClockOffset += m.cluster.now
	}
}

func (m *Machine) readWallClock() time.Time {
	if m.isClockFrozen {
		return wallClockOrigin.Add(m.wallClockOffset)
	}
	return wallClockOrigin.Add(m.wallClockOffset + m.cluster.now)
}

// LosePower crashes the nodes, and loses or tears what they have not synced.
func (m *Machine) LosePower() {
	m.cluster.Tracef(m.Name, "loses power")
	for _, n := range m.Nodes {
		n.Crash()
		n.Disk.LosePower(m.cluster.Random)
	}
}

// TakeImage copies the disk.
func (m *Machine) TakeImage() DiskImage {
	m.cluster.Tracef(m.Name, "disk image is taken")
	image := DiskImage{m.Topology, map[*Node]*memdisk.Disk{}}
	for _, n := range m.Nodes {
		image.disks[n] = n.Disk.Clone()
	}
	return image
}

// Wipe crashes the nodes and empties the disk.
func (m *Machine) Wipe() {
	m.cluster.Tracef(m.Name, "is WIPED")
	for _, n := range m.Nodes {
		n.wipeDisk()
	}
}

// RollBack crashes the nodes and restores image. A node that was added since gets an empty disk.
func (m *Machine) RollBack(image DiskImage) {
	m.cluster.Tracef(m.Name, "is ROLLED BACK to generation %d", image.topology.File.Generation)
	m.Topology = image.topology
	for _, n := range m.Nodes {
		n.ReplaceDisk(cmp.Or(image.disks[n], memdisk.New()).Clone())
	}
}
