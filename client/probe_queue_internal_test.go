package client

import (
	"testing"
	"time"
)

// K359
func TestNoTurnGoesToADestinationWhoseProbeIsUnanswered(t *testing.T) {
	queue := &probeQueue{probes: map[*route]queuedProbe{}}
	for _, address := range []string{"a", "b", "a", "b", "c"} {
		requester := &route{}
		queue.routes = append(queue.routes, requester)
		queue.probes[requester] = queuedProbe{route: requester, destination: endpoint{address, true}, requestTime: time.Now()}
	}
	for _, expected := range []string{"a", "b", "c"} {
		probe, _ := queue.takeNextProbe()
		if probe.destination.address != expected {
			t.Fatalf("the turn goes to %q, expected %q", probe.destination.address, expected)
		}
		queue.startTurn(probe.destination)
		queue.lastTurnTime = queue.lastTurnTime.Add(-minProbeInterval)
	}
}
