package topology

import (
	"maps"
	"testing"
)

func TestRestoreTakesTTLStartsOnlyFromTheSource(t *testing.T) {
	const sourceStartMs, targetStartMs, restoreTimeMs = 1000, 2000, 3000
	id := NewFieldID("position")
	compileWithTTL := func(startMs uint64) *Topology {
		compiled := compileRestoreFixture(t, func(f *File) { f.Fields[0].TTLMs = new(int64(60_000)) })
		if startMs != 0 {
			compiled.Lineage.TTLStarts = map[FieldID]uint64{id: startMs}
		}
		return compiled
	}
	withoutTTL := compileRestoreFixture(t, func(*File) {})
	for name, test := range map[string]struct {
		source, target *Topology
		expected       map[FieldID]uint64
	}{
		"start at the source":  {compileWithTTL(sourceStartMs), compileWithTTL(0), map[FieldID]uint64{id: sourceStartMs}},
		"start at both":        {compileWithTTL(sourceStartMs), compileWithTTL(targetStartMs), map[FieldID]uint64{id: sourceStartMs}},
		"start at the target":  {compileWithTTL(0), compileWithTTL(targetStartMs), nil},
		"no TTL at the source": {withoutTTL, compileWithTTL(targetStartMs), map[FieldID]uint64{id: restoreTimeMs}},
		"no TTL at the target": {compileWithTTL(sourceStartMs), withoutTTL, nil},
	} {
		memberships := RestoreMemberships{listMemberships(t, test.source), listMemberships(t, test.target)}
		succession := Succession{Revision: 2, OwnerEpochOffset: 9, Time: restoreTimeMs, KeepsTTLStarts: true}
		lineage := test.target.DeriveRestoredLineage(test.source, memberships, succession, 100)
		if !maps.Equal(lineage.TTLStarts, test.expected) {
			t.Errorf("%s: TTLStarts is %v, expected %v", name, lineage.TTLStarts, test.expected)
		}
	}
}
