package replication

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
)

func TestSuccessorLoadsALargeLogBeforeTheOwnerResigns(t *testing.T) {
	c := newTestCluster(t)
	// Loading these after the election would take 64 steps.
	for range 64 {
		c.check(c.a.write(strings.Repeat("x", loadStepBytes)))
	}
	c.a.host.BeginLeave()
	c.runFor(50 * time.Millisecond)
	c.check(c.a.write("during the preload"))
	expected := slices.Clone(c.a.records)
	c.waitUntil("the handover begins", func() bool { return c.a.owner == nil || c.a.owner.CheckWritable() != nil })
	successor, outage := c.waitForOwner(c.b, c.c)
	if successor.expectRecords(expected...); outage > 20*stepDuration {
		t.Errorf("the tile had no owner for %v, expected at most %v", outage, 20*stepDuration)
	}
}

func TestPreloadIsDroppedWithTheBytesThatItDependsOn(t *testing.T) {
	p := &preload{loader: loader{loadedEnd: 100, partial: make([]byte, 10)}}
	for name, test := range map[string]struct {
		entry    stored.Entry
		expected bool
	}{
		"truncation after the bytes read": {stored.Entry{Type: stored.EntryInstall, Offset: 110}, true},
		"truncation of a partial record":  {stored.Entry{Type: stored.EntryInstall, Offset: 109}, false},
		"replacement by a later log":      {stored.Entry{Type: stored.EntryInstall, Retention: stored.Retention{Start: 200}, Offset: 200}, false},
		"trim of applied records":         {stored.Entry{Type: stored.EntryTrim, Retention: stored.Retention{Start: 100}}, true},
		"trim of unapplied records":       {stored.Entry{Type: stored.EntryTrim, Retention: stored.Retention{Start: 101}}, false},
	} {
		if actual := p.isValidAfter(&test.entry); actual != test.expected {
			t.Errorf("%s: isValidAfter returned %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestSuccessorLoadsTheLogDuringTheFailureTimeout(t *testing.T) {
	c := newTestCluster(t)
	// Loading these after the election would take 16 steps.
	for range 16 {
		c.check(c.a.write(strings.Repeat("x", loadStepBytes)))
	}
	c.runFor(2 * time.Second)
	expected := slices.Clone(c.a.records)
	c.a.crash()
	c.waitUntil("an election begins", func() bool { return c.b.getLog().election != nil && c.c.getLog().election != nil })
	successor, duration := c.waitForOwner(c.b, c.c)
	if successor.expectRecords(expected...); duration > 12*stepDuration {
		t.Errorf("the election took %v, expected at most %v", duration, 12*stepDuration)
	}
}
