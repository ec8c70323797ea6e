package daemon_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func checkRedundancy(node *localcluster.Node) error {
	return callMethod(node, "GetNodeStatus", "{}", "redundancyRestored")
}

func TestNodeWithoutItsDirectoryStops(t *testing.T) {
	node := startCluster(t, localcluster.Options{}).Node("n0")
	waitUntil(t, func() error { return checkRedundancy(node) })
	clustertest.RequireNoError(t, os.Rename(node.DataDirectory(), node.DataDirectory()+".moved"))
	if checkRedundancy(node) == nil {
		t.Fatal("the node reports redundancy without its data directory")
	}
	waitUntil(t, func() error {
		if node.CheckRunning() == nil {
			return errors.New("the node is still running")
		}
		return checkLog(node, "deleted, renamed, replaced or unmounted")
	})
}

// Memory holds the only intact copies, so no node may exit.
func TestRunningNodesRewriteDamagedFiles(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{})
	owner := cluster.Node("n0")
	waitUntil(t, func() error { return errors.Join(writeNote(owner, "before"), checkRedundancy(owner)) })
	for _, node := range cluster.Nodes() {
		file, err := os.OpenFile(filepath.Join(node.DataDirectory(), "segment-0000000001"), os.O_WRONLY, 0)
		clustertest.RequireNoError(t, err)
		_, err = file.WriteAt([]byte("corrupted"), 200)
		clustertest.RequireNoError(t, errors.Join(err, file.Close()))
	}
	for _, node := range cluster.Nodes() {
		waitUntil(t, func() error { return errors.Join(checkLog(node, "written it again"), checkRedundancy(node)) })
	}
	waitUntil(t, func() error { return writeNote(owner, "after") })
	cluster.Nodes().Kill()
	clustertest.RequireNoError(t, cluster.Nodes().Start(t.Context()))
	waitUntil(t, func() error { return errors.Join(readNote(owner, "before"), readNote(owner, "after")) })
}
