package agreement

import "testing"

func TestPrefetchAcceptsAnOppositeSideWithFewerStrips(t *testing.T) {
	runOnBothSides(t, func(t *testing.T, n, other *testNode) {
		n.writeKey("key", DeliveryByOverlap)
		n.endpoint.opposite, other.endpoint.backlog.Strips = other.endpoint, nil
		n.engine.local.prefetchExchanges([]*Endpoint{n.endpoint})
		if actual := n.endpoint.CountBacklogCells(); actual != 1 {
			t.Errorf("the backlog has %d cells after the prefetch, expected 1", actual)
		}
	})
}
