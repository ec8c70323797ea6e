// Package clustertest runs clusters of real node processes in tests.
package clustertest

import (
	"context"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/isolation"
)

const (
	// waitTimeout is generous because it bounds a hang, not the speed of a busy machine.
	waitTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond
	// buildTimeout allows for an empty build cache. It also bounds the time for which a process has the build lock.
	buildTimeout = 5 * time.Minute
)

// HTTPClient replaces http.DefaultClient, which would wait for a paused node forever.
var HTTPClient = &http.Client{Timeout: waitTimeout}

// sourceDirectories holds everything that the executable is built from.
var sourceDirectories = []string{"api", "client", "cmd", "internal", "web/static"}

var findModuleDirectory = sync.OnceValues(func() (string, error) {
	output, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	return filepath.Dir(strings.TrimSpace(string(output))), nil
})

// buildBinary keeps the executable in the module's ignored bin directory. The go command links it
// only if it is out of date, so all test packages share one build.
var buildBinary = sync.OnceValues(func() (string, error) {
	moduleDirectory, err := findModuleDirectory()
	if err != nil {
		return "", err
	}
	// The go command caches a test's result until a file or directory that the test opened changes,
	// and it does not see what a child process reads.
	for _, directory := range sourceDirectories {
		if err := filepath.WalkDir(filepath.Join(moduleDirectory, directory), func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
			return "", err
		}
	}
	path := filepath.Join(moduleDirectory, "bin", "test", "sheaf")
	return path, runWithBuildLock(path, func(ctx context.Context) error {
		return runBuildCommand(ctx, "go", "-C", moduleDirectory, "build", "-buildvcs=false", "-o", path, "./cmd/sheaf")
	})
})

// runWithBuildLock runs build while no other goroutine or process builds the executable at path.
func runWithBuildLock(path string, build func(context.Context) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	lock, err := os.OpenFile(path+".lock", os.O_CREATE|os.O_RDONLY, 0o644)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return fmt.Errorf("lock %s: %w", lock.Name(), err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), buildTimeout)
	defer cancel()
	return build(ctx)
}

// runBuildCommand runs a command that may download modules.
func runBuildCommand(ctx context.Context, name string, arguments ...string) error {
	command := exec.CommandContext(ctx, name, arguments...)
	if output, err := isolation.RunInHostNetwork(command); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return nil
}

// DownloadModules lets a test run the go command in its own network namespace.
func DownloadModules(t testing.TB) {
	t.Helper()
	RequireNoError(t, runBuildCommand(t.Context(), "go", "mod", "download"))
}

// BuildBinary returns the path of a sheaf executable built from the working tree.
func BuildBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Start runs topologyJSON on free loopback ports, bootstraps it and waits until every node is ready.
// It fills in options.TopologyPath, and BinaryPath and DataDirectory if they are empty. If the test
// fails, the end of each node's log is printed.
func Start(t testing.TB, topologyJSON []byte, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	ports := &localcluster.PortAllocator{}
	t.Cleanup(ports.Release)
	options.TopologyPath = WriteTopology(t, ports, topologyJSON)
	options.Bootstrap = true
	if options.BinaryPath == "" {
		options.BinaryPath = BuildBinary(t)
	}
	if options.DataDirectory == "" {
		options.DataDirectory = t.TempDir()
	}
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	cluster, err := localcluster.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cluster.Close()
		if t.Failed() {
			t.Log(cluster.Nodes().CheckRunning())
		}
	})
	return cluster
}

// WaitUntil polls isSatisfied, and fails the test with description if it stays false.
func WaitUntil(t testing.TB, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isSatisfied(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s waiting until %s", waitTimeout, description)
		}
	}
}

// WriteTopology writes topologyJSON, with addresses from ports, to a temporary file and returns its path.
func WriteTopology(t testing.TB, ports *localcluster.PortAllocator, topologyJSON []byte) string {
	t.Helper()
	content, err := ports.AssignAddresses(topologyJSON)
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "topology.json")
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// ReadExampleTopology returns the content of test/testdata/topology.json.
func ReadExampleTopology(t testing.TB) []byte {
	t.Helper()
	moduleDirectory, err := findModuleDirectory()
	RequireNoError(t, err)
	content, err := os.ReadFile(filepath.Join(moduleDirectory, "examples", "topology.json"))
	RequireNoError(t, err)
	return content
}

// ReadProcessState returns the state letter of proc(5), or "" if the process has exited.
func ReadProcessState(pid int) string {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return ""
	}
	stat, err := process.Stat()
	if err != nil || stat.State == "Z" {
		return ""
	}
	return stat.State
}

// ReadCommandLine returns the arguments of a process, separated by spaces.
func ReadCommandLine(pid int) string {
	process, _ := procfs.NewProc(pid)
	arguments, _ := process.CmdLine()
	return strings.Join(arguments, " ")
}
