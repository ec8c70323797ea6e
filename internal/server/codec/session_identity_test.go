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
		_, err = decodeSession(origin, successor, earlier)
		if refusal, _ := errors.AsType[*node.Error](err); refusal == nil || refusal.Code != node.CodeInvalidArgument {
			t.Errorf("the successor answers the session of the removed tile of revision %d with %v, expected invalid_argument", removedRevision, err)
		}
		if position, err := decodeSession(origin, successor, later); position != 30 || err != nil {
			t.Errorf("session %s gives position %d and error %v at the successor, expected 30", later, position, err)
		}
		if earlier >= later {
			t.Errorf("session %s sorts after %s, which is later", earlier, later)
		}
	}
}
