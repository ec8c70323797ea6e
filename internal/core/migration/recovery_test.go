package migration

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestLearnedCellsCountOnlyBesideALogOfTheSameHistory(t *testing.T) {
	const tile = 7
	learned := codec.AppendBytes(nil, append(codec.AppendFixed(nil, uint64(tile)), 0, 0, 1))
	for ownNonce, expectedCount := range map[uint64]int{1: 1, 2: 0} {
		m := New(Options{Clock: new(timer.Clock), Topology: &topology.Local{}})
		m.Topology.Generation, m.replicas[learnedCellsOwner] = 1, &replica{log: learned}
		own, backup := &witness{reply: &summary{incarnation: 1, nonces: []uint64{ownNonce}}}, &witness{reply: &summary{incarnation: 2, nonces: []uint64{3, 1}}}
		r := &recovery{migrator: m, witnesses: []*witness{own, backup, {reply: backup.reply}}, greatest: backup}
		own.node = &topology.Peer{}
		if logs, err := r.adoptGreatest(); err != nil || len(logs) != expectedCount {
			t.Errorf("with the own nonce %d there are %d logs and the error %v, expected %d logs", ownNonce, len(logs), err, expectedCount)
		}
	}
}

func TestReplicaWithoutNoncesIsReplayed(t *testing.T) {
	m, old := New(Options{Clock: new(timer.Clock)}), summary{incarnation: 1, start: 4, end: 6}
	if err := m.Replay(&stored.Entry{Tile: 9, Data: append(old.appendSummary(nil), "ab"...)}); err != nil || string(m.getReplica(9).log) != "ab" {
		t.Errorf("Replay returned %v and the log %q, expected \"ab\"", err, m.getReplica(9).log)
	}
}
