package daemon

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func TestStallIsLoggedWithItsPhaseAndItsCPUTime(t *testing.T) {
	const stallDuration = 2 * minStallDuration
	loop := startPacedCluster(t, loopPacer{}).loops[0]
	var output bytes.Buffer
	loop.call(func() {
		loop.stalls.logger, loop.stalls.loggedAt = slog.New(slog.NewJSONHandler(&output, nil)), 0
		for startTime := readCPUTime(); readCPUTime()-startTime < stallDuration; {
			continue
		}
	})
	var record struct{ Duration, Requests, CPU time.Duration }
	loop.call(func() { clustertest.RequireNoError(t, json.NewDecoder(&output).Decode(&record)) })
	if record.Requests < minStallDuration || record.Duration < record.Requests || record.CPU < stallDuration {
		t.Errorf("the record has %+v, expected %v of CPU time in the phase of the requests", record, stallDuration)
	}
}

func TestLateLoopAnnouncesItsLagAtOnce(t *testing.T) {
	cluster := startPacedCluster(t, loopPacer{})
	cluster.commitNote(t)
	loop := cluster.loops[0]
	clustertest.WaitUntil(t, "the node announces its lag", func() (isAnnounced bool) {
		loop.call(func() {
			loop.node.TakeDatagrams()
			now := loop.Now()
			loop.sentAt, loop.unreadSince = now, now-time.Second
			loop.sendIfLate(now)
			isAnnounced = loop.sentAt > now
		})
		return isAnnounced
	})
}
