package promise

import (
	"cmp"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/compatibility"
)

// P13 has two parts. No node's latch exceeds the version at which its cluster was created before the operator finalizes
// the upgrade. And a process sends, stores and replays only what the first release with the version of its latch can read.

// requireCompatible fails the run if the latch of n is at version.Lowest and check returns an error.
func (c *Checker) requireCompatible(n *sim.Node, action string, check func() error) {
	c.requireCompatibleAt(version.Lowest, n, action, check)
}

// requireCompatibleAt fails the run if the latch of n is at most at limit and check returns an error.
func (c *Checker) requireCompatibleAt(limit version.Cluster, n *sim.Node, action string, check func() error) {
	if n.GetLatchVersion() > limit {
		return
	}
	if err := check(); err != nil {
		c.cluster.Failf("P13: before it knows of a finalization, %s %s what the previous release cannot read: %w", n, action, err)
	}
}

func (c *Checker) checkDatagram(n *sim.Node, datagram wire.Datagram) {
	c.checkBudget(n, datagram)
	isRaised := n.GetLatchVersion() > cmp.Or(c.cluster.Options.ClusterVersion, version.Highest)
	if isRaised && !c.cluster.HasBegunFinalization && n.Local.Origin != 0 && !n.IsForeign() {
		c.cluster.Failf("P13: %s refuses the previous release, although the upgrade has not been finalized", n)
	}
	c.requireCompatible(n, "sends", func() error { return c.getRecord(n).messages.CheckDatagram(datagram) })
}

func (c *Checker) checkStateCompatibility(n *sim.Node, state *clusterstate.State) {
	c.requireCompatible(n, "installs", func() error {
		if err := compatibility.CheckState(state); err != nil || state.Document == c.checkedDocument {
			return err
		}
		c.checkedDocument = state.Document
		return compatibility.CheckDocument(state.Document)
	})
	c.requireCompatibleAt(6, n, "installs", func() error {
		if state.Document == c.checkedVersion6Document {
			return nil
		}
		c.checkedVersion6Document = state.Document
		return compatibility.CheckDocumentAtVersion6(state.Document)
	})
}

func (c *Checker) checkRecordCompatibility(n *sim.Node, record *stored.Record) {
	c.requireCompatible(n, "holds", func() error { return compatibility.CheckRecord(record) })
	c.requireCompatibleAt(6, n, "holds", func() error { return compatibility.CheckRecordAtVersion6(record) })
}

// checkEntryCompatibility also follows the cluster state's log, whose records are deltas.
func (c *Checker) checkEntryCompatibility(n *sim.Node, entry *stored.Entry) {
	c.requireCompatible(n, "holds", func() error {
		if err := compatibility.CheckEntry(entry); err != nil || entry.Tile != topology.StateTile || !changesLog(entry) {
			return err
		}
		log := c.getStoredLog(n, entry.Tile)
		if err := log.apply(entry); err != nil {
			return err
		}
		for {
			delta, rest, err := codec.SplitFrame(log.data[log.readLength:])
			if err != nil {
				return nil //nolint:nilerr // The rest of the delta comes with a later entry.
			}
			log.readLength = len(log.data) - len(rest)
			if err := compatibility.CheckDelta(delta); err != nil {
				return err
			}
		}
	})
}
