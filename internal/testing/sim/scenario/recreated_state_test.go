package scenario

import (
	"fmt"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

// K335: the log was recreated from the generation of a, d, e and f, and b and c were then refused as of another history.
func TestRecreationOfTheClusterStateWaitsForTheLatestGeneration(t *testing.T) {
	const groups = "abc def xyz"
	s := startUnchecked(t, makeGroupFile(1, groups, "first@b"), 1)
	for _, n := range s.listNodes("adef") {
		n.Crash()
	}
	s.RunFor(settleTime)
	s.applyFile(addOverlaps(makeGroupFile(2, groups, "first@b", "second@c"), "line", "first-second"))
	s.writeValue(lossPath, cell.NewText("kept"))
	s.cutAllPower()
	for _, n := range s.listNodes("xyz") {
		n.Machine.Wipe()
	}
	s.Options.Configure = withoutBalancing(func(config *node.Config) { config.RecreateLostLogs = true })
	for _, n := range s.listNodes("adefxyz") {
		n.Start()
	}
	s.RunFor(4 * settleTime)
	detail := s.takeSurvey(s.GetNode("z")).Detail
	s.require(strings.Contains(detail, "every machine must answer"), fmt.Sprintf("z to name the wait, but it reports %q", detail))
	s.startAndSettle("bc")
	s.requireRedundancy()
	s.require(s.GetNode("a").Local.Generation == 2, "generation 2")
	s.requireShownValue(lossPath, "kept")
}
