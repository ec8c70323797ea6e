package codec

import (
	"errors"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestSessionIsNotAnsweredFromRemovedTile(t *testing.T) {
	const origin, headerSize = 7, 2
	makeSession := func(revision, position uint64) string {
		return string(appendSession(nil, origin, &topology.LocalTile{Name: "depot", IdentityRevision: revision}, position)[headerSize:])
	}
	for _, removedRevision := range []uint64{0, 5} {
		removed, successor := &topology.Route{Tile: "depot", IdentityRevision: removedRevision}, &topology.Route{Tile: "depot", IdentityRevision: 9}
		earlier, later := makeSession(removedRevision, 900), makeSession(9, 30)
		_, err := decodeSession(origin, removed, later)
		if refusal, _ := errors.AsType[*node.Error](err); refusal == nil || refusal.Code != node.CodeUnavailable {
			t.Errorf("the removed tile of revision %d answers its successor's session with %v, expected unavailable", removedRevision, err)
		}
		for session, expected := range map[string]uint64{earlier: 1, later: 30} {
			if position, err := decodeSession(origin, successor, session); position != expected || err != nil {
				t.Errorf("session %s gives position %d and error %v at the successor, expected %d", session, position, err, expected)
			}
		}
		if earlier >= later {
			t.Errorf("session %s sorts after %s, which is later", earlier, later)
		}
	}
}
