package supervisor_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

// installedMachine is m0 of a running cluster, started from an executable that a test may replace.
type installedMachine struct {
	machineProcess
	file                                 *topology.File
	topologyPath, binaryPath, socketPath string
}

func startInstalledMachine(t *testing.T, ports *localcluster.PortAllocator) installedMachine {
	machines, file, path := startMachines(t, ports)
	machines[0].stop(t)
	// The path of a socket has at most 107 bytes, and a test's directory may have more.
	socketDirectory, err := os.MkdirTemp("", "sheaf-")
	clustertest.RequireNoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(socketDirectory) })
	m := installedMachine{
		file: file, topologyPath: path, binaryPath: filepath.Join(t.TempDir(), "sheaf"), socketPath: filepath.Join(socketDirectory, "control"),
	}
	// Another process writes the file, so that no child of this one inherits a descriptor that makes it busy.
	clustertest.RequireNoError(t, exec.Command("cp", clustertest.BuildBinary(t), m.binaryPath).Run())
	m.start(t)
	return m
}

func (m *installedMachine) start(t *testing.T) {
	command := newMachineCommand(t, m.topologyPath, "m0")
	command.Path, command.Args[0], command.Env = m.binaryPath, m.binaryPath, append(command.Env, "SHEAF_CONTROL_SOCKET="+m.socketPath)
	log, err := os.CreateTemp(t.TempDir(), "log")
	clustertest.RequireNoError(t, err)
	m.machineProcess = runMachineCommand(t, command, log)
	waitUntilRedundant(t, m.file)
}

func TestCrashedNodeRestartsWithTheRunningRelease(t *testing.T) {
	t.Parallel()
	m := startInstalledMachine(t, &localcluster.PortAllocator{})
	running, err := os.Stat(m.binaryPath)
	clustertest.RequireNoError(t, err)
	// A package manager renames the next release into place.
	clustertest.RequireNoError(t, exec.Command("cp", clustertest.BuildBinary(t), m.binaryPath+".new").Run())
	clustertest.RequireNoError(t, os.Rename(m.binaryPath+".new", m.binaryPath))
	killedPID := m.listNodePIDs(t)[0]
	clustertest.RequireNoError(t, syscall.Kill(killedPID, syscall.SIGKILL))
	m.waitUntilLogged(t, "restarting node")
	waitUntilRedundant(t, m.file)

	pids := m.listNodePIDs(t)
	if len(pids) != 2 || slices.Contains(pids, killedPID) {
		t.Fatalf("the nodes have the processes %v, expected 2 without %d", pids, killedPID)
	}
	for _, pid := range pids {
		if actual, err := os.Stat(fmt.Sprintf("/proc/%d/exe", pid)); err != nil || !os.SameFile(actual, running) {
			t.Errorf("process %d runs another file than its supervisor: error %v", pid, err)
		}
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", pid))
		if commandLine := clustertest.ReadCommandLine(pid); string(name) != "sheaf\n" || !strings.HasPrefix(commandLine, m.binaryPath+" node") {
			t.Errorf("process %d has the name %q and the command line %q, expected those of sheaf", pid, name, commandLine)
		}
	}
}

// runUnitReload runs the ExecReload of deploy/sheaf.service, whose exit status is that of 'systemctl reload'.
func (m *installedMachine) runUnitReload(t *testing.T, file *topology.File) (output string, err error) {
	clustertest.RequireNoError(t, localcluster.WriteTopology(m.topologyPath, file))
	unit, err := os.ReadFile("../../../deploy/sheaf.service")
	clustertest.RequireNoError(t, err)
	line := string(regexp.MustCompile(`(?m)^ExecReload=(.*)$`).FindSubmatch(unit)[1])
	arguments := strings.Fields(strings.NewReplacer("/usr/bin/sheaf", m.binaryPath, "$MAINPID", fmt.Sprint(m.Process.Pid)).Replace(line))
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	command.Env = m.Env
	combined, err := command.CombinedOutput()
	return string(combined), err
}

func TestUnitReloadFailsUnlessTheFileIsApplied(t *testing.T) {
	t.Parallel()
	var ports localcluster.PortAllocator
	m := startInstalledMachine(t, &ports)
	file := addNode(t, *m.file, &ports)
	file.Generation--
	if output, err := m.runUnitReload(t, file); err == nil || !strings.Contains(output, "generation is 1, expected more than 1") {
		t.Errorf("the reload of a refused file printed %q with error %v, expected a failure with the reason", output, err)
	}

	second := newMachineCommand(t, m.topologyPath, "other")
	second.Env = m.Env
	if output, err := second.CombinedOutput(); err == nil || !strings.Contains(string(output), "another process listens") {
		t.Errorf("a second machine with the same socket printed %q with error %v, expected a refusal", output, err)
	}

	// A killed supervisor leaves its socket behind.
	clustertest.RequireNoError(t, localcluster.WriteTopology(m.topologyPath, m.file))
	clustertest.RequireNoError(t, m.Process.Kill())
	_ = m.Wait()
	if output, err := m.runUnitReload(t, m.file); err == nil || !strings.Contains(output, "listens on the control socket") {
		t.Errorf("the reload without a supervisor printed %q with error %v, expected a failure", output, err)
	}
	m.start(t)

	file.Generation++
	if output, err := m.runUnitReload(t, file); err != nil {
		t.Fatalf("the reload of a valid file printed %q with error %v", output, err)
	}
	if log, _ := os.ReadFile(m.logPath); !strings.Contains(string(log), "reload complete") {
		t.Error("the command ended before the reload")
	}
	checkPlacement(t, file)
}
