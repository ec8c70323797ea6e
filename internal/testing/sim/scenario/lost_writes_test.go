package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

const (
	splitPrivatePath = "p/p/note/key"
	splitSharedPath  = "p/line/note/key"
)

// startSplitScenario returns the line s - p - q, in which p is on a, b and c. If isWide is set, a tile r also has the strip of p and q.
func startSplitScenario(t *testing.T, isWide bool, clusterVersion version.Cluster) uncheckedScenario {
	t.Helper()
	file := addOverlaps(addOverlaps(makeGroupFile(1, "abc xyz", "p@a", "q@x", "r@y", "s@z"), "line", "p-q"), "spur", "p-s")
	if isWide {
		addOverlaps(file, "line", "q-r")
	}
	s := startAtVersion(t, file, 1, clusterVersion)
	s.writeValue(splitPrivatePath, cell.NewText("old"))
	s.writeValue(splitSharedPath, cell.NewText("old"))
	s.RunFor(settleTime)
	return s
}

// restoreAroundRequest restores copies of a, b and c from before a request of p, and copies of the others from delay after it.
func (s uncheckedScenario) restoreAroundRequest(sharedValue cell.Value, delay time.Duration) {
	s.t.Helper()
	images := s.takeImages()
	writes := []node.Write{s.makeWrite(splitPrivatePath, "new"), s.makeWrite(splitSharedPath, "")}
	writes[1].Value = sharedValue
	_, err := s.submitRequest(node.WriteRequest{Writes: writes})
	s.require(err == nil, fmt.Sprintf("the request to be acknowledged, but it returned: %v", err))
	s.RunFor(delay)
	for _, n := range s.listNodes("xyz") {
		images[n] = n.Machine.TakeImage()
	}
	s.restoreImages(images)
}

func (s uncheckedScenario) requireStopForLostWrites() {
	s.t.Helper()
	s.RunFor(2 * settleTime)
	owner := s.GetOwner("p")
	_, readError := s.tryReadAt(owner, splitPrivatePath)
	_, writeError := s.tryWriteAt(owner, splitSharedPath, cell.NewText("refused"))
	for _, message := range []string{fmt.Sprint(readError), fmt.Sprint(writeError), s.describeWait(owner, "p")} {
		s.require(strings.Contains(message, "accept-data-loss"), fmt.Sprintf("the advice to accept the loss, but got %q", message))
	}
	s.require(s.readOverlap("q", "p-q").Version == 0 && s.readOverlap("s", "p-s").Version == 0, "every overlap of p to be unsettled")
}

func (s uncheckedScenario) requireServiceAfterAcceptance(expectedShared string) {
	s.t.Helper()
	s.RunFor(2 * settleTime)
	s.require(s.readOverlap("q", "p-q").Version != 0 && s.readOverlap("s", "p-s").Version != 0, "every overlap of p to be agreed")
	s.requireShownValue(splitPrivatePath, "old")
	s.requireShownValue(splitSharedPath, expectedShared)
	s.writeValue("p/p/note/other", cell.NewText("accepted"))
}

// K179: p got the shared cell of its request back from q, without the private one, and reported it as agreed.
func TestTileStopsIfANeighbourHoldsAWriteThatItsLogLacks(t *testing.T) {
	for name, test := range map[string]struct {
		isWide         bool
		clusterVersion version.Cluster
		value          cell.Value
		delay          time.Duration
		expectedShared string
	}{
		"border":                  {false, version.Highest, cell.NewText("new"), settleTime, "new"},
		"wide strip":              {true, version.Highest, cell.NewText("new"), settleTime, "new"},
		"before the finalization": {true, version.Lowest, cell.NewText("new"), settleTime, "new"},
		"purged delete":           {false, version.Highest, cell.Deleted, 2 * time.Minute, "absent"},
	} {
		t.Run(name, func(t *testing.T) {
			s := startSplitScenario(t, test.isWide, test.clusterVersion)
			s.restoreAroundRequest(test.value, test.delay)
			s.StartAll()
			s.requireStopForLostWrites()
			s.cutAllPower()
			s.StartAll()
			s.requireStopForLostWrites()
			s.require(len(s.acceptDataLoss("q")) == 0, "no acceptance for another tile")
			s.require(slices.Equal(s.acceptDataLoss(), []string{"p"}), "only p to have waited")
			if test.clusterVersion == version.Lowest {
				// The tile serves at this version, but its wide strip is agreed only from the finalization on (K266).
				s.RunFor(2 * settleTime)
				s.requireShownValue(splitSharedPath, test.expectedShared)
				s.writeValue("p/p/note/other", cell.NewText("unfinalized"))
				s.finalizeUpgrade()
			}
			s.requireServiceAfterAcceptance(test.expectedShared)
		})
	}
}

// While it is alone, p has a delete of its own to purge. A higher cutoff would make the floor of q look like any other.
func TestTileNoticesAPurgedDeleteWhenItsNeighbourStartsLate(t *testing.T) {
	s := startSplitScenario(t, false, version.Highest)
	s.restoreAroundRequest(cell.Deleted, 2*time.Minute)
	partition := s.cutGossip("ax")
	s.StartAll()
	s.RunFor(2 * settleTime)
	s.writeValue("p/line/note/raises_the_target", cell.Deleted)
	s.RunFor(2 * time.Minute)
	s.remove(partition)
	s.RunFor(time.Minute)
	s.requireStopForLostWrites()
}

func TestAcceptanceOfLostWritesOutlastsARestart(t *testing.T) {
	s := startSplitScenario(t, false, version.Highest)
	s.restoreAroundRequest(cell.NewText("new"), settleTime)
	s.StartAll()
	s.requireStopForLostWrites()
	partition := s.cutGossip("ax")
	s.acceptDataLoss()
	s.cutAllPower()
	s.remove(partition)
	s.StartAll()
	s.requireServiceAfterAcceptance("new")
}
