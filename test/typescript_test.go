package test

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

const typeScriptDirectory = "../client/typescript"

// TestTypeScriptClient runs client/typescript/test against a cluster with credentials.
func TestTypeScriptClient(t *testing.T) {
	_, moduleErr := os.Stat(filepath.Join(typeScriptDirectory, "node_modules"))
	chromiumPath, chromiumErr := exec.LookPath(cmp.Or(os.Getenv("CHROMIUM_PATH"), "chromium"))
	if err := errors.Join(moduleErr, chromiumErr); err != nil {
		if os.Getenv("SHEAF_REQUIRE_BROWSER") != "" {
			t.Fatal(err)
		}
		t.Skipf("needs 'npm ci' in client/typescript, and Chromium on PATH or in CHROMIUM_PATH: %v", err)
	}
	startPageServer := func() string {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "text/html")
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	allowedOrigin, credentialsDirectory := startPageServer(), filepath.Join(t.TempDir(), "credentials")
	f := startFixture(t, localcluster.Options{CredentialsDirectory: credentialsDirectory, NodeFlags: []string{"--allow-origin", allowedOrigin}})
	readToken := func(name string) string {
		return strings.TrimSpace(string(must(os.ReadFile(filepath.Join(credentialsDirectory, name)))(t)))
	}
	pidsByURL := map[string]int{}
	for _, node := range f.Nodes() {
		pidsByURL[node.URL()] = node.PID()
	}
	_, closedAddress, err := f.ports.AllocateNodeAddresses("closed")
	checkNoError(t, err)
	setup := must(json.Marshal(map[string]any{
		"pidsByUrl": pidsByURL, "writeToken": readToken("write.token"), "readToken": readToken("read.token"),
		"adminToken": readToken("admin.token"),
		"closedUrl":  "https://" + closedAddress, "allowedOrigin": allowedOrigin, "otherOrigin": startPageServer(),
	}))(t)

	command := exec.CommandContext(t.Context(), "npm", "--prefix", typeScriptDirectory, "--silent", "test")
	command.Env = append(os.Environ(), "CHROMIUM_PATH="+chromiumPath, "SHEAF_TEST_SETUP="+string(setup),
		"NODE_EXTRA_CA_CERTS="+filepath.Join(credentialsDirectory, "ca.crt"))
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	checkNoError(t, err)
}
