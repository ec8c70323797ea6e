package server

import (
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func (n *testNode) checkProbe(t *testing.T, path string, expectedStatus int, expectedText string) {
	t.Helper()
	if result := n.sendHTTP(t, path, ""); result.status != expectedStatus || !strings.Contains(result.body, expectedText) {
		t.Errorf("%s gave %+v, expected status %d and %q", path, result, expectedStatus, expectedText)
	}
}

func TestLivenessFollowsOnlyTheEventLoop(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		west.checkProbe(t, "/readyz?exclude=replicas", http.StatusOK, "ready")
		west.checkProbe(t, "/readyz?exclude=other", http.StatusBadRequest, `expected "replicas"`)
		west.server.getIsolationReason = func() string { return "isolated" }
		west.checkProbe(t, "/readyz", http.StatusServiceUnavailable, "isolated")
		west.checkProbe(t, "/livez", http.StatusOK, "live")
		defer west.pauseEventLoop(t)()
		west.checkProbe(t, "/livez", http.StatusServiceUnavailable, "event loop")
	})
}

func TestCallOfAnOutdatedNodeIsRefusedOnlyOnceTheLatchIsSet(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		cluster := peer.GetCluster(west.owners.Topology()).String()
		if result := west.callJSON(t, "Write", formatRequest(validWrite), "Sheaf-Cluster", cluster); result.status != http.StatusOK {
			t.Errorf("before the finalization the call gave %+v, expected success", result)
		}
		west.server.finalization.Set()
		west.callJSON(t, "Write", formatRequest(validWrite), "Sheaf-Cluster", cluster).checkRefusal(t, connect.CodeUnavailable, "previous release")
		if result := west.callJSON(t, "Write", formatRequest(validWrite)); result.status != http.StatusOK {
			t.Errorf("a client's call gave %+v, expected success", result)
		}
	})
}
