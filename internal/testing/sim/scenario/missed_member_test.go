package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// Neither the headers nor the placements of b and c name d, so the declaration finds no replica on its machine there.
func TestDeclarationCoversAMemberWhoseAdditionAVoterHasMissed(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc def xyz", "depot@a"), 1)
	s.writeValue(depotPath, cell.NewText("kept"))
	withheld := []*rule{s.withholdState(s.GetNode("b")), s.withholdState(s.GetNode("c"))}
	change := intercept(s.scenario, s.GetNode("a"), nil, func(request *wire.Append) bool { return request.Header.IsChanging() })
	s.beginTileMove("depot", "d")
	s.waitUntil("a to begin the change of voters", change.hasMatched)
	s.cutAllPower()
	s.remove(change)
	s.startAndSettle("abcefxyz")
	s.require(!s.hasOwner("depot"), "the tile to wait for d")
	s.declareLost("d")
	s.RunFor(time.Millisecond)
	s.remove(withheld...)
	s.RunFor(settleTime)
	s.require(s.hasOwner("depot"), "an owner after the declaration, but a reports: "+s.describeWait(s.GetNode("a"), "depot"))
	s.requireShownValue(depotPath, "kept")
}
