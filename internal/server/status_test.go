package server

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func (n *testNode) waitUntilSettled(t testing.TB, headers ...string) *sheafv1.GetClusterStatusResponse {
	var status *sheafv1.GetClusterStatusResponse
	waitUntil(t, "the cluster is settled and redundant", func() bool {
		result := n.callJSON(t, "GetClusterStatus", `{"includeOverlaps": true, "includeNodes": true}`, headers...)
		status = parseJSON(t, new(sheafv1.GetClusterStatusResponse), result.body)
		return status.Settled && status.RedundancyRestored
	})
	return status
}

func TestClusterStatusFollowsAFailure(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		cluster.west.commitWrites(t, newPositionWrite("train", 1))
		status := cluster.east.waitUntilSettled(t)
		var latencyCount uint64
		for _, count := range status.WriteLatency.Counts {
			latencyCount += count
		}
		if len(status.Nodes) != 3 || len(status.Overlaps) != 2 || status.Energy != 0 || status.CommittedWriteCount != 1 || latencyCount != 1 {
			t.Errorf("status %v, expected 3 nodes, 2 overlaps, no energy and one write", status)
		}
		if first := status.Nodes[0]; first.Node != "n0" || len(first.Backups) != 2 || first.CellCount != 1 || first.ResidentBytes == 0 || first.CpuSeconds == 0 {
			t.Errorf("node status %v, expected n0 with two backups, one cell and its resource usage", first)
		}

		cluster.west.isIsolated.Store(true)
		requireNoError(t, cluster.west.server.httpServer.Close())
		status, err := cluster.east.client.GetClusterStatus(t.Context(), new(sheafv1.GetClusterStatusRequest))
		requireNoError(t, err)
		if status.Settled || status.RedundancyRestored || !slices.Contains(status.UnreachableNodes, "n0") || status.UnsettledOverlapCount == 0 {
			t.Errorf("status %v, expected n0 unreachable and its overlap unsettled", status)
		}
	})
}

// K476. The test reports the steps in place of the paused event loop, since computation takes no time on the fake clock.
func TestSurveyDeadlineRestartsAtEachStep(t *testing.T) {
	const timeout, stepCount = 200 * time.Millisecond, 5
	const stallTimeout = timeout + eventLoopTimeout
	for lastPause, expected := range map[time.Duration]error{stallTimeout * 9 / 10: nil, stallTimeout * 11 / 10: errEventLoopStalled} {
		t.Run(lastPause.String(), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				west := startCluster(t).west
				resume, request, result := west.pauseEventLoop(t), &node.SurveyRequest{Timeout: timeout}, make(chan error, 1)
				go func() {
					_, err := west.server.runSurvey(t.Context(), request)
					result <- err
				}()
				synctest.Wait()
				for range stepCount {
					time.Sleep(stallTimeout * 9 / 10)
					request.OnStep()
				}
				time.Sleep(lastPause)
				resume()
				if actual := <-result; !errors.Is(actual, expected) {
					t.Errorf("after %d steps and a pause of %v the survey returns %v, expected %v", stepCount, lastPause, actual, expected)
				}
			})
		})
	}
}

func TestTopologyListsRoutes(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		central := startCluster(t).central
		response, err := central.client.GetTopology(t.Context(), new(sheafv1.GetTopologyRequest))
		requireNoError(t, err)
		if response.Node != "n1" || response.Nodes[1].ClientAddress != central.local.Self.ClientAddress || len(response.Tiles) != 3 ||
			response.Fields[1].Merge != "max" || response.Fields[1].Type != "number" ||
			len(response.Overlaps) != 2 || !slices.Equal(response.Overlaps[1].Tiles, []string{"west", "central"}) {
			t.Errorf("unexpected topology %v", response)
		}
	})
}

func TestHealthFollowsTheEventLoop(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		const healthPath = "/grpc.health.v1.Health/Check"
		waitUntil(t, "the node is serving", func() bool { return strings.Contains(west.sendHTTP(t, healthPath, "{}").body, `_STATUS_SERVING"`) })
		west.sendHTTP(t, healthPath, `{"service": "other"}`).checkError(t, connect.CodeNotFound, "other")
		defer west.pauseEventLoop(t)()
		if result := west.sendHTTP(t, "/readyz", ""); result.status != http.StatusServiceUnavailable || !strings.Contains(result.body, "event loop") {
			t.Errorf("/readyz gave %+v, expected status 503 and the reason", result)
		}
		if result := west.sendHTTP(t, healthPath, "{}"); !strings.Contains(result.body, "NOT_SERVING") {
			t.Errorf("the health check gave %+v, expected NOT_SERVING", result)
		}
		if result := west.sendHTTP(t, "/metrics", ""); !strings.Contains(result.body, "sheaf_event_loop_responsive 0") {
			t.Errorf("/metrics gave status %d and no stalled event loop", result.status)
		}
	})
}

func TestReflectionDescribesTheService(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		stream := grpcreflect.NewClient(west.grpcClient, west.url, connect.WithGRPC()).NewStream(t.Context())
		services, err := stream.ListServices()
		requireNoError(t, err)
		files, err := stream.FileContainingSymbol(sheafv1connect.SheafServiceName)
		requireNoError(t, err)
		if !slices.Contains(services, sheafv1connect.SheafServiceName) || files[0].GetName() != "sheaf/v1/sheaf.proto" {
			t.Errorf("services %v in file %s", services, files[0].GetName())
		}
	})
}

func TestMetricsAreDocumentedAndHoldNoRequestText(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		west.commitWrites(t, newPositionWrite("train", 1))
		west.callJSON(t, "Write", `{"tile": "from-a-request"}`)
		west.callJSON(t, "from-a-request", "{}")
		var metrics string
		waitUntil(t, "the event loop answers a scrape", func() bool {
			metrics = west.sendHTTP(t, "/metrics", "").body
			return strings.Contains(metrics, "sheaf_event_loop_responsive 1")
		})
		for _, expected := range []string{
			"sheaf_committed_writes_total 1", "sheaf_write_duration_seconds_count 1", "go_goroutines", "process_resident_memory_bytes",
			`sheaf_api_failures_total{code="not_found",method="Write"} 1`, `sheaf_node_state{state="ready"}`,
		} {
			if !strings.Contains(metrics, expected) {
				t.Errorf("/metrics lacks %q", expected)
			}
		}
		if strings.Contains(metrics, "from-a-request") {
			t.Error("a label holds text from a request")
		}

		manual, err := os.ReadFile("../../docs/operate/metrics.md")
		requireNoError(t, err)
		alerts, err := os.ReadFile("../../deploy/alerts.yml")
		requireNoError(t, err)
		for _, name := range regexp.MustCompile(`sheaf_\w+`).FindAllString(metrics+string(alerts), -1) {
			if name = regexp.MustCompile(`_(bucket|sum|count)$`).ReplaceAllString(name, ""); !strings.Contains(string(manual), fmt.Sprintf("`%s`", name)) {
				t.Errorf("docs/operate/metrics.md does not list %s", name)
			}
		}
	})
}
