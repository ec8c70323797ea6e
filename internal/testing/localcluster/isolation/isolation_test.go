package isolation

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestMain(m *testing.M) { RunPackage(m) }

func skipWithoutNamespaces(t *testing.T) {
	t.Helper()
	if os.Getenv(hostNetworkVariable) == "" {
		t.Skip("this user cannot create namespaces")
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestOnlyHostCommandsShareTheHostNetwork(t *testing.T) {
	skipWithoutNamespaces(t)
	hostNamespace, err := os.Readlink(os.Getenv(hostNetworkVariable))
	requireNoError(t, err)
	output, err := RunInHostNetwork(exec.Command("readlink", "/proc/self/ns/net"))
	requireNoError(t, err)
	if actual := strings.TrimSpace(string(output)); actual != hostNamespace {
		t.Errorf("a host command has the namespace %s, expected %s", actual, hostNamespace)
	}
	output, err = exec.Command("readlink", "/proc/self/ns/net").Output()
	requireNoError(t, err)
	if strings.TrimSpace(string(output)) == hostNamespace {
		t.Errorf("another command has the host's namespace %s", hostNamespace)
	}
}

func TestOnlyDiskDirectoriesAreOutsideTheTmpfs(t *testing.T) {
	if os.TempDir() == getDiskDirectory() {
		t.Skip("this user has no tmpfs")
	}
	var status unix.Statfs_t
	requireNoError(t, unix.Statfs(t.TempDir(), &status))
	if status.Type != unix.TMPFS_MAGIC {
		t.Errorf("a temporary directory has the file system type %#x, expected tmpfs", status.Type)
	}
	if actual := filepath.Dir(CreateDiskDirectory(t)); actual != filepath.Clean(getDiskDirectory()) {
		t.Errorf("a disk directory is in %s, expected %s", actual, getDiskDirectory())
	}
}

func TestIsolatedTestHasItsOwnPorts(t *testing.T) {
	skipWithoutNamespaces(t)
	// Both processes listen on the port, and the first keeps it while the second runs.
	listener, err := net.Listen("tcp", "127.0.0.1:7100")
	requireNoError(t, err)
	defer listener.Close()
	t.Run("name with (metacharacters)", func(t *testing.T) {
		RunTest(t, func(t *testing.T) {
			connection, err := net.Dial("tcp", listener.Addr().String())
			requireNoError(t, err)
			requireNoError(t, connection.Close())
		})
	})
}
