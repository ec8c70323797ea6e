package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// maxRetryDelay is a few round trips, and far below the backoff of a request that has been unanswered for 700 ms.
const maxRetryDelay = 50 * time.Millisecond

// beginAddingField returns once node a has installed a generation with one more field.
func (s uncheckedScenario) beginAddingField() {
	file := makeGroupFile(2, "abc def", "depot@a")
	file.Fields = append(file.Fields, topology.FieldSpec{Name: "added", Type: "text"})
	s.beginApply(file)
	s.waitUntil("a to install the generation", func() bool { return s.GetNode("a").Local.Generation == 2 })
}

func TestAppendIsRepeatedOnceItsBackupHasTheRevision(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc def", "depot@a"), 1)
	rules := []*rule{s.withholdState(s.GetNode("b")), s.withholdState(s.GetNode("c"))}
	s.beginAddingField()
	isCommitted := false
	s.submitTexts(textBatch{"depot", "depot", 0, 1, 4}, func(err error) { isCommitted = err == nil })
	s.RunFor(700 * time.Millisecond)
	s.require(!isCommitted, "the write to wait for a backup")
	s.remove(rules...)
	s.deliver(rules[0])
	s.require(s.RunUntil(maxRetryDelay, func() bool { return isCommitted }), "the write to commit")
}

func TestRevisionIsRequestedElsewhereOnceItsSourceIsSilent(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc def", "depot@a"), 1)
	source, other, lagging := s.GetNode("a"), s.GetNode("b"), s.GetNode("c")
	s.Network.Block(s.listNodes("bdef"), s.listNodes("c"))
	requests := intercept[wire.StateRequest](s.scenario, lagging, source)
	s.beginAddingField()
	s.waitUntil("b to install the generation, and c to ask for it", func() bool { return other.Local.Generation == 2 && requests.hasMatched() })
	source.Crash()
	s.waitUntil("c to back off", func() bool { return len(requests.packets) >= 5 })
	s.Network.Heal()
	receivedBytes := countReceivedBytes(lagging)
	s.waitUntil("c to hear from another node", func() bool { return countReceivedBytes(lagging) > receivedBytes })
	s.require(s.RunUntil(maxRetryDelay, func() bool { return lagging.Local.Generation == 2 }), "c to install the generation")
}
