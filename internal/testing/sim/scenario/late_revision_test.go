package scenario

import (
	"testing"
	"time"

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
