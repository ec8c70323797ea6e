package credentials

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

func requireMachineFiles(t *testing.T, directory, outputDirectory string, extraPaths ...string) {
	t.Helper()
	source, expected := readFiles(t, directory), map[string]string{}
	for _, path := range append(extraPaths,
		"ca.crt", "cluster.key", "read.sha256", "write.sha256", "admin.sha256",
		"nodes/n0/tls.key", "nodes/n0/tls.crt", "nodes/n0/peer.key", "nodes/n0/peer.crt") {
		expected[path] = source[path]
	}
	if actual := readFiles(t, outputDirectory); !maps.Equal(actual, expected) {
		t.Fatalf("the output has %q, expected copies of %q", slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)))
	}
	_, err := LoadNode(outputDirectory, testClusterID, "n0")
	requireNoError(t, err)
}

func TestRepeatedExportLeavesExactlyOneMachinesFiles(t *testing.T) {
	directory, outputDirectory := createDirectory(t), filepath.Join(t.TempDir(), "machine")
	requireNoError(t, Export(directory, outputDirectory, testClusterID, testSubjects[:1], access.RoleNone))
	requireMachineFiles(t, directory, outputDirectory)
	requireNoError(t, Export(directory, outputDirectory, testClusterID, testSubjects[:1], access.RoleWrite))
	requireMachineFiles(t, directory, outputDirectory, "write.token")

	for path, content := range readFiles(t, directory) {
		requireNoError(t, writeFile(filepath.Join(outputDirectory, path), []byte(content)))
	}
	requireNoError(t, Export(directory, outputDirectory, testClusterID, testSubjects[:1], access.RoleNone))
	requireMachineFiles(t, directory, outputDirectory)

	requireNoError(t, os.Remove(filepath.Join(directory, "write.token")))
	requireNoError(t, os.Remove(filepath.Join(directory, "write.sha256")))
	_, err := Create(directory, testClusterID, testSubjects)
	requireNoError(t, err)
	requireNoError(t, Export(directory, outputDirectory, testClusterID, testSubjects[:1], access.RoleNone))
	requireMachineFiles(t, directory, outputDirectory)
}

func TestRefusedExportChangesNothing(t *testing.T) {
	directory, otherDirectory := createDirectory(t), createDirectory(t)
	linkPath := filepath.Join(t.TempDir(), "link")
	requireNoError(t, os.Symlink(directory, linkPath))
	expected, expectedOther := readFiles(t, directory), readFiles(t, otherDirectory)
	for _, test := range []struct{ outputDirectory, nodeName, expected string }{
		{directory, "n0", "is or contains the credentials directory"},
		{linkPath, "n0", "is or contains the credentials directory"},
		{filepath.Dir(directory), "n0", "is or contains the credentials directory"},
		{otherDirectory, "n0", `"admin.token" is not one of the machine's files`},
		{otherDirectory, "absent", `load credentials of node "absent"`},
	} {
		err := Export(directory, test.outputDirectory, testClusterID, []Subject{{test.nodeName, testSubjects[0].ClientAddress}}, access.RoleNone)
		if err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("the export to %s gave the error %v, expected %q", test.outputDirectory, err, test.expected)
		}
	}
	if !maps.Equal(readFiles(t, directory), expected) || !maps.Equal(readFiles(t, otherDirectory), expectedOther) {
		t.Error("a refused export changed a file")
	}
}
