package credentials

import (
	"crypto/tls"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

const testClusterID = "city"

var testSubjects = []Subject{{"n0", "10.0.0.1:8000"}, {"n1", "host-b.example:8000"}}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createDirectory(t *testing.T) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "credentials")
	_, err := Create(directory, testClusterID, testSubjects)
	requireNoError(t, err)
	return directory
}

// readFiles returns the content of every file by relative path, and checks that only the owner has access.
func readFiles(t *testing.T, directory string) map[string]string {
	t.Helper()
	files := map[string]string{}
	requireNoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		requireNoError(t, err)
		if info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s has mode %s, expected no access for group or others", path, info.Mode())
		}
		if info.IsDir() {
			return nil
		}
		content, err := os.ReadFile(path)
		files[strings.TrimPrefix(path, directory+"/")] = string(content)
		return err
	}))
	return files
}

func copySubset(t *testing.T, directory string, prefixes ...string) string {
	t.Helper()
	subset := t.TempDir()
	for path, content := range readFiles(t, directory) {
		if slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(path, prefix) }) {
			// An editor on Windows may add a byte order mark and CRLF.
			requireNoError(t, writeFile(filepath.Join(subset, path), []byte("\ufeff"+strings.ReplaceAll(content, "\n", "\r\n"))))
		}
	}
	return subset
}

func copyNodeSubset(t *testing.T, directory, nodeName string) string {
	return copySubset(t, directory, "ca.crt", "cluster.key", "read.sha256", "write.sha256", "nodes/"+nodeName+"/")
}

func runTLSHandshake(t *testing.T, serverConfig, clientConfig *tls.Config) error {
	t.Helper()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	requireNoError(t, err)
	defer listener.Close()
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_ = connection.(*tls.Conn).Handshake() // the client reports the result
			connection.Close()
		}
	}()
	connection, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer connection.Close()
	return tls.Client(connection, clientConfig).Handshake()
}

func TestClientVerifiesNodeIdentityOrHost(t *testing.T) {
	directory := createDirectory(t)
	node, err := NewReloader(copyNodeSubset(t, directory, "n0"), testClusterID, "n0")
	requireNoError(t, err)
	client, err := LoadClient(copySubset(t, directory, "ca.crt", "read.token"))
	requireNoError(t, err)
	foreignClient, err := LoadClient(createDirectory(t))
	requireNoError(t, err)
	for name, test := range map[string]struct {
		config     *tls.Config
		isAccepted bool
	}{
		"own name":                 {client.NewTLSConfig("n0"), true},
		"any node":                 {client.NewTLSConfig(""), true},
		"from a node":              {node.NewDialTLSConfig(), true},
		"own host":                 {&tls.Config{RootCAs: client.roots, ServerName: "10.0.0.1"}, true},
		"node at a proxy's host":   {client.NewHostTLSConfig("proxy.example"), true},
		"foreign node at its host": {foreignClient.NewHostTLSConfig("10.0.0.1"), false},
		"other name":               {client.NewTLSConfig("n1"), false},
		"other host":               {&tls.Config{RootCAs: client.roots, ServerName: "host-b.example"}, false},
		"other authority":          {foreignClient.NewTLSConfig("n0"), false},
	} {
		if err := runTLSHandshake(t, node.NewServerTLSConfig(), test.config); (err == nil) != test.isAccepted {
			t.Errorf("%s: handshake error is %v, expected acceptance %t", name, err, test.isAccepted)
		}
	}
}

func TestTokensGrantTheirAccess(t *testing.T) {
	directory := createDirectory(t)
	node, err := LoadNode(directory, testClusterID, "n0")
	requireNoError(t, err)
	reader, err := LoadClient(copySubset(t, directory, "ca.crt", "read.token"))
	requireNoError(t, err)
	writer, err := LoadClient(directory)
	requireNoError(t, err)
	writeHash := strings.TrimSpace(readFiles(t, directory)["write.sha256"])
	for token, expected := range map[string]access.Role{
		reader.Token: access.RoleRead, writer.Token: access.RoleWrite, "": access.RoleNone, writeHash: access.RoleNone,
		writer.AdminToken: access.RoleAdmin,
	} {
		if actual := node.Authorize(token); actual != expected {
			t.Errorf("token %q has access %s, expected %s", token, actual, expected)
		}
	}
}

func TestNodeSubsetCannotMintOrImpersonate(t *testing.T) {
	subset := copyNodeSubset(t, createDirectory(t), "n0")
	if _, err := Create(subset, testClusterID, testSubjects); err == nil || !strings.Contains(err.Error(), authorityKeyFile) {
		t.Errorf("Create returned %v, expected an error that names %s", err, authorityKeyFile)
	}
	if _, err := LoadClient(subset); err == nil {
		t.Error("LoadClient found a token among a node's files")
	}
	requireNoError(t, os.Rename(getNodeDirectory(subset, "n0"), getNodeDirectory(subset, "n1")))
	if _, err := LoadNode(subset, testClusterID, "n1"); err == nil {
		t.Error("LoadNode accepted the files of n0 for n1")
	}
}

func TestCreateAgainChangesNoSecret(t *testing.T) {
	directory := createDirectory(t)
	requireNoError(t, os.Remove(getTokenPath(directory, access.RoleRead)))
	before := readFiles(t, directory)
	issuedNames, err := Create(directory, testClusterID, []Subject{testSubjects[0], {"n1", "[2001:db8::1]:8000"}, {"..", "10.0.0.3:8000"}})
	requireNoError(t, err)
	if expected := []string{"n1", ".."}; !slices.Equal(issuedNames, expected) {
		t.Errorf("issued %q, expected %q", issuedNames, expected)
	}
	for path, content := range readFiles(t, directory) {
		isExpectedToChange := path == "nodes/n1/tls.crt" || strings.HasPrefix(path, "nodes/%2E./")
		if hasChanged := before[path] != content; hasChanged != isExpectedToChange {
			t.Errorf("%s: changed is %t, expected %t", path, hasChanged, isExpectedToChange)
		}
	}
}

func TestOtherClusterIDIsRefused(t *testing.T) {
	directory := createDirectory(t)
	_, createErr := Create(directory, "other", testSubjects)
	_, loadErr := LoadNode(directory, "other", "n0")
	for _, err := range []error{createErr, loadErr} {
		if err == nil || !strings.Contains(err.Error(), "cluster_id") {
			t.Errorf("error is %v, expected one that names cluster_id", err)
		}
	}
}

func TestKeyFileHasOneValidKeyOnEachLine(t *testing.T) {
	key, path := strings.Repeat("ab", keySize), filepath.Join(t.TempDir(), "write.sha256")
	for content, expectedCount := range map[string]int{key: 1, key + "\r\n" + key + "\r\n": 2, "": 0, key + key: 0, key + "\nab\n": 0} {
		requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		if keys, err := readHexKeys(path); len(keys) != expectedCount || (err == nil) != (expectedCount > 0) {
			t.Errorf("%q gave %d keys and error %v, expected %d keys", content, len(keys), err, expectedCount)
		}
	}
}

func TestTokenFileIsDecodedOrItsDefectNamed(t *testing.T) {
	directory := copySubset(t, createDirectory(t), "ca.crt")
	for content, expected := range map[string]string{
		"\xff\xfet\x00k\x00\r\x00\n\x00": "token tk",
		"tk\ntk\n":                       "write.token has several lines",
		"\n":                             "write.token is empty",
	} {
		requireNoError(t, writeFile(filepath.Join(directory, "write.token"), []byte(content)))
		client, err := LoadClient(directory)
		actual := fmt.Sprint(err)
		if err == nil {
			actual = "token " + client.Token
		}
		if !strings.Contains(actual, expected) {
			t.Errorf("for %q the result is %q, expected %q", content, actual, expected)
		}
	}
}
