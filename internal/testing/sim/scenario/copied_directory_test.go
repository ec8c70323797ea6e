package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

func (s uncheckedScenario) restoreCopies(images map[*sim.Node]sim.DiskImage, letters string) {
	for _, n := range s.listNodes(letters) {
		n.Machine.RestoreCopy(images[n])
	}
}

func (s uncheckedScenario) requireTokenCount(expected int) {
	s.t.Helper()
	for _, n := range s.Nodes {
		actual := len(n.Local.Tokens.List())
		s.require(actual == expected, fmt.Sprintf("%d named tokens at %s, but it has %d", expected, n.Name, actual))
	}
}

var firstClaim = claim{tile: "first", strip: "first", key: "k"}

// startWithBackup returns a cluster that has revoked a token, granted firstClaim and overwritten lossPath since the images.
func startWithBackup(t *testing.T) (uncheckedScenario, map[*sim.Node]sim.DiskImage) {
	s := startUnchecked(t, addClaimField(makeGroupFile(1, "abc xyz", "first@a")), 1)
	s.awaitOperation(s.CreateToken("stolen"))
	s.awaitOperation(s.CreateToken("gateway"))
	s.writeValue(lossPath, cell.NewText("old"))
	s.RunFor(settleTime)
	images := s.takeImages()
	s.awaitOperation(s.RevokeToken("stolen"))
	s.requireGrant(firstClaim)
	s.writeValue(lossPath, cell.NewText("new"))
	s.RunFor(settleTime)
	return s, images
}

// K286 and K262: the restored cluster accepted the revoked token, and granted the claim again.
func TestRestoreOfCopiesRevokesTokensAndBlocksClaims(t *testing.T) {
	for _, missing := range []string{"", "a", "x", "z"} {
		t.Run("missing "+missing, func(t *testing.T) {
			s, images := startWithBackup(t)
			s.restoreCopies(images, "abcxyz")
			for _, n := range s.listNodes(missing) {
				n.Machine.Wipe()
			}
			s.startAndSettle("abcxyz")
			s.requireRedundancy()
			s.requireTokenCount(0)
			s.requireShownValue(lossPath, "old")
			s.requireGrantOnlyAfterReset(firstClaim)
		})
	}
}

// K351: a tile whose restore the power cut had interrupted waited for an acceptance.
func TestInterruptedRestoreOfCopiesStillRevokesTokens(t *testing.T) {
	for delay := time.Duration(0); delay < 40*time.Millisecond; delay += 2 * time.Millisecond {
		s, images := startWithBackup(t)
		s.restoreCopies(images, "abcxyz")
		s.StartAll()
		s.RunFor(delay)
		s.cutAllPower()
		s.startAndSettle("abcxyz")
		s.RunFor(settleTime)
		s.requireRedundancy()
		s.requireTokenCount(0)
		s.requireRefusedClaim(firstClaim, node.CodeFailedPrecondition, "sheaf cluster reset-claims")
	}
}

// K350: directories without any evidence passed for originals, so their tile waited, or granted the claim again.
func TestUnmarkedCopiesJoinARestore(t *testing.T) {
	for _, unmarked := range []string{"a", "bc"} {
		t.Run(unmarked, func(t *testing.T) {
			s, images := startWithBackup(t)
			s.restoreCopies(images, "abcxyz")
			for _, n := range s.listNodes(unmarked) {
				n.Machine.RestoreUnmarkedCopy(images[n])
			}
			s.startAndSettle("abcxyz")
			s.requireRedundancy()
			s.requireShownValue(lossPath, "old")
			s.requireGrantOnlyAfterReset(firstClaim)
		})
	}
}

// K350: nothing shows that b and c run on images, so the tile repaired a, and granted the claim again.
func TestOneCopyBesideImagesBlocksClaimsAfterALossOfTheClusterState(t *testing.T) {
	for _, copied := range []string{"axyz", "axy"} {
		t.Run(copied, func(t *testing.T) {
			s, images := startWithBackup(t)
			for _, n := range s.Nodes {
				n.Machine.RollBack(images[n])
			}
			s.restoreCopies(images, copied)
			s.startAndSettle("abcxyz")
			s.RunFor(settleTime)
			s.acceptDataLoss()
			s.requireRedundancy()
			s.requireGrantOnlyAfterReset(firstClaim)
		})
	}
}

func TestOneCopyIsRepairedWithoutAnOperator(t *testing.T) {
	for _, name := range strings.Split("abcxyz", "") {
		t.Run(name, func(t *testing.T) {
			s, images := startWithBackup(t)
			s.cutAllPower()
			s.restoreCopies(images, name)
			s.startAndSettle("abcxyz")
			s.requireRedundancy()
			s.requireTokenCount(1)
			s.requireShownValue(lossPath, "new")
			s.requireGrant(claim{tile: "first", strip: "first", key: "other"})
		})
	}
}

// K253: c was elected without the latest write.
func TestCopyBesideAnEmptyDiskWaitsForTheOperator(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"), 1)
	s.writeValue(lossPath, cell.NewText("old"))
	s.RunFor(settleTime)
	images := s.takeImages()
	withheld := intercept[wire.Append](s.scenario, nil, s.GetNode("c"))
	s.writeValue(lossPath, cell.NewText("new"))
	s.restoreCopies(images, "b")
	s.GetNode("a").Machine.Wipe()
	s.remove(withheld)
	s.startAndSettle("ab")
	s.RunFor(settleTime)
	s.requireWaitForAcceptance("c")
	s.acceptDataLoss()
	s.requireShownValue(lossPath, "old")
}

// K9: the later log of a undid the restore. If it has excluded c, only b is among its voters.
func TestDirectoryThatWasNotRestoredWinsNoElectionAgainstCopies(t *testing.T) {
	for _, isExcluded := range []bool{false, true} {
		t.Run(fmt.Sprint("excluded ", isExcluded), func(t *testing.T) {
			s, images := startWithBackup(t)
			if isExcluded {
				s.GetNode("c").Crash()
				s.RunFor(settleTime)
			}
			s.cutAllPower()
			s.restoreCopies(images, "bcxyz")
			s.startAndSettle("abcxyz")
			s.RunFor(settleTime)
			s.requireWaitForAcceptance("a")
			s.restoreCopies(images, "a")
			s.startAndSettle("a")
			s.requireRedundancy()
			s.requireShownValue(lossPath, "old")
		})
	}
}

func TestCopiesOfOneTileInACurrentClusterWaitForTheOperator(t *testing.T) {
	s, images := startWithBackup(t)
	s.restoreCopies(images, "abc")
	s.startAndSettle("abc")
	s.RunFor(settleTime)
	s.requireWaitForAcceptance("a")
	s.acceptDataLoss()
	s.requireTokenCount(1)
	s.requireGrantOnlyAfterReset(firstClaim)
}

// K179: p served its private strip without the request, whose shared cell the others held.
func TestRestoredTileWaitsForEveryMemberOfItsStrips(t *testing.T) {
	for _, isWide := range []bool{false, true} {
		t.Run(fmt.Sprint("wide ", isWide), func(t *testing.T) {
			s := startSplitScenario(t, isWide, version.Highest)
			s.restoreAroundRequest(cell.NewText("new"), settleTime)
			s.restoreCopies(s.takeImages(), "abcxyz")
			partition := s.cutGossip("ax")
			for range 2 {
				s.cutAllPower()
				s.StartAll()
				s.RunFor(2 * settleTime)
				_, err := s.tryReadAt(s.GetOwner("p"), splitPrivatePath)
				s.require(strings.Contains(fmt.Sprint(err), "waits for every other tile"), fmt.Sprintf("p to wait for its neighbours, but got %v", err))
			}
			s.remove(partition)
			s.RunFor(time.Minute)
			detail := s.describeWait(s.GetOwner("p"), "p")
			s.require(strings.Contains(detail, "its log lacks writes"), fmt.Sprintf("p to have found the write, but it reports %q", detail))
			s.require(slices.Equal(s.acceptDataLoss("p"), []string{"p"}), "p to have waited")
			s.requireServiceAfterAcceptance("new")
		})
	}
}

func TestVerifiedRestoreNeedsNoNeighbourAgain(t *testing.T) {
	s := startSplitScenario(t, true, version.Highest)
	s.restoreCopies(s.takeImages(), "abcxyz")
	s.startAndSettle("abcxyz")
	s.requireRedundancy()
	s.RunFor(settleTime)
	s.cutAllPower()
	s.StartAll()
	for _, n := range s.listNodes("xyz") {
		n.Crash()
	}
	s.RunFor(2 * settleTime)
	s.writeValue(splitPrivatePath, cell.NewText("new"))
}

// startWithLostClaim returns a cluster whose tile "first" waits at a for an acceptance, and lacks the grant of firstClaim.
func startWithLostClaim(t *testing.T, isOwnerRestarted bool) uncheckedScenario {
	s := startUnchecked(t, addClaimField(makeGroupFile(1, "abc xyz", "first@a")), 1)
	s.isolate(s.GetNode("a"))
	s.electFor("first", s.GetNode("b"))
	s.requireGrant(firstClaim)
	s.GetNode("b").Crash()
	s.GetNode("c").Crash()
	s.RunFor(settleTime)
	if isOwnerRestarted {
		s.GetNode("a").Crash()
		s.GetNode("a").Start()
	}
	s.Network.Heal()
	s.wipeAndStart("bc")
	return s
}

// K262: an owner that still ran kept its owner epoch, and never recorded the loss.
func TestAcceptanceAtARunningOwnerBlocksClaims(t *testing.T) {
	s := startWithLostClaim(t, false)
	s.require(isOwner(s.GetNode("a"), "first"), "a to know of no successor")
	s.acceptDataLoss()
	s.requireRedundancy()
	s.requireGrantOnlyAfterReset(firstClaim)
}

// K262: the accepted epoch ended the evidence of the loss, and only its owner's process knew of the acceptance.
func TestRestartAfterAnAcceptanceKeepsClaimsBlocked(t *testing.T) {
	s := startWithLostClaim(t, true)
	s.recordAcceptedLoss()
	withheld := intercept[wire.Append](s.scenario, nil, nil)
	s.callForAcceptance()
	s.RunFor(time.Second)
	s.cutAllPower()
	s.remove(withheld)
	s.startAndSettle("abcxyz")
	s.requireRedundancy()
	s.requireGrantOnlyAfterReset(firstClaim)
}

// K262: the acceptance took effect although the controller never learned of it, so the next deciding tile granted the claim again.
func TestAcceptanceWaitsUntilTheClusterStateBlocksClaims(t *testing.T) {
	s := startWithLostClaim(t, true)
	accepted, unrecorded := s.callForAcceptance()
	s.require(len(accepted) == 0 && slices.Contains(unrecorded, "first"), fmt.Sprintf("only unrecorded tiles, but got %q and %q", accepted, unrecorded))
	s.requireWaitForAcceptance("a")
}

func TestAcceptedLossOfTheClusterStateRevokesTokens(t *testing.T) {
	s, _ := startWithBackup(t)
	s.cutAllPower()
	s.GetNode("x").Machine.Wipe()
	s.GetNode("y").Machine.Wipe()
	s.startAndSettle("abcxyz")
	s.RunFor(settleTime)
	s.require(len(s.acceptDataLoss()) > 0, "the cluster state to have waited")
	s.requireRedundancy()
	s.requireTokenCount(0)
}
