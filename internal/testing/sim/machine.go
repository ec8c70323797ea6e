package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage/memdisk"
)

// wallClockOrigin is the true time at which every simulation begins.
var wallClockOrigin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Machine is a failure domain: its nodes share power, a disk, a network link and two clocks.
type Machine struct {
	Name  string
	Nodes []*Node
	// Topology is the machine's topology file, which its nodes load at their next start.
	Topology *topology.Topology
	// IsDisabled keeps the nodes from starting.
	IsDisabled bool

	cluster         *Cluster
	wallClockOffset time.Duration
	isClockFrozen   bool
	// The monotonic clock showed monotonicBase at rateChangedAt, and has advanced at clockRate since.
	clockRate                    float64
	monotonicBase, rateChangedAt time.Duration
	// unboundedUntil is the end of the last period in which clockRate was beyond MaxSlew.
	unboundedUntil time.Duration
	// tooFastUntil is the same for a rate above that bound.
	tooFastUntil time.Duration
	// lostTime and gainedTime are the results of measureExcessDrift at rateChangedAt.
	lostTime, gainedTime time.Duration
	// The wall clock follows clockRate while isSlewed is set. slewGain is the result of measureSlew at rateChangedAt.
	isSlewed bool
	// isOscillatorWrong hides that slew from measureSlew.
	isOscillatorWrong bool
	slewGain          time.Duration
	transmitEnd       time.Duration
	// HasHadWrongClock reports that one of the two clocks has ever differed from the true time.
	HasHadWrongClock bool
}

// DiskImage is a copy of a machine's disk, with its topology file.
type DiskImage struct {
	topology *topology.Topology
	disks    map[*Node]*memdisk.Disk
	// origin is that of the cluster state when the image was taken, or 0.
	origin uint64
}

// InstallTopology replaces the machine's topology file with the cluster's latest generation.
func (m *Machine) InstallTopology() { m.Topology = m.cluster.TopologyFile }

// SetWallClock makes the wall clock show the true time plus offset, and stay there if isFrozen.
func (m *Machine) SetWallClock(offset time.Duration, isFrozen bool) {
	m.cluster.Tracef(m.Name, "wall clock offset %v, frozen %t", offset, isFrozen)
	if m.isSlewed {
		m.rebaseClocks()
	}
	m.wallClockOffset, m.isClockFrozen = offset, isFrozen
	m.HasHadWrongClock = m.HasHadWrongClock || offset != 0 || isFrozen
	if isFrozen {
		m.wallClockOffset += m.cluster.now
	}
}

// ConvertTimestamp returns the simulated time at which a right wall clock shows timestamp.
func ConvertTimestamp(timestamp uint64) time.Duration {
	return time.UnixMicro(int64(timestamp)).Sub(wallClockOrigin)
}

func (m *Machine) readWallClock() time.Time {
	if m.isClockFrozen {
		return wallClockOrigin.Add(m.wallClockOffset)
	}
	return wallClockOrigin.Add(m.wallClockOffset + m.cluster.now + m.getPendingSlew())
}

// getPendingSlew returns what a slew has added to both clocks since rateChangedAt.
func (m *Machine) getPendingSlew() time.Duration {
	if !m.isSlewed {
		return 0
	}
	return m.readMonotonicClock() - m.monotonicBase - (m.cluster.now - m.rateChangedAt)
}

// measureSlew implements node.Config.MeasureSlew.
func (m *Machine) measureSlew() time.Duration {
	if m.isOscillatorWrong {
		return m.slewGain
	}
	return m.slewGain + max(m.getPendingSlew(), 0)
}

// rebaseClocks moves rateChangedAt to the present, and changes no reading.
func (m *Machine) rebaseClocks() {
	if !m.isClockFrozen {
		m.wallClockOffset += m.getPendingSlew()
	}
	m.slewGain = m.measureSlew()
	m.lostTime, m.gainedTime = m.measureExcessDrift()
	m.monotonicBase, m.rateChangedAt = m.readMonotonicClock(), m.cluster.now
}

// SlewClocks is SetClockRate for the wall clock too, as a time daemon does it: the oscillator keeps the true rate.
func (m *Machine) SlewClocks(rate float64) {
	m.SetClockRate(rate)
	m.rebaseClocks()
	m.cluster.Tracef(m.Name, "wall clock follows the monotonic clock")
	m.isSlewed = true
}

// SetOscillatorRate is SlewClocks for the oscillator too, as on a machine without a time daemon.
func (m *Machine) SetOscillatorRate(rate float64) {
	m.SlewClocks(rate)
	m.isOscillatorWrong = true
}

// MaxSlew is the largest error of a monotonic clock's rate under which leases must hold.
const MaxSlew = 0.1

// minLostTime is the "several seconds" of the fault model, below which no node may restart because of its clock.
const minLostTime = 6 * time.Second

// SetClockRate makes the monotonic clock advance at rate times the true time. A rate of 0 freezes it.
func (m *Machine) SetClockRate(rate float64) {
	if rate == m.clockRate && !m.isSlewed {
		return
	}
	m.cluster.Tracef(m.Name, "monotonic clock runs at rate %g", rate)
	if !m.IsSlewBoundedSince(m.cluster.now) {
		m.unboundedUntil = m.cluster.now
	}
	if m.clockRate > 1+MaxSlew {
		m.tooFastUntil = m.cluster.now
	}
	m.rebaseClocks()
	m.clockRate, m.isSlewed, m.isOscillatorWrong, m.HasHadWrongClock = rate, false, false, true
	for _, n := range m.Nodes {
		if n.process != nil {
			n.process.scheduleTimer()
		}
	}
}

// WasTooFastSince reports that the monotonic clock's rate has exceeded 1 + MaxSlew since a time.
func (m *Machine) WasTooFastSince(since time.Duration) bool {
	return m.clockRate > 1+MaxSlew || m.tooFastUntil > since
}

// IsSlewBoundedSince reports that the monotonic clock's rate has been within MaxSlew since a time.
func (m *Machine) IsSlewBoundedSince(since time.Duration) bool {
	return m.clockRate >= 1-MaxSlew && m.clockRate <= 1+MaxSlew && m.unboundedUntil <= max(since, 0)
}

// measureExcessDrift returns the time that the monotonic clock has lost and gained so far, beyond what MaxSlew permits.
func (m *Machine) measureExcessDrift() (lostTime, gainedTime time.Duration) {
	elapsed := float64(m.cluster.now - m.rateChangedAt)
	lostTime = m.lostTime + time.Duration(elapsed*max(1-MaxSlew-m.clockRate, 0))
	gainedTime = m.gainedTime + time.Duration(elapsed*max(m.clockRate-1-MaxSlew, 0))
	return lostTime, gainedTime
}

// hasLostTime reports that the monotonic clock has fallen behind another machine's by minLostTime, and so looks reverted.
func (m *Machine) hasLostTime() bool {
	lostTime, _ := m.measureExcessDrift()
	return slices.ContainsFunc(m.cluster.Machines, func(other *Machine) bool {
		_, gainedTime := other.measureExcessDrift()
		return other != m && lostTime+gainedTime >= minLostTime
	})
}

func (m *Machine) readMonotonicClock() time.Duration {
	return m.monotonicBase + time.Duration(float64(m.cluster.now-m.rateChangedAt)*m.clockRate)
}

// getTimeUntil returns the true time until the monotonic clock has advanced by duration, or never.
func (m *Machine) getTimeUntil(duration time.Duration) time.Duration {
	switch {
	case duration <= 0:
		return 0
	case m.clockRate == 0 || duration > never/16:
		return never
	}
	return time.Duration(math.Ceil(float64(duration) / m.clockRate))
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
	image := DiskImage{m.Topology, map[*Node]*memdisk.Disk{}, 0}
	if m.cluster.State != nil {
		image.origin = m.cluster.State.Origin
	}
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
	if image.origin != 0 && image.origin != m.cluster.State.Origin {
		// That state was lost before its first use, so the image may be a foreign directory.
		m.cluster.lostOrigins = append(m.cluster.lostOrigins, image.origin)
	}
	m.cluster.Tracef(m.Name, "is ROLLED BACK to generation %d", image.topology.File.Generation)
	m.Topology = image.topology
	for _, n := range m.Nodes {
		n.ReplaceDisk(cmp.Or(image.disks[n], memdisk.New()).Clone())
	}
}
