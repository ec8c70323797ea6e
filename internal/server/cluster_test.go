package server

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/groupcommit"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

const (
	// testTimeoutMs is the timeout of reads that must be agreed.
	testTimeoutMs = 20_000
	// diskWriteDuration lets the fake clock advance under a client that writes without a pause.
	diskWriteDuration = 2 * time.Millisecond
)

// testNode is a real node and its server. Its network is in memory and its disk discards the blocks.
type testNode struct {
	signals wait.SignalBatch
	local   *topology.Local
	server  *Server
	owners  *owners.Table
	// tile is the tile that prefers this node.
	tile string
	url  string
	// client speaks gRPC, and httpClient HTTP/1.1.
	client     sheafv1connect.SheafServiceClient
	httpClient *http.Client
	grpcClient *http.Client

	startTime    time.Time
	usesRealTime bool
	// Each reading moves the server's clock ahead of the node's by serverClockStep, as if it were slow.
	serverClockStep, serverClockOffset atomic.Int64
	hasWork                            wait.Signal
	// isIsolated drops the node's datagrams in both directions.
	isIsolated atomic.Bool
	// unreachable, unless nil, gets nothing that this node sends as a datagram or on a connection that it has dialed.
	unreachable atomic.Pointer[testNode]
	// cutsOnlyConnections lets the datagrams to unreachable pass.
	cutsOnlyConnections atomic.Bool
	// onLoss is that of each cuttableConnection.
	onLoss atomic.Pointer[func(net.Conn, []byte)]
	// No task completes while the node runs stalledGeneration.
	stalledGeneration atomic.Uint64
	mutex             sync.Mutex
	submitted         []func(*node.Node)
	// maxIterationCPUTime shows a stall that the product causes, which takes no time on the fake clock.
	maxIterationCPUTime time.Duration
}

// Now is the server's clock.
func (n *testNode) Now() time.Duration {
	return n.getNodeTime() + time.Duration(n.serverClockOffset.Add(n.serverClockStep.Load()))
}

func (n *testNode) getNodeTime() time.Duration { return time.Since(n.startTime) }

func (n *testNode) Submit(function func(*node.Node)) {
	n.mutex.Lock()
	n.submitted = append(n.submitted, function)
	n.mutex.Unlock()
	n.hasWork.Notify()
}

func (n *testNode) SubmitAdmitted(function func(*node.Node)) { n.Submit(function) }

func (n *testNode) NotifyAfterFlush(signal wait.Signal) { n.signals.Add(signal) }

func (n *testNode) RunTask(task func()) { task() }

func (n *testNode) runEventLoop(ctx context.Context, machine *node.Node, peers map[topology.NodeID]*testNode) {
	runtime.LockOSThread()
	timer := time.NewTimer(0)
	for ctx.Err() == nil {
		startCPUTime := readThreadUserTime()
		machine.SetTime(n.getNodeTime(), time.Now())
		n.mutex.Lock()
		functions := n.submitted
		n.submitted = nil
		n.mutex.Unlock()
		for _, function := range functions {
			function(machine)
		}
		output := machine.Flush()
		n.signals.NotifyAll()
		for _, datagram := range output.Datagrams {
			if peer, payload := peers[datagram.Peer], slices.Clone(datagram.Payload); peer != nil && !n.isIsolated.Load() && !peer.isIsolated.Load() {
				n.deliver(peer, payload)
			}
		}
		if len(output.DiskWrite) > 0 {
			n.completeDiskWrite()
		}
		for _, task := range output.Tasks {
			go func() {
				finish := task()
				for ctx.Err() == nil && n.owners.Topology().Generation == n.stalledGeneration.Load() {
					time.Sleep(time.Millisecond)
				}
				n.Submit(finish)
			}()
		}
		if output.Checkpoint != nil {
			n.Submit(func(*node.Node) { machine.CompleteCheckpoint(0) })
		}
		n.mutex.Lock()
		n.maxIterationCPUTime = max(n.maxIterationCPUTime, readThreadUserTime()-startCPUTime)
		n.mutex.Unlock()
		timer.Reset(max(output.Deadline-n.getNodeTime(), time.Microsecond))
		select {
		case <-n.hasWork:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

func (n *testNode) completeDiskWrite() {
	if n.usesRealTime {
		n.Submit((*node.Node).CompleteDiskWrite)
	} else {
		time.AfterFunc(diskWriteDuration, func() { n.Submit((*node.Node).CompleteDiskWrite) })
	}
}

// pauseEventLoop blocks the event loop until the returned function is called.
func (n *testNode) pauseEventLoop(t testing.TB) (resume func()) {
	ctx, resume := context.WithCancel(t.Context())
	n.Submit(func(*node.Node) { <-ctx.Done() })
	return resume
}

func (n *testNode) checkIterationCPUTime(t testing.TB) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.maxIterationCPUTime > groupcommit.StallTimeout {
		t.Errorf("one iteration of the event loop of %s took %v of CPU time, expected at most %v", n.local.Self.Name, n.maxIterationCPUTime, groupcommit.StallTimeout)
	}
}

// readThreadUserTime counts the timer ticks that found the calling thread in user mode. getrusage would also count
// the time for which a hypervisor stops the thread's core, as for a page fault of the host.
func readThreadUserTime() time.Duration {
	const threadVirtualClockID = -3 // MAKE_THREAD_CPUCLOCK(0, CPUCLOCK_VIRT) in Linux
	var userTime unix.Timespec
	if err := unix.ClockGettime(threadVirtualClockID, &userTime); err != nil {
		panic(err)
	}
	return time.Duration(userTime.Nano())
}

// testCluster runs the example topology. Each node is named after its tile.
type testCluster struct {
	west, central, east *testNode
	// spare hosts no tile. Only some clusters have it.
	spare *testNode
	// credentialsDirectory is "" for a cluster without credentials.
	credentialsDirectory string
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type clusterOptions struct {
	credentialsDirectory string
	hasSpare             bool
	// hasSites makes each node a site.
	hasSites bool
	// failsOver gives the nodes their default failure timeout. Otherwise it is so long that no tile moves.
	failsOver bool
	// usesRealTime gives the servers real sockets, for a benchmark or a test of the kernel's part. Every other test
	// starts its cluster within memnet.RunOnFakeClock.
	usesRealTime bool
	addedFields  []topology.FieldSpec
	addedTiles   []topology.TileSpec
	// configure, unless nil, adjusts the configuration of each node.
	configure func(*node.Config)
}

func startCluster(t testing.TB) *testCluster { return startClusterWithOptions(t, clusterOptions{}) }

func startClusterWithCredentials(t testing.TB, credentialsDirectory string) *testCluster {
	return startClusterWithOptions(t, clusterOptions{credentialsDirectory: credentialsDirectory})
}

func startClusterWithOptions(t testing.TB, options clusterOptions) *testCluster {
	if !options.usesRealTime {
		synctest.Wait() // It panics unless the test is within memnet.RunOnFakeClock.
	}
	file, err := topology.Load("../../test/testdata/topology.json")
	requireNoError(t, err)
	file.Fields, file.Tiles = append(file.Fields, options.addedFields...), append(file.Tiles, options.addedTiles...)
	if options.hasSpare {
		file.Nodes = append(file.Nodes, topology.NodeSpec{Name: "n3", Machine: "m3", PeerAddress: "127.0.0.1:7003", Backups: []string{"n0", "n1"}})
	}
	credentialsDirectory := options.credentialsDirectory
	listeners := make([]net.Listener, len(file.Nodes))
	var subjects []credentials.Subject
	for index := range file.Nodes {
		if options.usesRealTime {
			listeners[index], err = net.Listen("tcp", "127.0.0.1:0")
			requireNoError(t, err)
		} else {
			listeners[index] = memnet.Listen(t, "127.0.0.1:0")
		}
		if options.hasSites {
			file.Nodes[index].Site = file.Nodes[index].Machine
		}
		file.Nodes[index].ClientAddress = listeners[index].Addr().String()
		subjects = append(subjects, credentials.Subject{Name: file.Nodes[index].Name, ClientAddress: file.Nodes[index].ClientAddress})
	}
	if credentialsDirectory != "" {
		_, err = credentials.Create(credentialsDirectory, file.ClusterID, subjects)
		requireNoError(t, err)
	}
	compiled, err := topology.Compile(file)
	requireNoError(t, err)

	loopContext, stopLoops := context.WithCancel(context.Background())
	t.Cleanup(stopLoops)
	var nodes []*testNode
	peers := make(map[topology.NodeID]*testNode)
	for _, spec := range file.Nodes {
		member := &testNode{startTime: time.Now(), usesRealTime: options.usesRealTime, hasWork: wait.NewSignal()}
		member.local, err = compiled.Localize(spec.Name)
		requireNoError(t, err)
		member.owners = owners.NewTable(member.local)
		nodes, peers[member.local.Self.ID] = append(nodes, member), member
	}
	for index, member := range nodes {
		config := node.NewConfig(member.local)
		config.Bootstrap, config.TopologyDigest, config.OnOwnerChange = true, file.ComputeDigest(), member.owners.Update
		// The balancer would give the spare node replicas, and its tests require that it has none.
		config.OnTopologyChange, config.DisableBalancing = member.owners.SetTopology, options.hasSpare && !options.failsOver
		config.LoadTopology = func() (*topology.Topology, error) { return compiled, nil }
		if !options.failsOver {
			config.FailureTimeout = time.Minute
		}
		if options.configure != nil {
			options.configure(&config)
		}
		_, _ = rand.Read(config.Seed[:])
		machine := node.New(config)
		machine.SetTime(member.getNodeTime(), time.Now())
		requireNoError(t, machine.Start())
		go member.runEventLoop(loopContext, machine, peers)
		t.Cleanup(func() { member.checkIterationCPUTime(t) })
		member.startServer(t, listeners[index], credentialsDirectory)
	}
	for index, tile := range file.Tiles[:len(file.Tiles)-len(options.addedTiles)] {
		nodes[index].tile = tile.Name
	}
	for _, member := range nodes {
		member.waitUntilReady(t)
		// Until then a ready node answers a foreign session or an unknown name with unavailable.
		waitUntil(t, "a controller has confirmed "+member.local.Self.Name, member.server.hasCurrentState.Load)
	}
	cluster := &testCluster{west: nodes[0], central: nodes[1], east: nodes[2], credentialsDirectory: credentialsDirectory}
	if options.hasSpare {
		cluster.spare = nodes[3]
	}
	for _, member := range nodes[:3] {
		member.waitUntilOwner(t, member.tile)
	}
	return cluster
}

func (n *testNode) getTileOwner(tile string) *owners.Tile {
	return n.owners.Get(n.local.GetRouteByName(tile))
}

func (n *testNode) waitUntilOwner(t testing.TB, tile string) {
	t.Helper()
	waitUntil(t, n.local.Self.Name+" owns "+tile, func() bool { return n.owners.IsSelf(n.getTileOwner(tile).View.Load().Ownership) })
}

func (n *testNode) startServer(t testing.TB, listener net.Listener, credentialsDirectory string) {
	config := Config{Backend: n, Owners: n.owners, FailureTimeout: testTimeoutMs * time.Millisecond / forward.OwnerTimeoutFactor, SoftwareVersion: "test"}
	http1, http2 := &http.Transport{}, &http.Transport{Protocols: new(http.Protocols)}
	if !n.usesRealTime {
		config.Dial, http1.DialContext, http2.DialContext = n.dialNode, memnet.Dial, memnet.Dial
	}
	if credentialsDirectory == "" {
		n.url = "http://" + listener.Addr().String()
		http2.Protocols.SetUnencryptedHTTP2(true)
	} else {
		reloader, err := credentials.NewReloader(credentialsDirectory, n.local.ClusterID, n.local.Self.Name)
		requireNoError(t, err)
		client, err := credentials.LoadClient(credentialsDirectory)
		requireNoError(t, err)
		config.Security = reloader
		n.url, http1.TLSClientConfig, http2.TLSClientConfig = "https://"+listener.Addr().String(), client.NewTLSConfig(""), client.NewTLSConfig("")
		http2.Protocols.SetHTTP2(true)
	}
	n.server, n.httpClient, n.grpcClient = New(config), &http.Client{Transport: http1}, &http.Client{Transport: http2}
	n.client = sheafv1connect.NewSheafServiceClient(n.grpcClient, n.url, connect.WithGRPC())
	served := make(chan error, 1)
	go func() { served <- n.server.Serve(listener) }()
	t.Cleanup(func() {
		n.server.endLifetime(errShuttingDown)
		_ = n.server.httpServer.Close()
		requireNoError(t, <-served)
	})
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func (n *testNode) waitUntilReady(t testing.TB) {
	waitUntil(t, "the node is ready", func() bool { return n.sendHTTP(t, "/readyz", "").status == http.StatusOK })
}

type httpResult struct {
	status int
	header http.Header
	body   string
}

// sendHTTP sends a GET, or a JSON POST if there is a body. headers alternates names and values.
func (n *testNode) sendHTTP(t testing.TB, path, body string, headers ...string) httpResult {
	t.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(t.Context(), method, n.url+path, strings.NewReader(body))
	requireNoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := n.httpClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return httpResult{response.StatusCode, response.Header, string(data)}
}

func (n *testNode) callJSON(t testing.TB, method, body string, headers ...string) httpResult {
	t.Helper()
	return n.sendHTTP(t, "/sheaf.v1.SheafService/"+method, body, headers...)
}

// checkError checks a Connect JSON error.
func (r httpResult) checkError(t testing.TB, expectedCode connect.Code, expectedText string) {
	t.Helper()
	var failure struct{ Code, Message string }
	if json.Unmarshal([]byte(r.body), &failure) != nil || failure.Code != expectedCode.String() || !strings.Contains(failure.Message, expectedText) {
		t.Errorf("status %d and body %.300s, expected %s with %q", r.status, r.body, expectedCode, expectedText)
	}
}

func (r httpResult) checkRefusal(t testing.TB, expectedCode connect.Code, expectedText string) {
	t.Helper()
	r.checkError(t, expectedCode, expectedText)
	if actual := r.header.Values(sheafv1.OutcomeHeader); !slices.Equal(actual, []string{"refused"}) {
		t.Errorf("%s is %q, expected refused", sheafv1.OutcomeHeader, actual)
	}
}

func checkGRPCRefusal(t testing.TB, err error, expectedCode connect.Code, expectedText string) {
	t.Helper()
	failure, _ := errors.AsType[*connect.Error](err)
	if failure == nil || failure.Code() != expectedCode || !strings.Contains(failure.Message(), expectedText) || failure.Meta().Get(sheafv1.OutcomeHeader) != "refused" {
		t.Errorf("error %v, expected a refusal with %s and %q", err, expectedCode, expectedText)
	}
}

func parseJSON[Message proto.Message](t testing.TB, message Message, text string) Message {
	t.Helper()
	if err := protojson.Unmarshal([]byte(text), message); err != nil {
		t.Fatalf("%v in %.300s", err, text)
	}
	return message
}

func newPositionWrite(key string, position int64) *sheafv1.Write {
	return &sheafv1.Write{Strip: "west-tunnel", Field: "position", Key: key, Value: &sheafv1.Value{Kind: &sheafv1.Value_Integer{Integer: position}}}
}

func newNoteWrite(key, text string) *sheafv1.Write {
	return &sheafv1.Write{Strip: "west-tunnel", Field: "note", Key: key, Value: &sheafv1.Value{Kind: &sheafv1.Value_Text{Text: text}}}
}

func newWestRequest(writes ...*sheafv1.Write) *sheafv1.WriteRequest {
	return &sheafv1.WriteRequest{Tile: "west", Writes: writes}
}

func (n *testNode) commitWrites(t testing.TB, writes ...*sheafv1.Write) *sheafv1.WriteResponse {
	t.Helper()
	response, err := n.client.Write(t.Context(), &sheafv1.WriteRequest{Tile: n.tile, Writes: writes})
	requireNoError(t, err)
	return response
}

func (n *testNode) readLocalCells(t testing.TB) []*sheafv1.Cell {
	t.Helper()
	response, err := n.client.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: n.tile, Local: true})
	requireNoError(t, err)
	return response.Cells
}

// waitUntilIdle waits until no call holds any part of a limit.
func (n *testNode) waitUntilIdle(t testing.TB) {
	t.Helper()
	for _, limit := range n.server.limits.listCallQuotas() {
		waitUntil(t, limit.Name+" is unused", func() bool { return limit.Usage.Load() == 0 })
	}
}
