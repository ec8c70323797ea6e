package test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// startWithNamedToken returns a cluster with credentials, and the directory of a client whose token is named "gateway".
func startWithNamedToken(t *testing.T) (f *fixture, clientDirectory string) {
	f = startFixture(t, localcluster.Options{CredentialsDirectory: filepath.Join(t.TempDir(), "credentials")})
	token := f.runSecuredCommand("token", "create", "gateway", "--role", "write").checkSuccess()
	clientDirectory = t.TempDir()
	authority := must(os.ReadFile(filepath.Join(f.options.CredentialsDirectory, "ca.crt")))(t)
	checkNoError(t, os.WriteFile(filepath.Join(clientDirectory, "ca.crt"), authority, 0o600))
	checkNoError(t, os.WriteFile(filepath.Join(clientDirectory, "write.token"), []byte(token), 0o600))
	f.writeKeys("west", "west-depot", 10)
	f.waitUntilRedundant()
	return f, clientDirectory
}

func (f *fixture) runSecuredCommand(arguments ...string) commandResult {
	return f.runCommand(append(arguments, "--topology", f.TopologyPath(), "--credentials", f.options.CredentialsDirectory)...)
}

func (f *fixture) removeCopyMarkers() {
	for _, node := range f.Nodes() {
		checkNoError(f.t, os.Remove(filepath.Join(node.DataDirectory(), storage.CopyMarkerName)))
	}
}

// K286. A backup without markers is one that an earlier release has taken, or a block-level image.
func TestRestoreOfDirectoriesRevivesNoRevokedToken(t *testing.T) {
	for _, evidence := range []string{"markers", "host records"} {
		t.Run(evidence, func(t *testing.T) {
			f, clientDirectory := startWithNamedToken(t)
			identity := f.getIdentity()
			gateway := f.connect(client.Config{CredentialsDirectory: clientDirectory})
			f.Nodes().Kill()
			restore := copyDirectories(t, f.Nodes())
			f.restart(f.Nodes().Names()...)
			f.runSecuredCommand("token", "revoke", "gateway").checkSuccess()
			f.waitUntilGapIsRecorded()

			restore()
			if evidence == "markers" {
				checkNoError(t, os.RemoveAll(filepath.Join(f.options.DataDirectory, "state")))
			} else {
				f.removeCopyMarkers()
			}
			// The second process finds a marker that the first has written.
			for range 2 {
				checkNoError(t, f.selectNodes("n0").Start(f.ctx, "--identity", identity))
				f.waitForNodeStatus("n0", func(*sheafv1.GetNodeStatusResponse) bool { return true })
				_, err := gateway.GetNodeStatus(f.ctx, f.Node("n0").ClientAddress())
				checkCode(t, err, connect.CodeUnavailable)
				f.selectNodes("n0").Kill()
			}
			checkNoError(t, f.Nodes().Start(f.ctx, "--identity", identity))
			f.waitUntilRedundant()
			for _, node := range f.Nodes() {
				_, err := gateway.GetNodeStatus(f.ctx, node.ClientAddress())
				checkCode(t, err, connect.CodeUnauthenticated)
			}
			f.runSecuredCommand("topology", "history").checkSuccess("restore of directories", "revoked named tokens: 1")
			f.checkKeys("west", "west-depot", 10)
		})
	}
}

func TestMovedDirectoriesKeepNamedTokens(t *testing.T) {
	for name, move := range map[string]func(*fixture){
		"one at a time": func(f *fixture) {
			for _, name := range f.Nodes().Names() {
				checkNoError(f.t, f.selectNodes(name).Stop())
				copyDirectories(f.t.(*testing.T), f.selectNodes(name))()
				f.restart(name)
				f.waitUntilRedundant()
			}
		},
		"all without their markers": func(f *fixture) {
			checkNoError(f.t, f.Nodes().Stop())
			copyDirectories(f.t.(*testing.T), f.Nodes())()
			f.removeCopyMarkers()
			f.restart(f.Nodes().Names()...)
			f.waitUntilRedundant()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, clientDirectory := startWithNamedToken(t)
			move(f)
			gateway := f.connect(client.Config{CredentialsDirectory: clientDirectory})
			for _, node := range f.Nodes() {
				waitUntil(t, func() error {
					_, err := gateway.GetNodeStatus(f.ctx, node.ClientAddress())
					return err
				})
			}
			if history := f.runSecuredCommand("topology", "history").checkSuccess(); strings.Contains(history, "restore") {
				t.Errorf("the history is %q, expected no restore", history)
			}
		})
	}
}
