package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// runRotationBlock runs the shell block with the given index of the manual's section "Replace a token".
func (f *fixture) runRotationBlock(index int) {
	f.t.Helper()
	_, section, _ := strings.Cut(string(must(os.ReadFile("../docs/operate/security.md"))(f.t)), "### Replace a token")
	block := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1)[index][1]
	script := `sheaf() { "$0" "$@"; }; cp "$1" city.json;` + block
	command := exec.CommandContext(f.ctx, "sh", "-ec", script, f.options.BinaryPath, f.TopologyPath())
	command.Dir = filepath.Dir(f.options.CredentialsDirectory)
	if output, err := command.CombinedOutput(); err != nil {
		f.t.Fatalf("%s: %v\n%s", block, err, output)
	}
}

// copyClientFiles returns a directory with the cluster's authority and the write token of tokenDirectory.
func (f *fixture) copyClientFiles(tokenDirectory string) string {
	directory := f.t.TempDir()
	for _, path := range []string{filepath.Join(f.options.CredentialsDirectory, "ca.crt"), filepath.Join(tokenDirectory, "write.token")} {
		checkNoError(f.t, os.WriteFile(filepath.Join(directory, filepath.Base(path)), must(os.ReadFile(path))(f.t), 0o600))
	}
	return directory
}

func TestDocumentedTokenRotationRefusesNoWrite(t *testing.T) {
	directory := t.TempDir()
	f := startFixture(t, localcluster.Options{CredentialsDirectory: filepath.Join(directory, "credentials")})
	runAt := func(node, credentials string, arguments ...string) commandResult {
		return f.runCommand(append(arguments, "--address", f.Node(node).ClientAddress(), "--credentials", credentials)...)
	}
	restartNode := func(node, credentials string) {
		f.selectNodes(node).Kill()
		f.restart(node)
		runAt(node, credentials, "status", "--wait", "--can-restart", f.topology.Nodes[0].Machine, "--timeout", "1m").checkSuccess()
		for _, tile := range []string{"west", "east"} {
			runAt(node, credentials, "put", tile, map[string]string{"west": "west-depot", "east": "east-bridge"}[tile], "note", "k", node).checkSuccess()
		}
	}
	oldClient := f.copyClientFiles(f.options.CredentialsDirectory)
	f.runRotationBlock(0)
	newClient := f.copyClientFiles(filepath.Join(directory, "next"))

	restartNode("n0", oldClient)
	runAt("n0", newClient, "status", "--can-restart", f.topology.Nodes[1].Machine).checkFailure(`nodes ["n1" "n2"] run, but refuse this token`)
	restartNode("n1", oldClient)
	restartNode("n2", oldClient)

	f.runRotationBlock(1)
	restartNode("n0", newClient)
	runAt("n0", oldClient, "status").checkFailure("unauthenticated")
}
