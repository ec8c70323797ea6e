package converter

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/format1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// makeReplica returns a frozen replica with log. The first of nonces is that of its epoch, and is also its incarnation.
func makeReplica(log string, nonces ...uint64) *format1.Replica {
	replica := &format1.Replica{IsFrozen: true, End: uint64(len(log)), Log: []byte(log)}
	for index, nonce := range nonces {
		if index == 0 {
			replica.Epoch = format1.Epoch{Incarnation: nonce, Nonce: nonce}
		} else {
			replica.Ancestors = append(replica.Ancestors, format1.Ancestor{Epoch: format1.Epoch{Nonce: nonce}})
		}
	}
	return replica
}

const ownerID topology.NodeID = 1

func newTestConverter() *converter {
	return &converter{store: spill.NewStore(new(spill.MemoryFile)), compiled: &topology.Topology{File: new(topology.File)}}
}

// addReplica stores replica in d as that of the log of owner.
func addReplica(t *testing.T, c *converter, d *directory, owner topology.NodeID, replica *format1.Replica) *format1Copy {
	extent, err := c.store.Append(replica.Log)
	if err != nil {
		t.Fatal(err)
	}
	d.format1Copies[owner] = &format1Copy{replica, d, extent}
	return d.format1Copies[owner]
}

// addDirectories adds a directory for each replica of the log of ownerID. The first is the owner's.
func addDirectories(t *testing.T, c *converter, replicas []*format1.Replica) (copies []*format1Copy) {
	for index, replica := range replicas {
		d := &directory{nodeName: fmt.Sprint("n", index), node: ownerID + topology.NodeID(index), format1Copies: map[topology.NodeID]*format1Copy{}}
		c.directories, copies = append(c.directories, d), append(copies, addReplica(t, c, d, ownerID, replica))
	}
	return copies
}

func chooseReplica(t *testing.T, replicas []*format1.Replica, isRollingCopy bool) error {
	c := newTestConverter()
	c.IsRollingCopy = isRollingCopy
	_, err := c.chooseFormat1Copy(ownerID, addDirectories(t, c, replicas))
	return err
}

func TestLogOfAClusterThatWasStartedFromACopyDiverges(t *testing.T) {
	type replicas = []*format1.Replica
	for name, test := range map[string]struct {
		// The first is on the node that wrote the log.
		replicas    replicas
		isDivergent bool
	}{
		"clone with other writes":            {replicas{makeReplica("ax", 9, 1), makeReplica("ab", 2, 1), makeReplica("ab", 2, 1)}, true},
		"clone without writes":               {replicas{makeReplica("a", 9, 1), makeReplica("ab", 2, 1), makeReplica("ab", 2, 1)}, true},
		"clone of an idle cluster":           {replicas{makeReplica("ax", 9, 1), makeReplica("a", 2, 1), makeReplica("a", 2, 1)}, true},
		"clone of a running cluster":         {replicas{makeReplica("ax", 9, 1), makeReplica("ab", 1), makeReplica("ab", 1)}, true},
		"clone of a running, idle cluster":   {replicas{makeReplica("ax", 9, 1), makeReplica("a", 1), makeReplica("a", 1)}, true},
		"clone beside a lost disk":           {replicas{makeReplica("a", 9, 1), makeReplica("ab", 2, 1)}, true},
		"two clones":                         {replicas{makeReplica("ax", 9, 1), makeReplica("ax", 9, 1), makeReplica("ab", 2, 1)}, true},
		"owner with another record":          {replicas{makeReplica("ab", 1), makeReplica("ax", 9, 1), makeReplica("ax", 9, 1)}, true},
		"owner with a further record":        {replicas{makeReplica("axb", 1), makeReplica("ax", 9, 1), makeReplica("ax", 9, 1)}, true},
		"empty backups of another history":   {replicas{makeReplica("ax", 9), makeReplica("", 1), makeReplica("", 1)}, true},
		"owner with an empty log":            {replicas{makeReplica("", 1), makeReplica("ax", 9, 1), makeReplica("ax", 9, 1)}, false},
		"owner with a prefix":                {replicas{makeReplica("a", 1), makeReplica("ax", 9, 1), makeReplica("ax", 9, 1)}, false},
		"owner with the whole log":           {replicas{makeReplica("ax", 1), makeReplica("ax", 9, 1), makeReplica("ax", 9, 1)}, false},
		"abort that reached no backup":       {replicas{makeReplica("a", 1, 1), makeReplica("ab", 1), makeReplica("ab", 1)}, false},
		"restart with an empty log":          {replicas{makeReplica("", 2, 1), makeReplica("", 1), makeReplica("", 1)}, false},
		"restart without writes":             {replicas{makeReplica("a", 2, 1), makeReplica("a", 1), makeReplica("a", 1)}, false},
		"restart that one backup has missed": {replicas{makeReplica("ax", 2, 1), makeReplica("ax", 2, 1), makeReplica("a", 1)}, false},
		"missed restart beside a lost disk":  {replicas{makeReplica("ax", 2, 1), makeReplica("a", 1)}, false},
		// A tail that only one replica has may be that of the one right directory beside two of a clone.
		"restart that reached no backup":   {replicas{makeReplica("a", 2, 1), makeReplica("a", 1), makeReplica("ab", 1)}, true},
		"old copy with an aborted record":  {replicas{makeReplica("ac", 2, 1), makeReplica("ac", 2, 1), makeReplica("ab", 1)}, true},
		"old copy with an abandoned epoch": {replicas{makeReplica("ac", 3, 1), makeReplica("ac", 3, 1), makeReplica("a", 2, 1)}, true},
	} {
		for _, isRollingCopy := range []bool{false, true} {
			if err := chooseReplica(t, test.replicas, isRollingCopy); (err != nil) != test.isDivergent {
				t.Errorf("%s: chooseFormat1Copy returned %v with IsRollingCopy %t, expected isDivergent %t", name, err, isRollingCopy, test.isDivergent)
			}
		}
	}
}

// A clone that ran only this log's nodes leaves no other evidence on the greatest's directory.
func TestLaterProcessOnOneBackupDiverges(t *testing.T) {
	replicas := []*format1.Replica{makeReplica("a", 1), makeReplica("ax", 9, 1), makeReplica("a", 1)}
	if err := chooseReplica(t, replicas, false); err == nil || !strings.Contains(err.Error(), "--rolling-copy") {
		t.Errorf("chooseFormat1Copy returned %v, expected a refusal that names --rolling-copy", err)
	}
	if err := chooseReplica(t, replicas, true); err != nil {
		t.Errorf("chooseFormat1Copy returned %v with IsRollingCopy, expected nil", err)
	}
}

func TestReplicaThatEndsBeforeTheGreatestIsNotForeign(t *testing.T) {
	trimmed := makeReplica("x", 2, 1)
	trimmed.IsFrozen, trimmed.Ancestors[0].Length, trimmed.Start, trimmed.End = false, 2, 4, 5
	if err := chooseReplica(t, []*format1.Replica{trimmed, makeReplica("ab", 1)}, false); err != nil {
		t.Errorf("chooseFormat1Copy returned %v for a backup that has missed a trim, expected nil", err)
	}
}

func TestLearnedCellsCountOnlyBesideALogOfTheSameHistory(t *testing.T) {
	const tile = 7
	learned := codec.AppendBytes(nil, append(codec.AppendFixed(nil, uint64(tile)), 0, 0, 1))
	for name, test := range map[string]struct {
		ownReplica       *format1.Replica
		expectedLogCount int
		isRefused        bool
	}{
		"same history":  {ownReplica: makeReplica("", 1), expectedLogCount: 1},
		"other history": {ownReplica: makeReplica("", 2), isRefused: true},
		"no own log":    {},
	} {
		c := newTestConverter()
		c.hasStoredState, c.compiled.Routes = true, []topology.Route{{ID: tile}}
		addDirectories(t, c, []*format1.Replica{makeReplica(""), makeReplica("", 3, 1), makeReplica("", 3, 1)})
		ownDirectory := c.directories[0]
		if clear(ownDirectory.format1Copies); test.ownReplica != nil {
			addReplica(t, c, ownDirectory, ownerID, test.ownReplica)
		}
		addReplica(t, c, ownDirectory, format1.LearnedCellsOwner, makeReplica(string(learned)))
		err := c.splitFormat1Logs()
		if logCount := len(c.format1Logs.extents); (err != nil) != test.isRefused || logCount != test.expectedLogCount {
			t.Errorf("%s: there are %d logs and the error %v, expected %d logs and isRefused %t", name, logCount, err, test.expectedLogCount, test.isRefused)
		}
	}
}
