package localcluster_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/platform/supervisor"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func connectTo(t *testing.T, address string) *client.Client {
	t.Helper()
	store, err := client.Connect(t.Context(), client.Config{Seeds: []string{address}})
	clustertest.RequireNoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func TestProcessAndDiskFaults(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.ReadExampleTopology(t), localcluster.Options{})
	node, machine := cluster.Node("n0"), cluster.Machine("m0")
	if usage := node.ReadUsage(); usage.ResidentBytes == 0 {
		t.Errorf("usage of a running node is %+v", usage)
	}
	machine.Pause()
	if state := clustertest.ReadProcessState(node.PID()); state != "T" {
		t.Errorf("state after Pause is %q, expected T", state)
	}
	clustertest.RequireNoError(t, machine.Stop())
	cpuTime := node.ReadUsage().CPUTime
	if err := machine.RollBack(); err == nil {
		t.Error("RollBack succeeded without Save")
	}

	clustertest.RequireNoError(t, machine.Restart(t.Context()))
	if commandLine := clustertest.ReadCommandLine(node.PID()); !strings.Contains(commandLine, "--name n0") || strings.Contains(commandLine, "--bootstrap") {
		t.Errorf("command line of the second run is %q, expected no --bootstrap", commandLine)
	}
	if actual := node.ReadUsage().CPUTime; cpuTime == 0 || actual < cpuTime {
		t.Errorf("CPU time went from %s to %s over a restart", cpuTime, actual)
	}
	clustertest.RequireNoError(t, machine.Save())
	laterFile := filepath.Join(node.DataDirectory(), "written-after-save")
	clustertest.RequireNoError(t, os.WriteFile(laterFile, nil, 0o600))
	clustertest.RequireNoError(t, machine.RollBack())
	if _, err := os.Stat(laterFile); !os.IsNotExist(err) || node.IsRunning() {
		t.Errorf("after RollBack, Stat returned %v and IsRunning %t", err, node.IsRunning())
	}
	clustertest.RequireNoError(t, machine.Restart(t.Context()))
	clustertest.RequireNoError(t, machine.Wipe())
	if _, err := os.Stat(node.DataDirectory()); !os.IsNotExist(err) {
		t.Errorf("after Wipe, Stat returned %v", err)
	}
	clustertest.RequireNoError(t, machine.Restart(t.Context()))

	pid := node.PID()
	machine.Pause()
	cluster.Close()
	if state := clustertest.ReadProcessState(pid); state != "" {
		t.Errorf("state after Close is %q", state)
	}
	if err := machine.Start(t.Context()); err == nil {
		t.Error("Start succeeded after Close")
	}
}

func TestStartQuotesTheOutputOfAFailedNode(t *testing.T) {
	t.Parallel()
	var ports localcluster.PortAllocator
	defer ports.Release()
	_, err := localcluster.Start(t.Context(), localcluster.Options{
		BinaryPath:    clustertest.BuildBinary(t),
		TopologyPath:  clustertest.WriteTopology(t, &ports, clustertest.ReadExampleTopology(t)),
		DataDirectory: t.TempDir(),
		NodeFlags:     []string{"--no-such-flag"},
	})
	if err == nil || !strings.Contains(err.Error(), "unknown flag: --no-such-flag") {
		t.Errorf("error is %v", err)
	}
}

func TestOperationsTimeOut(t *testing.T) {
	t.Parallel()
	var ports localcluster.PortAllocator
	defer ports.Release()
	cluster, err := localcluster.New(localcluster.Options{
		BinaryPath:    clustertest.BuildBinary(t),
		TopologyPath:  clustertest.WriteTopology(t, &ports, clustertest.ReadExampleTopology(t)),
		DataDirectory: t.TempDir(), OperationTimeout: 100 * time.Millisecond,
	})
	clustertest.RequireNoError(t, err)
	machine := cluster.Machine("m0")
	defer machine.Processes().Kill()
	clustertest.RequireNoError(t, machine.Processes().Start(t.Context()))
	// One node of three never becomes ready.
	if err := machine.WaitUntilReady(t.Context()); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("WaitUntilReady returned %v, expected a timeout", err)
	}
	// Pause blocks while another operation has the node's mutex.
	_ = machine.Processes().Apply(func(*supervisor.Node) error {
		defer func() {
			if message := fmt.Sprint(recover()); !strings.Contains(message, "Pause did not finish within 100ms\nthreads of node n0: ") {
				t.Errorf("Pause panicked with %q, expected a timeout and the threads of n0", message)
			}
		}()
		machine.Pause()
		return nil
	})
}

func TestStartDoesNotMistakeAnotherClusterForItsOwn(t *testing.T) {
	t.Parallel()
	first := clustertest.Start(t, clustertest.ReadExampleTopology(t), localcluster.Options{})
	_, err := localcluster.Start(t.Context(), localcluster.Options{
		BinaryPath: clustertest.BuildBinary(t), TopologyPath: first.TopologyPath(), DataDirectory: t.TempDir(),
	})
	if err == nil || !strings.Contains(err.Error(), "already in use") {
		t.Errorf("error is %v", err)
	}
}

func TestNodeOutlivesTheThreadThatStartedIt(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.ReadExampleTopology(t), localcluster.Options{})
	clustertest.RequireNoError(t, cluster.Nodes().Restart(t.Context()))
	// A goroutine that exits while locked ends its thread, so this retires the idle threads.
	for range 200 {
		var task sync.WaitGroup
		task.Go(runtime.LockOSThread)
		task.Wait()
	}
	clustertest.RequireNoError(t, cluster.Nodes().WaitUntilReady(t.Context()))
}

func TestNetworkFaultsUnsettleAnOverlap(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.ReadExampleTopology(t), localcluster.Options{
		// A failover would move west to the side of central and settle the overlap.
		RelayNetwork: true, NodeFlags: []string{"--failure-timeout=1m"},
	})
	store, network := connectTo(t, cluster.Node("n0").ClientAddress()), cluster.Network()
	isAgreed := func(overlap string) bool {
		response, err := store.ReadOverlap(context.Background(), &sheafv1.ReadOverlapRequest{Tile: "central", Overlap: overlap, AllowStale: true})
		clustertest.RequireNoError(t, err)
		return response.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED
	}
	for name, injectFault := range map[string]func(){
		"Isolate":   func() { network.Isolate([]string{"n0"}) },
		"Partition": func() { network.Partition([]string{"n0"}, []string{"n1"}) },
		"CutOneWay": func() { network.CutOneWay([]string{"n0"}, []string{"n1"}) },
	} {
		injectFault()
		if isAgreed("west-central") {
			t.Errorf("%s: west-central is agreed", name)
		}
		clustertest.WaitUntil(t, "central-east is agreed during "+name, func() bool { return isAgreed("central-east") })
		network.Heal()
		clustertest.WaitUntil(t, "west-central is agreed after "+name, func() bool { return isAgreed("west-central") })
	}
	network.SetConditions(localcluster.Conditions{LossProbability: 1})
	if isAgreed("central-east") {
		t.Error("central-east is agreed with every datagram lost")
	}
	network.SetConditions(localcluster.Conditions{DuplicateProbability: 1, Delay: 1e6, Jitter: 1e6})
	clustertest.WaitUntil(t, "central-east is agreed with duplicates and delay", func() bool { return isAgreed("central-east") })
}

func TestPortAllocatorsAreDisjointAndStable(t *testing.T) {
	t.Parallel()
	isAllocated := map[string]bool{}
	for range 3 {
		var ports localcluster.PortAllocator
		defer ports.Release()
		for index := range 50 {
			peerAddress, clientAddress, err := ports.AllocateNodeAddresses(strings.Repeat("n", index))
			clustertest.RequireNoError(t, err)
			if isAllocated[peerAddress] || isAllocated[clientAddress] || peerAddress == clientAddress {
				t.Fatalf("%s or %s was allocated twice", peerAddress, clientAddress)
			}
			isAllocated[peerAddress], isAllocated[clientAddress] = true, true
		}
		first, err := ports.AssignAddresses(clustertest.ReadExampleTopology(t))
		clustertest.RequireNoError(t, err)
		second, err := ports.AssignAddresses(clustertest.ReadExampleTopology(t))
		clustertest.RequireNoError(t, err)
		if !bytes.Equal(first, second) {
			t.Errorf("addresses changed between calls:\n%s\n%s", first, second)
		}
	}
}
