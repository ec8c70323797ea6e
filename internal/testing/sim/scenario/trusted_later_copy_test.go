package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// restoreAfterHandovers restores a and b, but not c. The nodes of backupOrder and restoreOrder leave in turn before those steps.
func restoreAfterHandovers(t *testing.T, backupOrder, restoreOrder string) (uncheckedScenario, map[*sim.Node]sim.DiskImage) {
	t.Helper()
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@c", "second@a"), 1)
	stopCluster := func(order string) {
		s.RunFor(settleTime)
		for _, n := range s.listNodes(order) {
			n.Leave(nil)
			s.waitUntil(n.Name+" to stop", func() bool { return !n.IsRunning() })
		}
		s.cutAllPower()
	}
	s.writeValue(restoredPath, cell.NewText("restored"))
	stopCluster(backupOrder)
	images := s.takeImages()
	s.startAndSettle("abc")
	s.requireRedundancy()
	s.writeValue(restoredPath, cell.NewText("later"))
	stopCluster(restoreOrder)
	s.restoreExcept("c", images)
	return s, images
}

func TestTrustedLaterCopyWinsAlthoughItHasLeftTheVoters(t *testing.T) {
	s, images := restoreAfterHandovers(t, "", "cab")
	s.requireWaitForFork()
	s.resolveLaterCopy("c", images, true)
}

// a and b elect without c if it stopped first at the backup. No node can tell whether that applies to some other tile.
func TestAdviceAboutALaterCopyWorksAfterEveryStop(t *testing.T) {
	for _, orders := range [][2]string{{"", ""}, {"", "cab"}, {"cab", ""}, {"cab", "cab"}} {
		t.Run(fmt.Sprintf("%q", orders), func(t *testing.T) {
			s, images := restoreAfterHandovers(t, orders[0], orders[1])
			requireWarning := func(isRefused bool) {
				_, detail := s.GetNode("c").StateMachine().State()
				s.require(strings.Contains(detail, "refused") == isRefused, fmt.Sprintf("c to be refused: %t, but it reports %q", isRefused, detail))
				s.require(strings.Contains(detail, "may hold the only copy") && !strings.Contains(detail, "--trust-local-disk"),
					fmt.Sprintf("c to warn of the loss and not to advise --trust-local-disk, but it reports %q", detail))
			}
			requireWarning(false)
			s.GetNode("c").Crash()
			s.RunFor(settleTime)
			s.startAndSettle("c")
			requireWarning(orders[0] != "")
			s.restoreImages(images)
			s.StartAll()
			s.requireRedundancy()
			s.requireShownValue(restoredPath, "restored")
		})
	}
}

// c stopped first at the backup, so a and b elect without it. Its log would replace a write that they have acknowledged.
func TestTrustedLaterCopyDoesNotReplaceARestoredClusterThatServes(t *testing.T) {
	s, _ := restoreAfterHandovers(t, "cab", "")
	c := s.GetNode("c")
	c.Crash()
	s.RunFor(settleTime)
	s.writeValue(restoredPath, cell.NewText("kept"))
	s.Options.Configure = withoutBalancing(func(config *node.Config) { config.TrustLocalDisk = true })
	s.startAndSettle("c")
	s.RunFor(2 * settleTime)
	s.requireRefusedHistory("c")
	s.requireShownValue(restoredPath, "kept")
}
