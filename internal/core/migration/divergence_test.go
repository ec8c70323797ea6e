package migration

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// makeWitness returns a replica with log, whose epoch and ancestors have nonces.
func makeWitness(log string, nonces ...uint64) *witness {
	return &witness{node: &topology.Peer{}, reply: &summary{end: uint64(len(log)), nonces: nonces}, data: []byte(log)}
}

func TestLogOfAClusterThatWasStartedFromACopyDiverges(t *testing.T) {
	for name, c := range map[string]struct {
		// The first is the greatest.
		witnesses   []*witness
		isDivergent bool
	}{
		"clone with other writes":          {[]*witness{makeWitness("ax", 9, 1), makeWitness("ab", 2, 1), makeWitness("ab", 2, 1)}, true},
		"clone without writes":             {[]*witness{makeWitness("a", 9, 1), makeWitness("ab", 2, 1), makeWitness("ab", 2, 1)}, true},
		"clone of an idle cluster":         {[]*witness{makeWitness("ax", 9, 1), makeWitness("a", 2, 1), makeWitness("a", 2, 1)}, true},
		"clone of a running cluster":       {[]*witness{makeWitness("ax", 9, 1), makeWitness("ab", 1), makeWitness("ab", 1)}, true},
		"clone of a running, idle cluster": {[]*witness{makeWitness("ax", 9, 1), makeWitness("a", 1), makeWitness("a", 1)}, true},
		"clone beside a lost disk":         {[]*witness{makeWitness("a", 9, 1), makeWitness("ab", 2, 1), makeWitness("")}, true},
		"two clones":                       {[]*witness{makeWitness("ax", 9, 1), makeWitness("ax", 9, 1), makeWitness("ab", 2, 1)}, true},
		"abort that reached no backup":     {[]*witness{makeWitness("a", 1, 1), makeWitness("ab", 1), makeWitness("ab", 1)}, false},
		"restart that reached no backup":   {[]*witness{makeWitness("a", 2, 1), makeWitness("a", 1), makeWitness("ab", 1)}, false},
		"restart with an empty log":        {[]*witness{makeWitness("", 2, 1), makeWitness("", 1), makeWitness("", 1)}, false},
		"old copy with an aborted record":  {[]*witness{makeWitness("ac", 2, 1), makeWitness("ac", 2, 1), makeWitness("ab", 1)}, false},
		"old copy with an abandoned epoch": {[]*witness{makeWitness("ac", 3, 1), makeWitness("ac", 3, 1), makeWitness("a", 2, 1)}, false},
	} {
		r := &recovery{witnesses: c.witnesses, greatest: c.witnesses[0]}
		limitToCommonRange(r)
		if err := r.checkHistory(); (err != nil) != c.isDivergent {
			t.Errorf("%s: checkHistory returned %v, expected isDivergent %t", name, err, c.isDivergent)
		}
	}
}

func TestOwnersReplicaMustBeAPrefixOfALaterProcess(t *testing.T) {
	for ownLog, isDivergent := range map[string]bool{"": false, "a": false, "ax": false, "ab": true, "axb": true} {
		own, greatest := makeWitness(ownLog, 1), makeWitness("ax", 9, 1)
		r := &recovery{witnesses: []*witness{own, greatest, makeWitness("ax", 9, 1)}, greatest: greatest}
		limitToCommonRange(r)
		if err := r.checkHistory(); (err != nil) != isDivergent {
			t.Errorf("own log %q: checkHistory returned %v, expected isDivergent %t", ownLog, err, isDivergent)
		}
	}
}

// limitToCommonRange leaves each witness the bytes that a recovery would fetch.
func limitToCommonRange(r *recovery) {
	for _, w := range r.witnesses {
		w.fetchEnd = min(w.reply.end, r.greatest.reply.end)
		w.data = w.data[:w.fetchEnd]
	}
}

// A clone that ran only this log's nodes leaves no other evidence on the greatest's directory.
func TestLaterProcessOnOneBackupDiverges(t *testing.T) {
	greatest := makeWitness("ax", 9, 1)
	r := &recovery{witnesses: []*witness{makeWitness("a", 1), greatest, makeWitness("a", 1)}, greatest: greatest}
	if limitToCommonRange(r); r.checkHistory() == nil {
		t.Error("checkHistory accepted a log that only one backup holds")
	}
}
