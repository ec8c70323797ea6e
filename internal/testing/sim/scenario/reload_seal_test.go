package scenario

import (
	"strconv"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim/promise"
)

// The cut overlap stands for a neighbour that is still reloading, so only the seal lets c accept writes.
func TestReloadSealsAStripWhoseUnloggedCellsNeedSeveralRecords(t *testing.T) {
	s := startLine(t, "m-f", noLogRewrites)
	s.awaitWrite(s.c, s.commit(s.f, borderKey))
	s.RunFor(10 * time.Millisecond)
	batch := &promise.Request{Tile: "f"}
	for index := range 1000 {
		batch.Writes = append(batch.Writes, &promise.Write{Key: promise.Key{Strip: "border", Field: "note", Name: strconv.Itoa(index)}, TextSize: 1000})
	}
	s.requireOutcome(s.checker.SubmitWrite(batch, nil), promise.OutcomeAcknowledged)
	shown := s.commit(s.f, borderKey)
	s.requireAgreed(s.beginRead(s.c, time.Second), shown)
	cut := intercept[wire.Exchange](s.scenario, nil, nil)

	file, ownerEpoch := makeLineFile("m-f"), s.c.GetOwnerEpoch("c")
	file.Generation++
	file.Overlaps[0].Strips[1].Maps = map[string][]topology.MapSpec{"peak": {{}, {Offset: 1}}}
	s.awaitOperation(s.beginApply(file))
	s.waitUntil("c to reload its tile", func() bool { return isOwner(s.c, "c") && s.c.GetOwnerEpoch("c") > ownerEpoch })
	s.requireSupersedes(shown)
	s.remove(cut)
	s.requireConvergence()
}
