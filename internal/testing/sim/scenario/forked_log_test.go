package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// forkLog leaves c stopped on a copy of a discarded history, in which the tile's replicas a, b and c have restarted restartCount times
// without a controller. The nodes in restored run the present history.
func forkLog(t *testing.T, restartCount int, restored, presentValue string) uncheckedScenario {
	t.Helper()
	s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"), uint64(restartCount))
	c, images := s.GetNode("c"), s.takeImages()
	for range restartCount {
		s.cutAllPower()
		s.startAndSettle("abc")
		s.writeValue(restoredPath, cell.NewText("discarded"))
		s.RunFor(settleTime)
	}
	laterImage := c.Machine.TakeImage()
	s.restoreImages(images)
	if s.startAndSettle(restored); presentValue != "absent" {
		s.writeValue(restoredPath, cell.NewText(presentValue))
	}
	c.Machine.RollBack(laterImage)
	return s
}

func (s uncheckedScenario) requireRefusedHistory(name string) {
	s.t.Helper()
	_, detail := s.GetNode(name).StateMachine().State()
	s.require(strings.Contains(detail, "another history"), fmt.Sprintf("%s to report another history, but it reports %q", name, detail))
}

func (s uncheckedScenario) requireRecoveryAfterWipe(name, expected string) {
	s.t.Helper()
	s.GetNode(name).Machine.Wipe()
	s.StartAll()
	s.requireRedundancy()
	s.requireShownValue(restoredPath, expected)
}

// After one restart, both histories have the same epoch number.
func TestForkedLogYieldsToTheServingOne(t *testing.T) {
	for _, restartCount := range []int{1, 3, 40} {
		for _, restored := range []string{"abcxyz", "abc"} {
			for _, value := range []string{"kept", "absent"} {
				t.Run(fmt.Sprintf("%d restarts, %s restored, value %s", restartCount, restored, value), func(t *testing.T) {
					s := forkLog(t, restartCount, restored, value)
					s.startAndSettle("c")
					s.requireShownValue(restoredPath, value)
					s.requireRefusedHistory("c")
					s.writeValue(restoredPath, cell.NewText("later"))
					s.requireRecoveryAfterWipe("c", "later")
				})
			}
		}
	}
}

func TestForkedLogsThatStartTogetherElectNobody(t *testing.T) {
	for _, restartCount := range []int{1, 3, 40} {
		s := forkLog(t, restartCount, "abcxyz", "kept")
		s.cutAllPower()
		s.startAndSettle("abcxyz")
		detail := s.describeWait(s.GetNode("a"), "first")
		s.require(!s.hasOwner("first") && strings.Contains(detail, "another history"), fmt.Sprintf("the tile to wait, but it reports %q", detail))
		s.requireRecoveryAfterWipe("c", "kept")
	}
}

func TestCopyFromBeforeManyRestartsRejoins(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc", "first@a"), 1)
	c := s.GetNode("c")
	var images []sim.DiskImage
	for range 40 {
		s.cutAllPower()
		s.startAndSettle("abc")
		images = append(images, c.Machine.TakeImage())
	}
	s.writeValue(restoredPath, cell.NewText("kept"))
	for _, index := range []int{0, 20} {
		c.Machine.RollBack(images[index])
		c.Start()
		s.requireRedundancy()
		s.requireShownValue(restoredPath, "kept")
	}
}
