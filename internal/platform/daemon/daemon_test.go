package daemon_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

const testTimeout = 30 * time.Second

func startCluster(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Parallel()
	return clustertest.Start(t, clustertest.ReadExampleTopology(t), options)
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(10 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// callMethod returns an error unless the JSON response contains expected. headers alternates names and values.
func callMethod(node *localcluster.Node, method, request, expected string, headers ...string) error {
	call, err := http.NewRequest(http.MethodPost, node.URL()+"/sheaf.v1.SheafService/"+method, strings.NewReader(request))
	if err != nil {
		return err
	}
	call.Header.Set("Content-Type", "application/json")
	for index := 0; index < len(headers); index += 2 {
		call.Header.Set(headers[index], headers[index+1])
	}
	client := http.Client{Timeout: testTimeout}
	response, err := client.Do(call)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err != nil || !strings.Contains(string(body), expected) {
		return errors.Join(fmt.Errorf("%s returned %s, expected it to contain %q", method, body, expected), err)
	}
	return nil
}

func writeNote(node *localcluster.Node, text string, headers ...string) error {
	const format = `{"tile": "west", "writes": [{"strip": "west-depot", "field": "note", "key": %q, "value": {"text": %[1]q}}]}`
	return callMethod(node, "Write", fmt.Sprintf(format, text), "WRITE_OUTCOME_COMMITTED", headers...)
}

func readNote(node *localcluster.Node, text string) error {
	return callMethod(node, "ReadTile", `{"tile": "west", "local": true}`, text)
}

func checkLog(node *localcluster.Node, expected string) error {
	if log, err := os.ReadFile(node.LogPath()); err != nil || !strings.Contains(string(log), expected) {
		return errors.Join(fmt.Errorf("the log is %q, expected it to contain %q", log, expected), err)
	}
	return nil
}

func TestShutdownFinishesPendingWrite(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{RelayNetwork: true})
	owner := cluster.Node("n0")
	cluster.Network().SetConditions(localcluster.Conditions{Delay: 150 * time.Millisecond})
	writeResult := make(chan error, 1)
	go func() { writeResult <- writeNote(owner, "pending") }()
	waitUntil(t, func() error {
		if len(writeResult) > 0 {
			return nil
		}
		return callMethod(owner, "GetNodeStatus", "{}", "pendingWriteBytes")
	})
	clustertest.RequireNoError(t, localcluster.Group{owner}.Stop())
	clustertest.RequireNoError(t, <-writeResult)
}

func TestDiskErrorStopsTheProcess(t *testing.T) {
	for name, flags := range map[string][]string{"io_uring": nil, "fdatasync": {"--disable-io-uring"}} {
		t.Run(name, func(t *testing.T) {
			owner := startCluster(t, localcluster.Options{NodeFlags: flags}).Node("n0")
			// After a failover during a slow start, the node would forward both writes to a healthy owner.
			waitUntil(t, func() error { return writeNote(owner, "before", "Sheaf-Forward", "never") })
			// Every write to a file now fails with EFBIG.
			clustertest.RequireNoError(t, unix.Prlimit(owner.PID(), unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
			if writeNote(owner, "after", "Sheaf-Forward", "never") == nil {
				t.Error("a write was acknowledged after the disk had failed")
			}
			select {
			case <-owner.Exited():
			case <-time.After(testTimeout):
				t.Fatal("the node is still running")
			}
			if err := owner.CheckRunning(); !strings.Contains(err.Error(), "exit status 1") {
				t.Errorf("%v, expected exit status 1", err)
			}
			clustertest.RequireNoError(t, localcluster.Group{owner}.Start(t.Context()))
			waitUntil(t, func() error { return readNote(owner, "before") })
		})
	}
}

func TestDescriptorShortageDoesNotStopTheNode(t *testing.T) {
	owner := startCluster(t, localcluster.Options{}).Node("n0")
	// This opens the connection that the later writes reuse.
	waitUntil(t, func() error { return writeNote(owner, "before") })
	var limit unix.Rlimit
	clustertest.RequireNoError(t, unix.Prlimit(owner.PID(), unix.RLIMIT_NOFILE, nil, &limit))
	clustertest.RequireNoError(t, unix.Prlimit(owner.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: 3, Max: limit.Max}, nil))
	unaccepted, err := net.Dial("tcp", owner.ClientAddress())
	clustertest.RequireNoError(t, err)
	defer unaccepted.Close()
	writeLargeNote := func() {
		const format = `{"tile": "west", "writes": [{"strip": "west-depot", "field": "note", "key": "large", "value": {"text": %q}}]}`
		waitUntil(t, func() error {
			return callMethod(owner, "Write", fmt.Sprintf(format, strings.Repeat("x", 16<<10)), "WRITE_OUTCOME_COMMITTED")
		})
	}
	for checkLog(owner, "a checkpoint was postponed") != nil {
		writeLargeNote()
	}

	clustertest.RequireNoError(t, unix.Prlimit(owner.PID(), unix.RLIMIT_NOFILE, &limit, nil))
	for checkpoints := []string(nil); len(checkpoints) == 0; {
		writeLargeNote()
		checkpoints, _ = filepath.Glob(filepath.Join(owner.DataDirectory(), "checkpoint-*"))
	}
	clustertest.RequireNoError(t, localcluster.Group{owner}.Restart(t.Context()))
	waitUntil(t, func() error { return readNote(owner, "before") })
	if checkLog(owner, "disk failure") == nil || checkLog(owner, "damaged") == nil {
		t.Error("the log reports a disk failure or damage")
	}
}

func TestDamagedDirectoryIsRestoredFromBackups(t *testing.T) {
	owner := startCluster(t, localcluster.Options{}).Node("n0")
	clustertest.RequireNoError(t, writeNote(owner, "saved"))
	clustertest.RequireNoError(t, localcluster.Group{owner}.Stop())
	files, err := os.ReadDir(owner.DataDirectory())
	clustertest.RequireNoError(t, err)
	for _, file := range files {
		clustertest.RequireNoError(t, os.Truncate(filepath.Join(owner.DataDirectory(), file.Name()), 10))
	}
	clustertest.RequireNoError(t, localcluster.Group{owner}.Start(t.Context()))
	waitUntil(t, func() error { return readNote(owner, "saved") })
	clustertest.RequireNoError(t, checkLog(owner, "damaged"))
}

// TestSupersededNodeStepsDown resumes a node after a replacement on other ports has committed a write.
func TestSupersededNodeStepsDown(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	original := cluster.Node("n0")
	clustertest.RequireNoError(t, writeNote(original, "first"))
	localcluster.Group{original}.Pause()

	file, err := topology.Load(cluster.TopologyPath())
	clustertest.RequireNoError(t, err)
	var ports localcluster.PortAllocator
	defer ports.Release()
	file.Nodes[0].PeerAddress, file.Nodes[0].ClientAddress, err = ports.AllocateNodeAddresses("n0")
	clustertest.RequireNoError(t, err)
	topologyPath := filepath.Join(t.TempDir(), "moved.json")
	file.Generation++
	clustertest.RequireNoError(t, localcluster.WriteTopology(topologyPath, file))
	output, err := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), "topology", "apply", topologyPath,
		"--address", cluster.Node("n2").ClientAddress()).CombinedOutput()
	if err != nil {
		t.Fatalf("apply: %v\n%s", err, output)
	}
	moved, err := localcluster.Start(t.Context(), localcluster.Options{
		BinaryPath: clustertest.BuildBinary(t), TopologyPath: topologyPath, DataDirectory: t.TempDir(), Machine: original.Machine(),
	})
	clustertest.RequireNoError(t, err)
	defer moved.Close()
	waitUntil(t, func() error { return writeNote(moved.Node("n0"), "second") })
	moved.Nodes().Kill()

	localcluster.Group{original}.Resume()
	// The write may be forwarded over the client ports before the node hears its peers again.
	waitUntil(t, func() error { return errors.Join(writeNote(original, "third"), checkLog(original, "no longer owns")) })
	clustertest.RequireNoError(t, errors.Join(readNote(original, "first"), readNote(original, "second"), readNote(original, "third")))
}

func TestInvalidStartIsRefused(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	remoteTopologyPath := filepath.Join(t.TempDir(), "remote.json")
	remoteTopology := strings.ReplaceAll(string(clustertest.ReadExampleTopology(t)), "127.0.0.1:7002", "host.invalid:7002")
	clustertest.RequireNoError(t, os.WriteFile(remoteTopologyPath, []byte(remoteTopology), 0o600))
	for expected, flags := range map[string][]string{
		"--credentials is required":       {"--topology", remoteTopologyPath},
		"ca.crt":                          {"--credentials", t.TempDir()},
		"in use by another process":       {"--data-dir", cluster.Node("n0").DataDirectory()},
		"listen on peer_address":          nil,
		`"n9"`:                            {"--name", "n9"},
		"--gossip-bytes-per-second is -1": {"--gossip-bytes-per-second", "-1"},
		"--failure-timeout is 1ms":        {"--failure-timeout", "1ms"},
		"--repair-delay is 0s":            {"--repair-delay", "0s"},
		`belongs to machine "m0"`:         {"--machine", "m1"},
		"--peer-listen-address is":        {"--peer-listen-address", ":0"},
		"--log-format":                    {"--log-format", "xml"},
		"expected a loopback host":        {"--pprof-address", ":0"},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		arguments := append([]string{"node", "--topology", cluster.TopologyPath(), "--name", "n0", "--data-dir", t.TempDir(), "--credentials", ""}, flags...)
		output, err := exec.CommandContext(ctx, clustertest.BuildBinary(t), arguments...).CombinedOutput()
		cancel()
		if err == nil || !strings.Contains(string(output), expected) {
			t.Errorf("flags %q gave %v and %q, expected a failure that contains %q", flags, err, output, expected)
		}
	}
}
