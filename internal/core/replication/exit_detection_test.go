package replication

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// K226
func TestDialsOfALateOwnerAreBounded(t *testing.T) {
	const duration = 10 * time.Second
	c, dialCount := newTestCluster(t), 0
	h := c.b.host
	h.TestRefusal = func(_ *topology.Peer, done func(isRefused bool)) {
		dialCount++
		done(false)
	}
	owner := h.getContact(c.a.local.Self.ID)
	owner.state = contactSuspected
	for endTime := h.Clock.Now + duration; h.Clock.Now < endTime; h.Clock.Now += owner.getProbeInterval() {
		owner.testExit()
	}
	if expected := maxExitTestCount + int(duration/exitTestInterval); dialCount == 0 || dialCount > expected {
		t.Errorf("the backup dialed %d times in %v, expected 1 to %d", dialCount, duration, expected)
	}
}
