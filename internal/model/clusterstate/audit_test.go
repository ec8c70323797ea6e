package clusterstate

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

// makeAccessHistory returns consecutive states that create and revoke tokens, record entries with patches, or do neither.
func makeAccessHistory(t *testing.T, count int) []*State {
	random, states := rand.New(rand.NewPCG(1, 2)), makeHistory(t)[3:4]
	for range count {
		next := states[len(states)-1].BeginRevision()
		entry := AuditEntry{Revision: next.Revision, Time: time.UnixMilli(1).UTC(), Author: Author{"admin", "host:1"}, Action: "action"}
		name := fmt.Sprint(random.IntN(20))
		switch choice := random.IntN(10); {
		case choice == 0:
		case choice < 4:
			entry.Undo = make([]byte, 1+random.IntN(100)*random.IntN(2)*(MaxUndoBytes/4000))
			next.AuditTrail = next.AuditTrail.Append(entry)
		case next.Tokens.FindByName(name) != nil:
			next.Tokens, next.AuditTrail = next.Tokens.Remove(name, next.Revision), next.AuditTrail.Append(entry)
		default:
			scope := access.NewScope([]string{"a", "b"}[:random.IntN(3)], []access.Label{{Key: "k", Value: "v"}}[:random.IntN(2)])
			token := &access.Token{Name: name, Role: access.RoleWrite, Scope: scope, Revision: next.Revision, Hash: access.HashSecret(name)}
			token.CreatedAt = entry.Time
			next.Tokens, _ = next.Tokens.Add(token)
			next.AuditTrail = next.AuditTrail.Append(entry)
		}
		states = append(states, next)
	}
	return states
}

func TestIncrementalSectionsGiveTheSendersState(t *testing.T) {
	random, states := rand.New(rand.NewPCG(3, 4)), makeAccessHistory(t, 2*MaxAuditEntryCount)
	for range 300 {
		targetIndex := 1 + random.IntN(len(states)-1)
		baseIndex := targetIndex - 1 - random.IntN(1+random.IntN(targetIndex))
		from := states[max(baseIndex-random.IntN(3), 0)].Revision * uint64(min(random.IntN(10), 1))
		actual, err := states[baseIndex].ApplyDelta(states[targetIndex].AppendDelta(nil, from))
		expected := states[targetIndex]
		if err != nil || !reflect.DeepEqual(actual.Tokens, expected.Tokens) || !reflect.DeepEqual(actual.AuditTrail, expected.AuditTrail) {
			t.Fatalf("the delta from %d takes state %d to another than state %d, with error %v", from, baseIndex, targetIndex, err)
		}
	}
}

func TestDeltaOmitsUnchangedTokensAndEntries(t *testing.T) {
	states := makeAccessHistory(t, 2*MaxAuditEntryCount)
	first, last := states[0], states[len(states)-1]
	expected := len(first.BeginRevision().AppendDelta(nil, first.Revision))
	const revisionBytes = 2
	if actual := len(last.BeginRevision().AppendDelta(nil, last.Revision)); actual > expected+revisionBytes {
		t.Errorf("an empty revision takes %d bytes, expected %d as without tokens and entries", actual, expected)
	}
	if len(last.AuditTrail) != MaxAuditEntryCount {
		t.Errorf("the trail has %d entries, expected %d", len(last.AuditTrail), MaxAuditEntryCount)
	}
}

func TestWholeStateReplacesTokensOfAnotherHistory(t *testing.T) {
	states := makeAccessHistory(t, 50)
	restored := states[0].BeginRevisionAfterGap(0, nil)
	actual, err := states[50].ApplyDelta(restored.AppendDelta(nil, states[50].Revision))
	if err != nil || actual.Tokens != nil || actual.AuditTrail != nil {
		t.Errorf("the state has tokens %v and %d entries, with error %v, expected none", actual.Tokens, len(actual.AuditTrail), err)
	}
}

func TestAuditTrailBoundsDetailsAndPatches(t *testing.T) {
	trail := AuditTrail{}.Append(AuditEntry{Revision: 1, Detail: strings.Repeat("é", maxDetailBytes), Undo: []byte{1}})
	if size := len(trail[0].Detail); size > maxDetailBytes {
		t.Errorf("the detail has %d bytes, expected at most %d", size, maxDetailBytes)
	}
	next := trail.Append(AuditEntry{Revision: 2, Undo: make([]byte, MaxUndoBytes)})
	if next[0].Undo != nil || next[1].Undo == nil || trail[0].Undo == nil {
		t.Error("expected only the new trail to lose only its earlier patch")
	}
}
