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
	for name, c := range map[string]struct {
		own           summary
		expectedCount int
		isRefused     bool
	}{
		"same history":  {own: summary{incarnation: 1, nonces: []uint64{1}}, expectedCount: 1},
		"other history": {own: summary{incarnation: 1, nonces: []uint64{2}}, isRefused: true},
		"no own log":    {},
	} {
		m := New(Options{Clock: new(timer.Clock), Topology: &topology.Local{}})
		m.Topology.Generation, m.replicas[learnedCellsOwner] = 1, &replica{log: learned}
		own, backup := &witness{node: &topology.Peer{}, reply: &c.own}, &witness{node: &topology.Peer{}, reply: &summary{incarnation: 2, nonces: []uint64{3, 1}}}
		r := &recovery{migrator: m, witnesses: []*witness{own, backup, {reply: backup.reply}}, greatest: backup}
		if logs, err := r.adoptGreatest(); (err != nil) != c.isRefused || len(logs) != c.expectedCount {
			t.Errorf("%s: there are %d logs and the error %v, expected %d logs and isRefused %t", name, len(logs), err, c.expectedCount, c.isRefused)
		}
	}
}

func TestReplicaWithoutNoncesIsReplayed(t *testing.T) {
	m, old := New(Options{Clock: new(timer.Clock)}), summary{incarnation: 1, start: 4, end: 6}
	if err := m.Replay(&stored.Entry{Tile: 9, Data: append(old.appendSummary(nil), "ab"...)}); err != nil || string(m.getReplica(9).log) != "ab" {
		t.Errorf("Replay returned %v and the log %q, expected \"ab\"", err, m.getReplica(9).log)
	}
}
