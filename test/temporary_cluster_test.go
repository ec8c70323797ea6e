package test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// K321: beside the record of another cluster in the temporary directory, a node began a creation that it could not resume after a crash.
func TestBootstrapCreatesNothingBesideTheRecordOfATemporaryCluster(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.waitUntilRecorded(f.topology.Generation)
	identity := f.getIdentity()
	f.Nodes().Kill()

	// The exemption of 0971154d applied to a cluster with other data directories, whose file was in another directory too.
	path := filepath.Join(t.TempDir(), "topology.json")
	checkNoError(t, os.WriteFile(path, must(os.ReadFile(f.TopologyPath()))(t), 0o600))
	for _, name := range f.Nodes().Names() {
		checkNoError(t, f.selectNodes(name).Start(f.ctx, "--bootstrap", "--topology", path, "--data-dir", t.TempDir()))
	}
	f.checkCreationIsRefused(identity)
}
