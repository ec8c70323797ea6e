package scenario

import (
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// The voters are d and f. Only d stores the removal, and it never reports to the next controller.
func TestDeadHolderThatHasStoredTheRemovalIsRemoved(t *testing.T) {
	s := removeDepotWithVoterDown(t)
	s.GetNode("d").Crash()
	s.restartInTurn(s.GetController().Name)
	s.applyFile(makeGroupFile(3, "abcde xyz", "other@a"))
	s.applyFile(makeGroupFile(4, "abce xyz", "other@a"))
	addition := s.beginApply(makeGroupFile(5, "abce xyz", "other@a", "depot@b"))
	s.RunFor(stallTimeout)
	s.requireWait(addition, "--abandon-writes")
}

// The voters are d and f, so f would have a quorum with an old copy of the disk of d, which exits.
func TestNameStaysReservedForThePartnerOfAnExitedVoter(t *testing.T) {
	for _, restartsController := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts the controller: ", restartsController), func(t *testing.T) {
			s := removeDepotAndPairedVoter(t)
			if restartsController {
				s.restartInTurn(s.GetController().Name)
			}
			addition := s.beginApply(makeGroupFile(3, "abcef xyz", "other@a", "depot@b"))
			s.RunFor(stallTimeout)
			s.requireWait(addition, `["f"] may still serve the removed tile`)
			s.GetNode("f").Start()
			s.awaitOperation(addition)
		})
	}
}

// The voters are d and f. The final report of d shows that the name need not wait for e.
func TestExitedVoterReservesNoNameForAnExcludedReplica(t *testing.T) {
	s := startUnchecked(t, makeDepotFile(), 1)
	s.GetNode("e").Crash()
	s.RunFor(2 * settleTime)
	s.applyFile(makeGroupFile(2, "abcef xyz", "other@a"))
	s.requireStoppedNodes("d")
	s.applyFile(makeGroupFile(3, "abcef xyz", "other@a", "depot@b"))
	s.writeValue("depot/depot/note/k", cell.NewText("kept"))
}
