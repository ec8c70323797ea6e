package test

import (
	"bytes"
	"os"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/format/snapshot"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestConvertedSnapshotHoldsNoTokenAndNoAuditTrail(t *testing.T) {
	const tokenName = "gateway-of-the-red-line"
	f := startFixture(t, localcluster.Options{CredentialsDirectory: t.TempDir()})
	f.runControlCommand("token", "create", tokenName, "--role", "write").checkSuccess()
	checkNoError(t, f.Nodes().Stop())
	path, result := f.runConvert(f.TopologyPath(), f.listDataDirectories()...)
	result.checkSuccess("verified")
	content := must(os.ReadFile(path))(t)
	state := must(snapshot.NewReader(bytes.NewReader(content), int64(len(content))))(t).Header.ClusterState
	for _, text := range []string{tokenName, "token create"} {
		if bytes.Contains(state, []byte(text)) {
			t.Errorf("the snapshot's cluster state holds %q", text)
		}
	}
}
