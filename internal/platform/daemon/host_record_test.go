package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
)

const (
	recordedAddress = "192.0.2.1:7000"
	loopbackAddress = "127.0.0.1:7000"
)

func writeRecord(t *testing.T, store recordStore, peerAddress string, origin uint64) {
	t.Helper()
	if err := store.write(peerAddress, origin, "/data"); err != nil {
		t.Fatal(err)
	}
}

func checkRecord(t *testing.T, store recordStore, peerAddress string, expected uint64) {
	t.Helper()
	if actual := store.read(peerAddress).origin; actual != expected {
		t.Errorf("%+v: the origin at %s is %d, expected %d", store, peerAddress, actual, expected)
	}
}

func TestRecordOutlastsAChangeOfTheNamespaceID(t *testing.T) {
	first := recordStore{directory: t.TempDir(), clusterID: "city", nodeName: "n0", namespaceID: 1, bootID: "first"}
	rebooted, container := first, first
	rebooted.namespaceID, rebooted.bootID, container.namespaceID = 7, "second", 4097
	writeRecord(t, first, recordedAddress, 11)
	checkRecord(t, rebooted, recordedAddress, 11)
	checkRecord(t, container, recordedAddress, 11)
	checkRecord(t, first, "192.0.2.2:7000", 0)

	// A later boot that has the first ID again must not find the earlier cluster.
	writeRecord(t, rebooted, recordedAddress, 12)
	first.bootID = "third"
	checkRecord(t, first, recordedAddress, 12)
}

func TestNamespacesOfOneBootKeepTheirOwnRecords(t *testing.T) {
	first := recordStore{directory: t.TempDir(), clusterID: "city", nodeName: "n0", namespaceID: 1, bootID: "first"}
	second, rebooted := first, first
	second.namespaceID, rebooted.bootID = 2, "second"
	writeRecord(t, first, loopbackAddress, 11)
	checkRecord(t, second, loopbackAddress, 0)
	checkRecord(t, rebooted, loopbackAddress, 11)

	writeRecord(t, first, recordedAddress, 11)
	writeRecord(t, second, recordedAddress, 12)
	checkRecord(t, first, recordedAddress, 11)
	checkRecord(t, second, recordedAddress, 12)
}

func TestRecordIsSharedWithThePreviousRelease(t *testing.T) {
	const previousFormat = "%016x %016x\n"
	store := recordStore{directory: t.TempDir(), clusterID: "example", nodeName: "n0", namespaceID: 1, bootID: "first"}
	// The name holds the first 12 bytes of the SHA-256 of `"example" "n0" "127.0.0.1:7000" 1`.
	path := filepath.Join(store.directory, "origin-86092d62d80475b025e0bd2c")
	if err := os.WriteFile(path, fmt.Appendf(nil, previousFormat, 11, 99), 0o600); err != nil {
		t.Fatal(err)
	}
	checkRecord(t, store, loopbackAddress, 11)

	writeRecord(t, store, loopbackAddress, 12)
	content, err := os.ReadFile(path)
	var origin, nodesDigest uint64
	_, _ = fmt.Sscanf(string(content), previousFormat, &origin, &nodesDigest) // The previous release ignores the error too.
	if err != nil || origin != 12 {
		t.Errorf("the previous release reads the origin %d from %q with error %v, expected 12", origin, content, err)
	}
}
