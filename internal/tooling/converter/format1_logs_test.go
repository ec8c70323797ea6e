package converter

import (
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/spill"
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

// chooseReplica takes the replicas of one node's log, each from its own directory.
func chooseReplica(t *testing.T, replicas []*format1.Replica) error {
	c := &converter{store: spill.NewStore(new(spill.MemoryFile)), compiled: &topology.Topology{File: new(topology.File)}}
	var copies []*format1Copy
	for index, replica := range replicas {
		extent, err := c.store.Append(replica.Log)
		if err != nil {
			t.Fatal(err)
		}
		copies = append(copies, &format1Copy{replica, &directory{nodeName: fmt.Sprint("n", index)}, extent})
	}
	_, err := c.chooseFormat1Copy(copies)
	return err
}

func TestLogOfAClusterThatWasStartedFromACopyDiverges(t *testing.T) {
	type replicas = []*format1.Replica
	for name, test := range map[string]struct {
		// The first is on the node that wrote the log.
		replicas    replicas
		isDivergent bool
	}{
		"clone with other writes":          {replicas{makeReplica("ax", 9, 1), makeReplica("ab", 2, 1), makeReplica("ab", 2, 1)}, true},
		"clone without writes":             {replicas{makeReplica("a", 9, 1), makeReplica("ab", 2, 1), makeReplica("ab", 2, 1)}, true},
		"clone of an idle cluster":         {replicas{makeReplica("ax", 9, 1), makeReplica("a", 2, 1), makeReplica("a", 2, 1)}, true},
		"clone of a running cluster":       {replicas{makeReplica("ax", 9, 1), makeReplica("ab", 1), makeReplica("ab", 1)}, true},
		"clone beside a lost disk":         {replicas{makeReplica("a", 9, 1), makeReplica("ab", 2, 1)}, true},
		"two clones":                       {replicas{makeReplica("ax", 9, 1), makeReplica("ax", 9, 1), makeReplica("ab", 2, 1)}, true},
		"owner with another record":        {replicas{makeReplica("ab", 1), makeReplica("ax", 9, 1), makeReplica("ax", 9, 1)}, true},
		"owner with a further record":      {replicas{makeReplica("axb", 1), makeReplica("ax", 9, 1), makeReplica("ax", 9, 1)}, true},
		"empty backups of another history": {replicas{makeReplica("ax", 9), makeReplica("", 1), makeReplica("", 1)}, true},
		"owner with an empty log":          {replicas{makeReplica("", 1), makeReplica("ax", 9, 1), makeReplica("ax", 9, 1)}, false},
		"owner with a prefix":              {replicas{makeReplica("a", 1), makeReplica("ax", 9, 1), makeReplica("ax", 9, 1)}, false},
		"owner with the whole log":         {replicas{makeReplica("ax", 1), makeReplica("ax", 9, 1), makeReplica("ax", 9, 1)}, false},
		"abort that reached no backup":     {replicas{makeReplica("a", 1, 1), makeReplica("ab", 1), makeReplica("ab", 1)}, false},
		"restart with an empty log":        {replicas{makeReplica("", 2, 1), makeReplica("", 1), makeReplica("", 1)}, false},
		// A tail that only one replica has may be that of the one right directory beside two of a clone.
		"restart that reached no backup":   {replicas{makeReplica("a", 2, 1), makeReplica("a", 1), makeReplica("ab", 1)}, true},
		"old copy with an aborted record":  {replicas{makeReplica("ac", 2, 1), makeReplica("ac", 2, 1), makeReplica("ab", 1)}, true},
		"old copy with an abandoned epoch": {replicas{makeReplica("ac", 3, 1), makeReplica("ac", 3, 1), makeReplica("a", 2, 1)}, true},
	} {
		if err := chooseReplica(t, test.replicas); (err != nil) != test.isDivergent {
			t.Errorf("%s: chooseFormat1Copy returned %v, expected isDivergent %t", name, err, test.isDivergent)
		}
	}
}
