package localcluster_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// machineProcess is a running sheaf machine.
type machineProcess struct {
	*exec.Cmd
	logPath string
}

func (m machineProcess) waitUntilLogged(t *testing.T, text string) {
	t.Helper()
	clustertest.WaitUntil(t, "the machine logs "+text, func() bool {
		content, _ := os.ReadFile(m.logPath)
		return strings.Contains(string(content), text)
	})
}

func (m machineProcess) listNodePIDs(t *testing.T) (pids []int) {
	t.Helper()
	processes, err := procfs.AllProcs()
	clustertest.RequireNoError(t, err)
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == m.Process.Pid && stat.State != "Z" {
			pids = append(pids, process.PID)
		}
	}
	return pids
}

// startMachine keeps the machine's data and log beside the topology file.
func startMachine(t *testing.T, path, name string) machineProcess {
	t.Helper()
	directory := filepath.Dir(path)
	log, err := os.Create(filepath.Join(directory, name+".log"))
	clustertest.RequireNoError(t, err)
	command := exec.Command(clustertest.BuildBinary(t), "machine", "--topology", path, "--name", name,
		"--data-dir", filepath.Join(directory, name), "--bootstrap", "--gossip-packets-per-second", "1234")
	command.Stderr = log
	clustertest.RequireNoError(t, command.Start())
	clustertest.RequireNoError(t, log.Close())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // The test may have ended it already.
		_ = command.Wait()
		if content, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("log of %s:\n%s", name, content)
		}
	})
	return machineProcess{command, log.Name()}
}

// startMachines runs three machines of two nodes each, and returns once the cluster is settled.
func startMachines(t *testing.T, ports *localcluster.PortAllocator) (machines []machineProcess, file *topology.File, path string) {
	t.Helper()
	t.Cleanup(ports.Release)
	file, err := generate.Generate(generate.Options{Shape: generate.ShapeCorridor, TileCount: 6})
	clustertest.RequireNoError(t, err)
	for index := range file.Nodes {
		node := &file.Nodes[index]
		node.PeerAddress, node.ClientAddress, err = ports.AllocateNodeAddresses(node.Name)
		clustertest.RequireNoError(t, err)
	}
	path = filepath.Join(t.TempDir(), "topology.json")
	clustertest.RequireNoError(t, localcluster.WriteTopology(path, file))
	for _, name := range []string{"m0", "m1", "m2"} {
		machines = append(machines, startMachine(t, path, name))
	}
	waitUntilRedundant(t, file)
	return machines, file, path
}

func waitUntilRedundant(t *testing.T, file *topology.File) (status *sheafv1.GetClusterStatusResponse) {
	t.Helper()
	clustertest.WaitUntil(t, "redundancy is restored", func() bool {
		store, err := client.Connect(t.Context(), client.Config{Seeds: []string{file.Nodes[0].ClientAddress}})
		if err != nil {
			return false
		}
		defer store.Close()
		status, err = store.GetClusterStatus(t.Context(), &sheafv1.GetClusterStatusRequest{IncludeNodes: true})
		return err == nil && status.RedundancyRestored
	})
	return status
}

func TestMachineRestartsANodeAndLeavesNoProcess(t *testing.T) {
	t.Parallel()
	machines, file, path := startMachines(t, &localcluster.PortAllocator{})
	// A restart must not read a file that the operator is editing.
	clustertest.RequireNoError(t, os.WriteFile(path, []byte("{"), 0o600))
	// It must also survive the loss of the whole data directory.
	killedPIDs := machines[0].listNodePIDs(t)
	dataDirectory := filepath.Join(filepath.Dir(path), "m0")
	clustertest.RequireNoError(t, os.Rename(dataDirectory, dataDirectory+"-lost"))
	for _, pid := range killedPIDs {
		clustertest.RequireNoError(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	machines[0].waitUntilLogged(t, "restarting node")
	waitUntilRedundant(t, file)
	for _, pid := range machines[0].listNodePIDs(t) {
		if commandLine := readCommandLine(pid); slices.Contains(killedPIDs, pid) || !strings.Contains(commandLine, "--gossip-packets-per-second=1234") {
			t.Errorf("process %d has the command line %q", pid, commandLine)
		}
	}

	for index, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		pids := machines[index].listNodePIDs(t)
		if len(pids) != 2 {
			t.Fatalf("machine %d has the processes %v, expected 2", index, pids)
		}
		clustertest.RequireNoError(t, syscall.Kill(pids[0], syscall.SIGSTOP))
		clustertest.RequireNoError(t, machines[index].Process.Signal(signal))
		if err := machines[index].Wait(); signal == syscall.SIGTERM {
			clustertest.RequireNoError(t, err)
		}
		clustertest.WaitUntil(t, "the nodes exit after "+signal.String(), func() bool {
			return !slices.ContainsFunc(pids, func(pid int) bool { return readProcessState(pid) != "" })
		})
	}
}

func TestMachineAppliesOnlyASafeGeneration(t *testing.T) {
	t.Parallel()
	var ports localcluster.PortAllocator
	machines, file, path := startMachines(t, &ports)
	pids := machines[0].listNodePIDs(t)
	file.Tiles = append(file.Tiles, topology.TileSpec{Name: "added", Node: "added", PrivateStrips: []string{"added-depot"}})
	peerAddress, clientAddress, err := ports.AllocateNodeAddresses("added")
	clustertest.RequireNoError(t, err)
	file.Nodes = append(file.Nodes, topology.NodeSpec{Name: "added", Machine: "m0", PeerAddress: peerAddress, ClientAddress: clientAddress, Backups: []string{"n2", "n4"}})
	clustertest.RequireNoError(t, localcluster.WriteTopology(path, file))
	clustertest.RequireNoError(t, machines[0].Process.Signal(syscall.SIGHUP))
	machines[0].waitUntilLogged(t, "generation is 1, expected more than 1")
	if actual := machines[0].listNodePIDs(t); !slices.Equal(actual, pids) {
		t.Errorf("processes changed from %v to %v on a refused file", pids, actual)
	}

	file.Generation++
	clustertest.RequireNoError(t, localcluster.WriteTopology(path, file))
	for _, machine := range machines {
		clustertest.RequireNoError(t, machine.Process.Signal(syscall.SIGHUP))
		machine.waitUntilLogged(t, "reload complete")
	}
	status := waitUntilRedundant(t, file)
	if len(status.Nodes) != 7 || slices.ContainsFunc(status.Nodes, func(node *sheafv1.GetNodeStatusResponse) bool { return node.Generation != 2 }) {
		t.Errorf("nodes are %v, expected 7 of generation 2", status.Nodes)
	}
}

func TestMachineNamesWhatAnUnsafeGenerationRemoves(t *testing.T) {
	t.Parallel()
	machines, file, path := startMachines(t, &localcluster.PortAllocator{})
	clustertest.RequireNoError(t, machines[0].Process.Signal(syscall.SIGTERM))
	clustertest.RequireNoError(t, machines[0].Wait())
	removedStrip := file.Tiles[0].PrivateStrips[0]
	file.Generation, file.Tiles[0].PrivateStrips = 2, nil
	clustertest.RequireNoError(t, localcluster.WriteTopology(path, file))
	startMachine(t, path, "m0").waitUntilLogged(t, removedStrip)
}
