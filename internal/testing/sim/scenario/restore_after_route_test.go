package scenario

import (
	"errors"
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// K363: the route of a claim that never reached its deciding tile counted as a write once the log was loaded.
func TestRouteOfAnUndecidedClaimDoesNotPreventARestore(t *testing.T) {
	source := startUnchecked(t, addClaimField(makeEastFile(1)), 1)
	snapshot, err := source.SaveSnapshot()
	source.require(err == nil, fmt.Sprint("a snapshot, but: ", err))
	saved := savedCluster{scenario: source.scenario, source: snapshot}
	s := startUnchecked(t, saved.makeTargetFile(), 1)

	owner := s.GetOwner("west")
	key := resolveKey(owner, "west/line/"+claimField.Name+"/k")
	write := node.Write{Key: key, Value: cell.NewText("west"), HasPrecondition: true}
	request := &node.WriteRequest{Tile: key.Strip.Tile, Writes: []node.Write{write}, Producer: presentClaimant, Sequence: 1}
	var refusal *node.Error
	request.Done = func(_ node.WriteResults, failure error) { refusal, _ = errors.AsType[*node.Error](failure) }
	owner.Submit(func(machine *node.Node) { machine.Write(request) })
	s.RunFor(settleTime)
	s.require(refusal != nil && refusal.Decider != 0, "the tile to name the deciding one")

	err = s.restoreWithHook(saved, nil)
	s.require(err == nil, fmt.Sprint("the restore to succeed, but: ", err))
}
