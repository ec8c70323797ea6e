package main

import (
	"cmp"
	"context"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// busyCity is a healthy cluster whose 40,000 rounds take 2 s in all.
type busyCity struct {
	sheafv1connect.UnimplementedSheafServiceHandler
}

func (busyCity) GetTopology(context.Context, *sheafv1.GetTopologyRequest) (*sheafv1.GetTopologyResponse, error) {
	return &sheafv1.GetTopologyResponse{ClusterId: "city", Generation: 1}, nil
}

func (busyCity) GetClusterStatus(_ context.Context, request *sheafv1.GetClusterStatusRequest) (*sheafv1.GetClusterStatusResponse, error) {
	const overlapCount, roundsPerMs = 40_000, 20
	agreedCount := min(overlapCount, roundsPerMs*cmp.Or(request.TimeoutMs, 200))
	return &sheafv1.GetClusterStatusResponse{OverlapCount: overlapCount, UnsettledOverlapCount: overlapCount - agreedCount, RedundancyRestored: true}, nil
}

func runStatusAgainst(t *testing.T, cluster sheafv1connect.SheafServiceHandler, flags ...string) (string, error) {
	_, handler := sheafv1connect.NewSheafServiceHandler(cluster)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	var output strings.Builder
	command := newStatusCommand()
	command.SetArgs(append(flags, "--address", server.Listener.Addr().String()))
	command.SetOut(&output)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestStatusWaitsForTheRoundsOfALargeCluster(t *testing.T) {
	if output, err := runStatusAgainst(t, busyCity{}); err != nil || !strings.Contains(output, "40000 of 40000") {
		t.Errorf("status gave error %v and %s, expected every overlap agreed", err, output)
	}
}

// distantCluster is a healthy cluster whose round trips take 400 ms.
type distantCluster struct {
	sheafv1connect.UnimplementedSheafServiceHandler
}

func (distantCluster) GetTopology(context.Context, *sheafv1.GetTopologyRequest) (*sheafv1.GetTopologyResponse, error) {
	return &sheafv1.GetTopologyResponse{ClusterId: "distant", Generation: 1, Nodes: []*sheafv1.NodeRoute{{Name: "n0", Machine: "m0"}}}, nil
}

func (distantCluster) GetClusterStatus(_ context.Context, request *sheafv1.GetClusterStatusRequest) (*sheafv1.GetClusterStatusResponse, error) {
	return &sheafv1.GetClusterStatusResponse{MachineCount: 3, Controller: &sheafv1.ControllerStatus{Node: "n0"}, RedundancyRestored: request.TimeoutMs > 400}, nil
}

func TestStopAdviceWaitsForALongRoundTrip(t *testing.T) {
	if _, err := runStatusAgainst(t, distantCluster{}, "--can-stop", "m0"); err != nil {
		t.Error(err)
	}
}

func TestStatusWarnsAboutTwoMachines(t *testing.T) {
	for machineCount, expected := range map[uint32]string{2: "data only .warning", 3: "yes\n"} {
		var output strings.Builder
		err := printClusterStatus(&output, &sheafv1.GetClusterStatusResponse{RedundancyRestored: true, MachineCount: machineCount})
		if err != nil || !regexp.MustCompile("redundancy restored +"+expected).MatchString(output.String()) {
			t.Errorf("%d machines gave error %v and %s, expected %q", machineCount, err, &output, expected)
		}
	}
}

func TestStatusWithoutAControllerDoesNotCallTilesServed(t *testing.T) {
	var output strings.Builder
	err := printClusterStatus(&output, &sheafv1.GetClusterStatusResponse{
		TileCount: 1, OwnerlessTiles: []string{"west"}, Revision: 1,
		Controller: &sheafv1.ControllerStatus{Revision: 1, Replicas: []string{"n0", "n1", "n2"}},
	})
	if actual := output.String(); err != nil || !strings.Contains(actual, "it needs two of n0, n1, n2") || strings.Contains(actual, "served") {
		t.Errorf("status gave error %v and %s, expected the controller's nodes and no claim that tiles are served", err, actual)
	}
}

func TestEnergyOfUnsettledOverlapsIsALowerBound(t *testing.T) {
	var output strings.Builder
	err := printClusterStatus(&output, &sheafv1.GetClusterStatusResponse{OverlapCount: 2, UnsettledOverlapCount: 2, Energy: 9})
	if err != nil || !strings.Contains(output.String(), "at least 9 ") {
		t.Errorf("error is %v and output is\n%s\nexpected an energy of at least 9", err, &output)
	}
}

// refusingCluster has a dead node, and one that refuses the caller's token.
type refusingCluster struct{ distantCluster }

func (refusingCluster) GetClusterStatus(context.Context, *sheafv1.GetClusterStatusRequest) (*sheafv1.GetClusterStatusResponse, error) {
	return &sheafv1.GetClusterStatusResponse{NodeCount: 5, UnreachableNodes: []string{"n1", "n2"}, RefusingNodes: []string{"n2"}}, nil
}

func TestStatusTellsARefusedTokenFromADeadNode(t *testing.T) {
	for _, flags := range [][]string{{"--wait", "--timeout", "0s"}, {"--can-restart", "m0"}, {"--can-stop", "m0"}} {
		output, err := runStatusAgainst(t, refusingCluster{}, flags...)
		if !regexp.MustCompile(`no answer from +n1\ntoken refused by +n2\n`).MatchString(output) {
			t.Errorf("status %v printed %s, expected n1 as silent and n2 as refusing", flags, output)
		}
		if err == nil || !strings.Contains(err.Error(), `nodes ["n2"] run, but refuse this token`) {
			t.Errorf("status %v gave error %v, expected the refusal of n2", flags, err)
		}
	}
}
