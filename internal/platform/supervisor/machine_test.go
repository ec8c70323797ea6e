package supervisor_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/supervisor"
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

// listNodeNames returns the sorted --name of each child process, or "" if its command line is not that of a node.
func (m machineProcess) listNodeNames(t *testing.T) (names []string) {
	t.Helper()
	pattern := regexp.MustCompile(` node .*--name (\S+)`)
	for _, pid := range m.listNodePIDs(t) {
		name := ""
		if match := pattern.FindStringSubmatch(clustertest.ReadCommandLine(pid)); match != nil {
			name = match[1]
		}
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

// stop ends the test unless SIGTERM leads to a clean exit.
func (m machineProcess) stop(t *testing.T) {
	t.Helper()
	clustertest.RequireNoError(t, m.Process.Signal(syscall.SIGTERM))
	clustertest.RequireNoError(t, m.Wait())
}

func (m machineProcess) waitForExitWithoutNode(t *testing.T) {
	t.Helper()
	m.waitUntilLogged(t, supervisor.ErrNoNode.Error())
	if err := m.Wait(); m.ProcessState.ExitCode() != 78 {
		t.Errorf("the machine ended with %v, expected status 78", err)
	}
}

// newMachineCommand keeps the machine's data beside the topology file.
func newMachineCommand(t *testing.T, path, name string) *exec.Cmd {
	binaryPath := clustertest.BuildBinary(t)
	// The timeout bounds each Wait. t.Context would kill the machine before the cleanup has stopped it.
	ctx, cancel := context.WithTimeout(context.Background(), 4*time.Minute)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, binaryPath, "machine", "--topology", path, "--name", name,
		"--data-dir", filepath.Join(filepath.Dir(path), name), "--bootstrap", "--gossip-packets-per-second", "1234")
	// The host records of an earlier test's cluster at the same ports would refuse --bootstrap.
	command.Env = append(os.Environ(), "XDG_STATE_HOME="+filepath.Join(filepath.Dir(path), name+"-state"))
	return command
}

func startMachine(t *testing.T, path, name string) machineProcess {
	t.Helper()
	log, err := os.Create(filepath.Join(filepath.Dir(path), name+".log"))
	clustertest.RequireNoError(t, err)
	return runMachineCommand(t, newMachineCommand(t, path, name), log)
}

// runMachineCommand starts command with its output in log, which it closes.
func runMachineCommand(t *testing.T, command *exec.Cmd, log *os.File) machineProcess {
	t.Helper()
	command.Stderr = log
	clustertest.RequireNoError(t, command.Start())
	clustertest.RequireNoError(t, log.Close())
	t.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM) // The test may have ended it already.
		_ = command.Wait()
		if content, _ := os.ReadFile(log.Name()); t.Failed() {
			t.Logf("%s:\n%s", log.Name(), content)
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
		return err == nil && status.RedundancyRestored && len(status.Nodes) == len(file.Nodes)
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
		if commandLine := clustertest.ReadCommandLine(pid); slices.Contains(killedPIDs, pid) || !strings.Contains(commandLine, "--gossip-packets-per-second=1234") {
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
			return !slices.ContainsFunc(pids, func(pid int) bool { return clustertest.ReadProcessState(pid) != "" })
		})
	}
}

// reload writes file to path and sends SIGHUP.
func (m machineProcess) reload(t *testing.T, path string, file *topology.File) {
	t.Helper()
	clustertest.RequireNoError(t, localcluster.WriteTopology(path, file))
	clustertest.RequireNoError(t, m.Process.Signal(syscall.SIGHUP))
}

// addNode returns the next generation, in which m0 has a further node with a tile.
func addNode(t *testing.T, file topology.File, ports *localcluster.PortAllocator) *topology.File {
	t.Helper()
	peerAddress, clientAddress, err := ports.AllocateNodeAddresses("added")
	clustertest.RequireNoError(t, err)
	file.Generation++
	file.Tiles = append(slices.Clip(file.Tiles), topology.TileSpec{Name: "added", Node: "added", PrivateStrips: []string{"added-depot"}})
	file.Nodes = append(slices.Clip(file.Nodes), topology.NodeSpec{Name: "added", Machine: "m0", PeerAddress: peerAddress, ClientAddress: clientAddress})
	return &file
}

// checkPlacement waits until the cluster runs the generation of file, and each node owns the one tile that file gives it.
func checkPlacement(t *testing.T, file *topology.File) {
	t.Helper()
	clustertest.WaitUntil(t, "every node has the generation and owns one tile", func() bool {
		return !slices.ContainsFunc(waitUntilRedundant(t, file).Nodes, func(node *sheafv1.GetNodeStatusResponse) bool {
			return node.Generation != file.Generation || node.OwnedTileCount != 1
		})
	})
}

func TestMachineAppliesOnlyASafeGeneration(t *testing.T) {
	t.Parallel()
	var ports localcluster.PortAllocator
	machines, file, path := startMachines(t, &ports)
	pids, file := machines[0].listNodePIDs(t), addNode(t, *file, &ports)
	file.Generation--
	machines[0].reload(t, path, file)
	machines[0].waitUntilLogged(t, "generation is 1, expected more than 1")
	if actual := machines[0].listNodePIDs(t); !slices.Equal(actual, pids) {
		t.Errorf("processes changed from %v to %v on a refused file", pids, actual)
	}

	// The first reload applies the file, and the others find it applied.
	file.Generation++
	for _, machine := range machines {
		machine.reload(t, path, file)
		machine.waitUntilLogged(t, "reload complete")
	}
	checkPlacement(t, file)
	added := slices.DeleteFunc(machines[0].listNodePIDs(t), func(pid int) bool { return slices.Contains(pids, pid) })
	if len(added) != 1 || strings.Contains(clustertest.ReadCommandLine(added[0]), "--bootstrap") {
		t.Errorf("the new processes are %v, expected one without --bootstrap", added)
	}
}

func TestEmptyNodeDoesNotStartFromARefusedFile(t *testing.T) {
	t.Parallel()
	machines, file, path := startMachines(t, &localcluster.PortAllocator{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	clustertest.RequireNoError(t, err)
	defer listener.Close()
	refused := *file
	refused.Generation, refused.Nodes = 2, slices.Clone(file.Nodes)
	refused.Nodes[0].ClientAddress = listener.Addr().String()
	machines[0].reload(t, path, &refused)
	machines[0].waitUntilLogged(t, "reload failed")
	dataDirectory := filepath.Join(filepath.Dir(path), "m0")
	clustertest.RequireNoError(t, os.Rename(dataDirectory, dataDirectory+"-lost"))
	machines[0].waitUntilLogged(t, "restarting node")
	waitUntilRedundant(t, file)
}

// runMachineWithoutWriteToken runs m0 in this process, where it cannot submit a file.
func runMachineWithoutWriteToken(t *testing.T, path string, startProcess func(string, *exec.Cmd) (*supervisor.Process, error)) chan<- os.Signal {
	t.Helper()
	reloads, ctx := make(chan os.Signal), t.Context()
	options := supervisor.MachineOptions{TopologyPath: path, Reloads: reloads, Logger: slog.New(slog.DiscardHandler),
		Apply: func(context.Context, []string, []byte, bool) error { return os.ErrPermission }}
	options.BinaryPath, options.Machine, options.DataDirectory = clustertest.BuildBinary(t), "m0", filepath.Join(filepath.Dir(path), "m0")
	options.StartProcess = startProcess
	var machine sync.WaitGroup
	t.Cleanup(machine.Wait)
	machine.Go(func() { _ = supervisor.RunMachine(ctx, options) }) // The caller's checks notice a failure.
	return reloads
}

func TestReloadThatTheMachineCannotSubmitStillReplacesItsFile(t *testing.T) {
	t.Parallel()
	ports := &localcluster.PortAllocator{}
	machines, file, path := startMachines(t, ports)
	machines[0].stop(t)
	startFiles := make(chan []byte, 100)
	var process atomic.Pointer[os.Process]
	reloads := runMachineWithoutWriteToken(t, path, func(_ string, command *exec.Cmd) (*supervisor.Process, error) {
		content, _ := os.ReadFile(fmt.Sprint("/proc/self/fd/", command.ExtraFiles[0].Fd()))
		started, err := supervisor.StartProcess(command)
		process.Store(command.Process)
		startFiles <- content
		return started, err
	})
	waitUntilRedundant(t, file)

	next := *file
	next.Generation, next.Nodes = 2, slices.Clone(file.Nodes)
	moved, err := &next.Nodes[len(next.Nodes)-1], error(nil)
	moved.PeerAddress, moved.ClientAddress, err = ports.AllocateNodeAddresses("moved")
	clustertest.RequireNoError(t, err)
	machines[1].reload(t, path, &next)
	reloads <- syscall.SIGHUP
	machines[1].waitUntilLogged(t, "reload complete")
	waitUntilRedundant(t, &next)
	for len(startFiles) > 0 {
		<-startFiles
	}
	clustertest.RequireNoError(t, process.Load().Kill())
	if content := <-startFiles; !strings.Contains(string(content), moved.PeerAddress) {
		t.Errorf("the restarted node's file lacks the peer_address %s, which the cluster has applied", moved.PeerAddress)
	}
}

func TestMachineDoesNotRestartARemovedNode(t *testing.T) {
	t.Parallel()
	machines, file, path := startMachines(t, &localcluster.PortAllocator{})
	next := *file
	next.Generation, next.Nodes, next.Tiles = 2, slices.Delete(slices.Clone(file.Nodes), 1, 2), slices.Clone(file.Tiles)
	next.Tiles[1].Node = next.Nodes[0].Name
	for index := range next.Nodes {
		next.Nodes[index].Backups = nil
	}
	// Another machine applies the file, and m0 keeps the old one.
	machines[1].reload(t, path, &next)
	machines[1].waitUntilLogged(t, "reload complete")
	clustertest.RequireNoError(t, localcluster.WriteTopology(path, file))
	for range 2 {
		machines[0].waitUntilLogged(t, "so it is not restarted")
		waitUntilRedundant(t, &next)
		if pids := machines[0].listNodePIDs(t); len(pids) != 1 {
			t.Errorf("processes are %v, expected 1", pids)
		}
		machines[0].stop(t)
		machines[0] = startMachine(t, path, "m0")
	}
}

func TestNodeThatIsAddedAgainUsesItsOldDirectory(t *testing.T) {
	t.Parallel()
	machines, file, path := startMachines(t, &localcluster.PortAllocator{})
	next := *file
	next.Generation, next.Nodes = 2, slices.Delete(slices.Clone(file.Nodes), 1, 2)
	machines[1].reload(t, path, &next)
	machines[1].waitUntilLogged(t, "reload complete")
	machines[0].waitUntilLogged(t, "so it is not restarted")
	store, err := client.Connect(t.Context(), client.Config{Seeds: []string{file.Nodes[0].ClientAddress}})
	clustertest.RequireNoError(t, err)
	defer store.Close()
	file.Tiles = slices.Clone(file.Tiles)
	tile := &file.Tiles[1]
	_, err = store.Write(t.Context(), tile.Name, client.Put(tile.PrivateStrips[0], "note", "key", client.Text("written meanwhile")))
	clustertest.RequireNoError(t, err)

	// Without base_generation, the file would be an outdated edit of generation 1.
	file.Generation, tile.Pinned = 3, true
	var text strings.Builder
	clustertest.RequireNoError(t, file.Write(&text))
	clustertest.RequireNoError(t, os.WriteFile(path, []byte(strings.Replace(text.String(), "{", `{"base_generation": 2,`, 1)), 0o600))
	clustertest.RequireNoError(t, machines[0].Process.Signal(syscall.SIGHUP))
	checkPlacement(t, file)
	// The directory is no longer marked as removed, so a stale file starts the node too.
	machines[0].stop(t)
	clustertest.RequireNoError(t, localcluster.WriteTopology(path, &next))
	startMachine(t, path, "m0")
	checkPlacement(t, file)
	if response, err := store.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: tile.Name}); err != nil || len(response.Cells) != 1 {
		t.Errorf("the read gave %v and error %v, expected the cell that was written during the removal", response, err)
	}
}

func TestReloadAddsANodeAgainThatHasNotYetLearnedOfItsRemoval(t *testing.T) {
	t.Parallel()
	machines, file, path := startMachines(t, &localcluster.PortAllocator{})
	machines[0].stop(t)
	processes := make(chan *os.Process, 100)
	reloads := runMachineWithoutWriteToken(t, path, func(name string, command *exec.Cmd) (*supervisor.Process, error) {
		started, err := supervisor.StartProcess(command)
		if name == file.Nodes[1].Name {
			processes <- command.Process
		}
		return started, err
	})
	waitUntilRedundant(t, file)
	paused := <-processes
	clustertest.RequireNoError(t, paused.Signal(syscall.SIGSTOP))
	next := *file
	next.Generation, next.Nodes = 2, slices.Delete(slices.Clone(file.Nodes), 1, 2)
	machines[1].reload(t, path, &next)
	machines[1].waitUntilLogged(t, "reload complete")

	next.Generation, next.BaseGeneration, next.Nodes = 3, 2, file.Nodes
	clustertest.RequireNoError(t, localcluster.WriteTopology(path, &next))
	// The machine receives the third signal only after the first reload has ended.
	for range 3 {
		reloads <- syscall.SIGHUP
	}
	clustertest.RequireNoError(t, paused.Signal(syscall.SIGCONT))
	clustertest.WaitUntil(t, "the removed node exits", func() bool { return clustertest.ReadProcessState(paused.Pid) == "" })
	machines[2].reload(t, path, &next)
	machines[2].waitUntilLogged(t, "reload complete")
	waitUntilRedundant(t, &next)
}

func TestSystemdDoesNotRestartARemovedMachine(t *testing.T) {
	t.Parallel()
	machines, file, path := startMachines(t, &localcluster.PortAllocator{})
	next := *file
	next.Generation, next.Nodes = 2, file.Nodes[:4]
	machines[0].reload(t, path, &next)
	machines[0].waitUntilLogged(t, "with 2 machines no tile can fail over")
	machines[0].waitUntilLogged(t, "reload complete")
	clustertest.WaitUntil(t, "the nodes of m2 exit", func() bool { return len(machines[2].listNodePIDs(t)) == 0 })
	machines[2].waitForExitWithoutNode(t)
	if status := waitUntilRedundant(t, &next); status.MachineCount != 2 {
		t.Errorf("machine_count is %d, expected 2", status.MachineCount)
	}
	unit, err := os.ReadFile("../../../deploy/sheaf.service")
	clustertest.RequireNoError(t, err)
	for _, directoryState := range []string{"kept", "deleted"} {
		command := newMachineCommand(t, path, "m2")
		output, _ := command.CombinedOutput()
		if setting := fmt.Sprintf("RestartPreventExitStatus=%d\n", command.ProcessState.ExitCode()); !strings.Contains(string(unit), setting) {
			t.Errorf("data directory %s: the unit lacks %q; the output is %s", directoryState, setting, output)
		}
		clustertest.RequireNoError(t, os.RemoveAll(filepath.Join(filepath.Dir(path), "m2")))
	}
}

func TestMachineExitsAfterItsOwnRemovalAndWithAStaleFile(t *testing.T) {
	t.Parallel()
	machines, file, path := startMachines(t, &localcluster.PortAllocator{})
	next := *file
	next.Generation, next.Nodes = 2, file.Nodes[:4]
	machines[2].reload(t, path, &next)
	machines[2].waitUntilLogged(t, "reload complete")
	machines[2].waitForExitWithoutNode(t)
	clustertest.RequireNoError(t, os.RemoveAll(filepath.Join(filepath.Dir(path), "m2")))
	clustertest.RequireNoError(t, localcluster.WriteTopology(path, file))
	command := newMachineCommand(t, path, "m2")
	command.Args = slices.DeleteFunc(command.Args, func(argument string) bool { return argument == "--bootstrap" })
	log, err := os.Create(machines[2].logPath)
	clustertest.RequireNoError(t, err)
	runMachineCommand(t, command, log).waitForExitWithoutNode(t)
}

func TestRestartWithAStaleFileRunsTheNodesThatHoldData(t *testing.T) {
	t.Parallel()
	var ports localcluster.PortAllocator
	machines, file, path := startMachines(t, &ports)
	next := addNode(t, *file, &ports)
	machines[0].reload(t, path, next)
	machines[0].waitUntilLogged(t, "reload complete")
	checkPlacement(t, next)
	machines[0].stop(t)
	clustertest.RequireNoError(t, localcluster.WriteTopology(path, file))
	startMachine(t, path, "m0").waitUntilLogged(t, "ignores its topology file")
	checkPlacement(t, next)
}

// Each case has its own cluster, because each further restart doubles the delay of the tiles' return, up to 64 s.
func TestRestartDoesNotApplyAChangedFile(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		// change returns "" for a file that a reload would apply.
		change func(*topology.File, *localcluster.PortAllocator) (refusal string)
		// startsOtherNode is set if only the file places a node here. It exits because its ports are in use, and is restarted.
		startsOtherNode bool
	}{
		"same generation": {change: func(file *topology.File, _ *localcluster.PortAllocator) string {
			file.Generation, file.Tiles[5].Location = 1, []float64{1, 2}
			return "generation is 1, expected more than 1"
		}},
		"removed strip": {change: func(file *topology.File, _ *localcluster.PortAllocator) (strip string) {
			strip, file.Tiles[0].PrivateStrips = file.Tiles[0].PrivateStrips[0], nil
			return strip
		}},
		"moved nodes": {startsOtherNode: true, change: func(file *topology.File, _ *localcluster.PortAllocator) string {
			file.Nodes[1].Machine, file.Nodes[2].Machine = "m9", "m0"
			return "moves from machine"
		}},
		"moved tiles": {change: func(file *topology.File, _ *localcluster.PortAllocator) string {
			file.Tiles[2].Node, file.Tiles[3].Node = file.Nodes[0].Name, file.Nodes[0].Name
			return ""
		}},
		"removed node and new addresses": {change: func(file *topology.File, ports *localcluster.PortAllocator) string {
			file.Nodes, file.Tiles[1].Node = slices.Delete(file.Nodes, 1, 2), file.Nodes[0].Name
			file.Nodes[0].PeerAddress, file.Nodes[0].ClientAddress, _ = ports.AllocateNodeAddresses("unused")
			return ""
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var ports localcluster.PortAllocator
			machines, file, path := startMachines(t, &ports)
			changed := *file
			changed.Generation, changed.Nodes, changed.Tiles = 2, slices.Clone(file.Nodes), slices.Clone(file.Tiles)
			for index := range changed.Nodes {
				changed.Nodes[index].Backups = nil
			}
			refusal := test.change(&changed, &ports)
			clustertest.RequireNoError(t, localcluster.WriteTopology(path, &changed))
			if refusal != "" {
				machines[0].reload(t, path, &changed)
				machines[0].waitUntilLogged(t, refusal)
			}
			expected := []string{file.Nodes[0].Name, file.Nodes[1].Name}
			// The second start also finds what the first has left in the data directory.
			for range 2 {
				machines[0].stop(t)
				machines[0] = startMachine(t, path, "m0")
				machines[0].waitUntilLogged(t, "ignores its topology file")
				checkPlacement(t, file)
				actual := machines[0].listNodeNames(t)
				if test.startsOtherNode {
					// A process that is starting or exiting has no name. The restart loop has at most one at a time.
					if index := slices.IndexFunc(actual, func(name string) bool { return name == file.Nodes[2].Name || name == "" }); index >= 0 {
						actual = slices.Delete(actual, index, index+1)
					}
					clustertest.WaitUntil(t, "the other node has exited", func() bool { return slices.Equal(machines[0].listNodeNames(t), expected) })
				}
				if !slices.Equal(actual, expected) {
					t.Errorf("the machine runs the nodes %q, expected %q", actual, expected)
				}
			}
			machines[0].stop(t)
		})
	}
}

func TestMachineAndNodesSurviveTheExitOfTheLogReader(t *testing.T) {
	t.Parallel()
	machines, file, path := startMachines(t, &localcluster.PortAllocator{})
	machines[0].stop(t)
	reader, writer, err := os.Pipe()
	clustertest.RequireNoError(t, err)
	clustertest.RequireNoError(t, reader.Close())
	machine := runMachineCommand(t, newMachineCommand(t, path, "m0"), writer)
	waitUntilRedundant(t, file)
	machine.stop(t)
}

func TestMachineStartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	if output, err := exec.Command("unshare", "-rm", "mount", "-t", "tmpfs", "tmpfs", t.TempDir()).CombinedOutput(); err != nil {
		t.Skipf("cannot mount a file system in a private namespace: %v: %s", err, output)
	}
	machines, file, path := startMachines(t, &localcluster.PortAllocator{})
	machines[0].stop(t)
	directory := filepath.Join(filepath.Dir(path), "m0")
	clustertest.RequireNoError(t, os.Rename(directory, directory+"-source"))
	const script = `mkdir "$0" && mount -t tmpfs -o size=4m tmpfs "$0" && cp -a "$0-source/." "$0" && ! cat /dev/zero > "$0/filler" && exec "$@"`
	log, err := os.Create(machines[0].logPath)
	clustertest.RequireNoError(t, err)
	arguments := append([]string{"-rm", "sh", "-c", script, directory}, newMachineCommand(t, path, "m0").Args...)
	machine := runMachineCommand(t, exec.Command("unshare", arguments...), log)
	machine.waitUntilLogged(t, "node started")
	waitUntilRedundant(t, file)
	machine.stop(t)
}
