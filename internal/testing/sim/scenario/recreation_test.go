package scenario

import (
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// No process survives to remember the owner epoch of the coordinator west. Each restart skips 256 epochs.
func TestVersionsRiseAfterRecreationInAStoppedCluster(t *testing.T) {
	// The last group has the cluster state.
	for _, groups := range []string{"abc def", "def abc"} {
		for _, restartCount := range []int{0, 1, 20} {
			t.Run(fmt.Sprintf("%s, %d restarts", groups, restartCount), func(t *testing.T) {
				s := startUnchecked(t, addOverlaps(makeGroupFile(1, groups, "west@a", "east@d"), "border", "west-east"), 1)
				for range restartCount {
					s.cutAllPower()
					s.startAndSettle("abcdef")
				}
				s.Options.Configure = withoutBalancing(func(config *node.Config) { config.RecreateLostLogs = true })
				for _, value := range []string{"first loss", "second loss"} {
					s.writeValue("east/border/note/key", cell.NewText(value))
					s.RunFor(settleTime)
					lostVersion := s.readOverlap("east", "west-east").Version
					s.require(lostVersion != 0, "agreement before the "+value)
					s.cutAllPower()
					for _, n := range s.listNodes("abc") {
						n.Machine.Wipe()
					}
					s.startAndSettle("abcdef")
					s.requireRedundancy()
					version := s.readOverlap("east", "west-east").Version
					s.require(version > lostVersion, fmt.Sprintf("a version above %d after the %s, but it is %d", lostVersion, value, version))
					s.requireShownValue("west/border/note/key", value)
				}
			})
		}
	}
}
