package dev

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

const exampleTopologyPath = "../../../test/testdata/topology.json"

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// devRun is a call of Run that has printed its guide.
type devRun struct {
	dashboardURL, apiAddress string
	commands                 []string
	stop                     func()
}

func newExampleOptions(t *testing.T) Options {
	t.Helper()
	return newOptions(t, exampleTopologyPath)
}

func newOptions(t *testing.T, topologyPath string) Options {
	t.Helper()
	content, err := os.ReadFile(topologyPath)
	requireNoError(t, err)
	ports := &localcluster.PortAllocator{}
	t.Cleanup(ports.Release)
	return Options{TopologyPath: clustertest.WriteTopology(t, ports, content), DataDirectory: t.TempDir()}
}

func startDev(t *testing.T, options Options) devRun {
	t.Helper()
	options.BinaryPath, options.DashboardAddress = clustertest.BuildBinary(t), "127.0.0.1:0"
	options.CommandName = options.BinaryPath
	ctx, cancel := context.WithCancel(t.Context())
	reader, writer := io.Pipe()
	result := make(chan error, 1)
	go func() {
		result <- Run(ctx, options, writer)
		writer.Close()
	}()
	run := devRun{stop: sync.OnceFunc(func() {
		cancel()
		requireNoError(t, <-result)
	})}
	t.Cleanup(run.stop)
	defer func() { go func() { _, _ = io.Copy(io.Discard, reader) }() }()
	for lines := bufio.NewScanner(reader); lines.Scan(); {
		switch first, rest, _ := strings.Cut(strings.TrimSpace(lines.Text()), " "); {
		case first == "Dashboard":
			run.dashboardURL = strings.TrimSpace(rest)
		case first == "API":
			run.apiAddress = strings.TrimSpace(rest)
		case strings.Contains(lines.Text(), options.CommandName):
			run.commands = append(run.commands, lines.Text())
		case first == "Press":
			return run
		}
	}
	t.Fatal("Run ended before the cluster was ready")
	return run
}

func runShellCommand(t *testing.T, command string) string {
	t.Helper()
	output, err := exec.Command("sh", "-c", command).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return string(output)
}

func TestPrintedCommandsWorkAndDataIsReused(t *testing.T) {
	t.Parallel()
	options := newExampleOptions(t)
	run := startDev(t, options)
	putCommand, getCommand := run.commands[0], run.commands[1]
	runShellCommand(t, putCommand)
	clustertest.WaitUntil(t, "the other tile shows my-train", func() bool { return strings.Contains(runShellCommand(t, getCommand), "my-train") })
	store, err := client.Connect(t.Context(), client.Config{Seeds: []string{run.apiAddress}})
	requireNoError(t, err)
	defer store.Close()
	clustertest.WaitUntil(t, "a train reaches central", func() bool {
		response, err := store.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: "central"})
		return err == nil && strings.Contains(response.String(), "train-1")
	})

	if err := Run(t.Context(), options, io.Discard); err == nil || !strings.Contains(err.Error(), run.apiAddress+" of node n0 is already in use") {
		t.Errorf("error of a second run is %v", err)
	}
	run.stop()
	// The second run finds its ports free only if the first left no process.
	startDev(t, options)
	if output := runShellCommand(t, getCommand); !strings.Contains(output, "my-train") {
		t.Errorf("after a restart, the tile holds:\n%s", output)
	}
}

func TestReusedDataKeepsItsAddresses(t *testing.T) {
	t.Parallel()
	options := newExampleOptions(t)
	run := startDev(t, options)
	clustertest.WaitUntil(t, "the cluster state exists", func() bool {
		return exec.Command(clustertest.BuildBinary(t), "topology", "get", "--address", run.apiAddress).Run() == nil
	})
	runShellCommand(t, run.commands[0])
	run.stop()
	options.BinaryPath, options.DashboardAddress, options.TopologyPath = clustertest.BuildBinary(t), "127.0.0.1:0", newExampleOptions(t).TopologyPath
	if err := Run(t.Context(), options, io.Discard); err == nil || !strings.Contains(err.Error(), "in its data directory") {
		t.Errorf("error of a run on other ports is %v", err)
	}
}

func TestPrintedCommandsKillAndStartAMachine(t *testing.T) {
	t.Parallel()
	options := newExampleOptions(t)
	addCredentials(t, &options)
	run := startDev(t, options)
	getCommand, killCommand, putCommand, startCommand := run.commands[1], run.commands[4], run.commands[5], run.commands[6]
	store, err := client.Connect(t.Context(), client.Config{Seeds: []string{run.apiAddress}, CredentialsDirectory: options.CredentialsDirectory})
	requireNoError(t, err)
	defer store.Close()
	waitUntilMoved := func(expectedCount int) {
		clustertest.WaitUntil(t, fmt.Sprintf("%d nodes are down and as many tiles have moved", expectedCount), func() bool {
			status, err := store.Service(run.apiAddress).GetClusterStatus(t.Context(), &sheafv1.GetClusterStatusRequest{NodesOnly: true})
			return err == nil && len(status.UnreachableNodes) == expectedCount && len(status.MovedTiles) == expectedCount && len(status.OwnerlessTiles) == 0
		})
	}
	runShellCommand(t, killCommand)
	runShellCommand(t, putCommand)
	waitUntilMoved(1)
	clustertest.WaitUntil(t, "the other tile shows my-train", func() bool { return strings.Contains(runShellCommand(t, getCommand), "my-train") })
	runShellCommand(t, startCommand)
	waitUntilMoved(0)
}

func TestStatusAndMetricsNameADegradedNode(t *testing.T) {
	t.Parallel()
	for kind, reason := range map[localcluster.FaultKind]string{
		localcluster.FaultSlowDisk: "slow_disk", localcluster.FaultFullDisk: "full_disk",
		localcluster.FaultPacketLoss: "packet_loss", localcluster.FaultClientPort: "unreachable_client_port",
	} {
		t.Run(string(kind), func(t *testing.T) {
			if err := kind.CheckSupport(); err != nil {
				t.Skipf("this host does not permit the fault: %v", err)
			}
			options := newExampleOptions(t)
			options.TrainCount = new(20)
			run, binary := startDev(t, options), clustertest.BuildBinary(t)
			dashboardFlag := " --dashboard-address " + strings.TrimSuffix(strings.TrimPrefix(run.dashboardURL, "http://"), "/")
			compiled, err := topology.LoadTopology(options.TopologyPath)
			requireNoError(t, err)
			degraded := compiled.Nodes[1]
			runShellCommand(t, fmt.Sprintf("%s dev degrade %s %s%s", binary, degraded.Machine, kind, dashboardFlag))
			clustertest.WaitUntil(t, "the status names the node and the reason", func() bool {
				output, _ := exec.Command(binary, "status", "--address", run.apiAddress).Output() // A failure prints no verdict.
				return strings.Contains(string(output), fmt.Sprintf("%s (%s)", degraded.Name, reason))
			})
			waitForMetric := func(value int) {
				line := fmt.Sprintf("sheaf_node_unhealthy{reason=%q} %d", reason, value)
				clustertest.WaitUntil(t, "the metrics have "+line, func() bool {
					response, err := clustertest.HTTPClient.Get("http://" + degraded.ClientAddress + "/metrics")
					requireNoError(t, err)
					defer response.Body.Close()
					body, err := io.ReadAll(response.Body)
					return err == nil && strings.Contains(string(body), line)
				})
			}
			// The metrics are served on the client port.
			if kind != localcluster.FaultClientPort {
				waitForMetric(1)
			}
			runShellCommand(t, binary+" dev heal"+dashboardFlag)
			waitForMetric(0)
		})
	}
}

func TestDefaultCityReportsATakenPort(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	port := listener.Addr().(*net.TCPAddr).Port
	err = Run(t.Context(), Options{BasePort: port}, io.Discard)
	if err == nil || !strings.Contains(err.Error(), strconv.Itoa(port)) || !strings.Contains(err.Error(), "--base-port") {
		t.Errorf("error is %v, expected the port and --base-port", err)
	}
}

func TestFaultEndpointChecksItsRequests(t *testing.T) {
	t.Parallel()
	run := startDev(t, newExampleOptions(t))
	for _, testCase := range []struct {
		name, baseURL, host, origin, body string
		expectedStatus                    int
	}{
		{name: "other origin", origin: "http://localhost:1", body: `{"action":"heal"}`, expectedStatus: http.StatusForbidden},
		{name: "other host", host: "example.test", body: `{"action":"heal"}`, expectedStatus: http.StatusForbidden},
		{name: "node", baseURL: "http://" + run.apiAddress + "/", body: `{"action":"heal"}`, expectedStatus: http.StatusMethodNotAllowed},
		{name: "malformed body", body: `{`, expectedStatus: http.StatusBadRequest},
		{name: "unknown action", body: `{"action":"reboot"}`, expectedStatus: http.StatusUnprocessableEntity},
		{name: "unknown tile", body: `{"action":"pause","tile":"north"}`, expectedStatus: http.StatusUnprocessableEntity},
		{name: "unknown node", body: `{"action":"pause","node":"n9"}`, expectedStatus: http.StatusUnprocessableEntity},
		{name: "unknown machine", body: `{"action":"kill","machine":"m9"}`, expectedStatus: http.StatusUnprocessableEntity},
		{name: "start of a running machine", body: `{"action":"start","tile":"west"}`, expectedStatus: http.StatusUnprocessableEntity},
		{name: "pause", body: `{"action":"pause","tile":"west"}`, expectedStatus: http.StatusOK},
		{name: "wipe without redundancy", body: `{"action":"wipe","tile":"east"}`, expectedStatus: http.StatusUnprocessableEntity},
		{name: "heal", body: `{"action":"heal"}`, expectedStatus: http.StatusOK},
	} {
		request, err := http.NewRequest(http.MethodPost, cmp.Or(testCase.baseURL, run.dashboardURL)+"dev/faults", strings.NewReader(testCase.body))
		requireNoError(t, err)
		request.Host = testCase.host
		if testCase.origin != "" {
			request.Header.Set("Origin", testCase.origin)
		}
		response, err := clustertest.HTTPClient.Do(request)
		requireNoError(t, err)
		body, _ := io.ReadAll(response.Body)
		response.Body.Close()
		if response.StatusCode != testCase.expectedStatus {
			t.Errorf("%s: status is %d, expected %d: %s", testCase.name, response.StatusCode, testCase.expectedStatus, body)
		}
	}
}

func TestFaultsNeedTheWriteTokenEvenIfTheDirectoryLacksIt(t *testing.T) {
	t.Parallel()
	options := newExampleOptions(t)
	writeToken := addCredentials(t, &options)
	requireNoError(t, os.Remove(filepath.Join(options.CredentialsDirectory, "write.token")))
	requireNoError(t, os.Remove(filepath.Join(options.CredentialsDirectory, "admin.token")))
	reader, err := credentials.LoadClient(options.CredentialsDirectory)
	requireNoError(t, err)
	run := startDev(t, options)
	for token, expected := range map[string][2]int{
		"":           {http.StatusUnauthorized, http.StatusForbidden},
		reader.Token: {http.StatusOK, http.StatusForbidden},
		writeToken:   {http.StatusOK, http.StatusOK},
	} {
		for index, method := range []string{http.MethodGet, http.MethodPost} {
			request, err := http.NewRequest(method, run.dashboardURL+"dev/faults", strings.NewReader(`{"action":"heal"}`))
			requireNoError(t, err)
			request.Header.Set("Authorization", "Bearer "+token)
			response, err := clustertest.HTTPClient.Do(request)
			requireNoError(t, err)
			response.Body.Close()
			if response.StatusCode != expected[index] {
				t.Errorf("%s with token %.12q: status is %d, expected %d", method, token, response.StatusCode, expected[index])
			}
		}
	}
}

// addCredentials secures the cluster of options and returns its write token.
func addCredentials(t *testing.T, options *Options) string {
	t.Helper()
	options.CredentialsDirectory = filepath.Join(t.TempDir(), "credentials")
	command := exec.Command(clustertest.BuildBinary(t), "credentials", "create", "--topology", options.TopologyPath, "--output-dir", options.CredentialsDirectory)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	loaded, err := credentials.LoadClient(options.CredentialsDirectory)
	requireNoError(t, err)
	return loaded.Token
}

// recordingWriter records the position writes of a train, by tile.
type recordingWriter map[string][]int64

func (r recordingWriter) Write(_ context.Context, tile string, writes ...*sheafv1.Write) ([]*sheafv1.WriteResult, error) {
	r[tile] = append(r[tile], writes[0].Value.GetInteger())
	return nil, nil
}

func TestTrainIsHandedOverInEachTilesCoordinates(t *testing.T) {
	compiled, err := topology.LoadTopology(exampleTopologyPath)
	requireNoError(t, err)
	network, positions := newRailNetwork(compiled), recordingWriter{}
	train := newTrain(network, positions, 1)
	for step := range stepsPerCrossing {
		train.reportStep(t.Context(), network.crossings["west"][0], step)
	}
	// In west-tunnel, a position p of west is 52000-p at central.
	expected := recordingWriter{
		"west":    {0, 125, 250, 375, 500, 625, 750, 875, 1000},
		"central": {51125, 51000, 50875, 50750, 50625, 50500, 50375, 50250, 50125},
	}
	if !maps.EqualFunc(positions, expected, slices.Equal) {
		t.Errorf("positions are %v, expected %v", positions, expected)
	}
}

// keyRecorder records the keys of all writes.
type keyRecorder map[string]bool

func (r keyRecorder) Write(_ context.Context, _ string, writes ...*sheafv1.Write) ([]*sheafv1.WriteResult, error) {
	for _, write := range writes {
		r[write.Key] = true
	}
	return nil, nil
}

func TestTrainsOfTheDefaultCityShareNoReading(t *testing.T) {
	file, err := loadOrGenerateCity(filepath.Join(t.TempDir(), "absent.json"), 8000, 0)
	requireNoError(t, err)
	compiled, err := topology.Compile(file)
	requireNoError(t, err)
	network, keys := newRailNetwork(compiled), keyRecorder{}
	train := newTrain(network, keys, 1)
	for step := range stepsPerCrossing {
		train.reportStep(t.Context(), network.crossings["t0"][0], step)
	}
	if !maps.Equal(keys, keyRecorder{train.key: true}) {
		t.Errorf("the keys are %v, expected only %q", keys, train.key)
	}
}
