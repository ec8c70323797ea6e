package test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func (f *fixture) checkProbe(node, path string, expectedStatus int, expectedText string) error {
	response, err := clustertest.HTTPClient.Get(f.Node(node).URL() + path)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && (response.StatusCode != expectedStatus || !strings.Contains(string(body), expectedText)) {
		return fmt.Errorf("%s of %s gave status %d and %q, expected %d and %q", path, node, response.StatusCode, body, expectedStatus, expectedText)
	}
	return err
}

func TestRestartedBackupIsReadyOnlyOnceItsReplicasAreCurrent(t *testing.T) {
	// Node n2 keeps its replicas, and no tile prefers it.
	file := must(topology.Load(exampleTopologyPath))(t)
	for index := range file.Tiles {
		file.Tiles[index].Node = "n0"
	}
	f := startFixture(t, localcluster.Options{TopologyPath: writeTopologyFile(t, file), RelayNetwork: true, NodeFlags: []string{"--disable-balancing"}})
	checkNoError(t, f.selectNodes("n2").Stop())
	f.Network().Partition([]string{"n2"}, []string{"n0", "n1"})
	checkNoError(t, f.selectNodes("n2").Start(f.ctx))
	waitUntil(t, func() error { return f.checkProbe("n2", "/readyz?exclude=replicas", http.StatusOK, "ready") })
	waitUntil(t, func() error {
		return f.checkProbe("n2", "/readyz", http.StatusServiceUnavailable, "do not count as current voters")
	})

	f.Network().Heal()
	waitUntil(t, func() error { return f.checkProbe("n2", "/readyz", http.StatusOK, "ready") })
	checkNoError(t, f.selectNodes("n1").Stop())
	f.write("west", newPositionWrite("west-depot", "train", 1))
}
