package replication

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// Measure counts the bytes of the records, which a trim does not remove from a testNode.
func (n *testNode) Measure() (footprint wire.Footprint) {
	for _, record := range n.records {
		footprint.ContentBytes += uint64(len(record))
	}
	return footprint
}

// startLargeCluster writes twice minStandbyBytes, and returns the backup that keeps the standby.
func startLargeCluster(t *testing.T) (c *testCluster, successor *testNode) {
	c = newTestCluster(t)
	c.writeBytes(2 * minStandbyBytes)
	c.runFor(2 * time.Second)
	backups := slices.DeleteFunc([]*testNode{c.b, c.c}, func(n *testNode) bool { return n.getLog().standby == nil })
	if len(backups) != 1 {
		t.Fatalf("%d backups have a standby, expected 1", len(backups))
	}
	return c, backups[0]
}

func (c *testCluster) writeBytes(byteCount int) {
	for range byteCount / loadStepBytes {
		c.check(c.a.write(strings.Repeat("x", loadStepBytes)))
	}
}

func TestFailoverOfALargeTileLoadsOnlyItsLatestRecords(t *testing.T) {
	c, successor := startLargeCluster(t)
	c.check(c.a.write("latest"))
	expected, loadedCount := slices.Clone(c.a.records), len(successor.records)
	if loadedCount != len(expected)-1 {
		t.Errorf("the standby has %d records before the failure, expected %d", loadedCount, len(expected)-1)
	}
	c.a.crash()
	c.waitUntil("an election begins", func() bool { return c.b.getLog().election != nil && c.c.getLog().election != nil })
	owner, duration := c.waitForOwner(c.b, c.c)
	owner.expectRecords(expected...)
	if owner != successor || duration > 12*stepDuration {
		t.Errorf("node %s owns the tile after %v, expected node %s within %v",
			owner.local.Self.Name, duration, successor.local.Self.Name, 12*stepDuration)
	}
}

func TestStandbyOutlastsAWrongSuspicion(t *testing.T) {
	c, successor := startLargeCluster(t)
	l := successor.getLog()
	c.a.isCut = true
	c.waitUntil("the standby becomes a preload", func() bool { return l.preload != nil })
	c.a.isCut = false
	c.waitUntil("the preload expires", func() bool { return l.preload == nil })
	if l.standby == nil || l.standby.loadedEnd != l.log.end {
		t.Errorf("the standby is %+v, expected one that has loaded up to offset %d", l.standby, l.log.end)
	}
}

func TestStandbyIsUncountedAndGivesWayToOtherMemory(t *testing.T) {
	c, successor := startLargeCluster(t)
	h, l := successor.host, successor.getLog()
	count := h.CountMemory()
	if count.LoadingBytes != 0 || count.TotalBytes > int64(l.log.getLength()) {
		t.Errorf("the count is %+v, expected only the log's %d bytes", count, l.log.getLength())
	}
	h.Memory.SetLimit(4 * count.TotalBytes)
	h.Memory.SetCount(count.TotalBytes, 0, c.now)
	h.FollowMemory()
	if l.standby == nil {
		t.Fatal("the standby was dropped although it fits")
	}
	h.Memory.SetCount(2*count.TotalBytes, 0, c.now)
	h.FollowMemory()
	if l.standby != nil || h.Memory.IsLow() {
		t.Fatalf("the standby is %+v and IsLow is %t, expected no standby before memory is low", l.standby, h.Memory.IsLow())
	}
	h.Memory.SetCount(count.TotalBytes, 0, c.now)
	c.runFor(standbyRetryDelay + standbyReviewInterval)
	if l.standby == nil {
		t.Errorf("no standby %v after the memory was freed", standbyRetryDelay+standbyReviewInterval)
	}
}

func TestStandbyIsRebuiltBeforeTrimmedRecordsOutweighTheLog(t *testing.T) {
	c, successor := startLargeCluster(t)
	for range 3 * maxTrimmedFactor {
		start := c.a.owner.CommitEnd()
		c.a.records = nil
		c.writeBytes(minStandbyBytes + loadStepBytes)
		c.runFor(time.Second)
		c.a.owner.CompleteInterleavedRewrite(start, c.a.owner.CommitEnd()-start)
		c.check(c.a.write("after the trim"))
		c.runFor(time.Second)
		l := successor.getLog()
		actual, limit := successor.Measure().ContentBytes, (maxTrimmedFactor+1)*l.log.getLength()
		if l.log.start != start || l.standby == nil || actual > limit {
			t.Fatalf("the log starts at %d and its standby holds %d bytes, expected %d and from 1 to %d", l.log.start, actual, start, limit)
		}
	}
}

func TestStandbyOnSeveralCoresLoadsAtTheSameRateDuringDiskWrites(t *testing.T) {
	c, successor := startLargeCluster(t)
	h, standby := successor.host, successor.getLog().standby
	h.CoreCount = 2
	c.check(c.a.write(strings.Repeat("x", 20*preloadStepBytes)))
	c.check(c.a.write("commits the previous record at the backups"))
	start := standby.getReadEnd()
	c.waitUntil("the standby begins to load", func() bool { return standby.getReadEnd() > start })
	// The test's loop runs twice in a preloadStepInterval.
	for range 20 {
		previous := standby.getReadEnd()
		h.HandleDiskWrite()
		c.step()
		if actual, expected := standby.getReadEnd()-previous, uint64(preloadStepBytes/2); actual != expected {
			t.Fatalf("a step has read %d bytes, expected %d", actual, expected)
		}
	}
	c.waitUntil("the standby loads the rest without disk writes", func() bool { return standby.getReadEnd() >= start+20*preloadStepBytes })
}
