package daemon

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

const recordedAddress = "127.0.0.1:7000"

var recordedMark = clusterstate.Mark{Generation: 5, Gap: clusterstate.Gap{From: 3, To: 2000}}

func recordOrigin(t *testing.T, store recordStore, origin uint64) {
	t.Helper()
	if err := store.write(recordedAddress, hostRecord{origin: origin, mark: recordedMark}); err != nil {
		t.Fatal(err)
	}
}

func checkRecord(t *testing.T, store recordStore, directoryOrigin, expected uint64) {
	t.Helper()
	if actual := store.findOrigin(recordedAddress, directoryOrigin); actual != expected {
		t.Errorf("%+v: a directory of origin %d finds the record %d, expected %d", store, directoryOrigin, actual, expected)
	}
}

func TestRecordOutlastsAChangeOfTheNamespaceOrOfTheDirectory(t *testing.T) {
	first := recordStore{directory: t.TempDir(), clusterID: "city", nodeName: "n0", dataDirectory: "/data", namespaceID: 1}
	otherNamespace, otherDirectory, otherNode := first, first, first
	otherNamespace.namespaceID, otherDirectory.dataDirectory = 7, "/trial"
	otherNode.namespaceID, otherNode.dataDirectory = 7, "/trial"
	recordOrigin(t, first, 11)
	for _, directoryOrigin := range []uint64{0, 11, 12} {
		checkRecord(t, otherNamespace, directoryOrigin, 11)
		checkRecord(t, otherDirectory, directoryOrigin, 11)
		checkRecord(t, otherNode, directoryOrigin, 0)
	}
	if otherNamespace.readOwnRecord(recordedAddress) != (hostRecord{origin: 11, mark: recordedMark}) || otherDirectory.readOwnRecord(recordedAddress) != (hostRecord{}) {
		t.Error("expected only the recorded directory to have run")
	}

	// Another cluster has run since, so the first directory's own record does not admit it.
	recordOrigin(t, otherDirectory, 12)
	checkRecord(t, first, 11, 12)
	checkRecord(t, otherDirectory, 12, 12)
}

func TestRecordIsSharedWithThePreviousRelease(t *testing.T) {
	const previousFormat = "%016x %016x\n"
	store := recordStore{directory: t.TempDir(), clusterID: "example", nodeName: "n0", namespaceID: 1, dataDirectory: "/data"}
	// The name holds the first 12 bytes of the SHA-256 of `"example" "n0" "127.0.0.1:7000" 1`.
	path := filepath.Join(store.directory, "origin-86092d62d80475b025e0bd2c")
	if err := os.WriteFile(path, fmt.Appendf(nil, previousFormat, 11, 99), 0o600); err != nil {
		t.Fatal(err)
	}
	checkRecord(t, store, 11, 11)

	recordOrigin(t, store, 12)
	content, err := os.ReadFile(path)
	var origin, nodesDigest uint64
	_, _ = fmt.Sscanf(string(content), previousFormat, &origin, &nodesDigest) // The previous release ignores the error too.
	if err != nil || origin != 12 {
		t.Errorf("the previous release reads the origin %d from %q with error %v, expected 12", origin, content, err)
	}
}

func TestEmptyNodeFindsItsLastClusterOnAnotherDirectory(t *testing.T) {
	for name, test := range map[string]struct {
		firstNamespaceID, namespaceID, bootID uint64
		isDedicated                           bool
		expected                              uint64
	}{
		"same namespace":                   {100, 100, 1, false, 11},
		"initial namespace after a reboot": {1, 1, 2, false, 11},
		"reused ID after a reboot":         {100, 100, 2, false, 0},
		"other namespace":                  {100, 101, 1, false, 0},
		"other namespace with XDG":         {100, 101, 2, true, 11},
	} {
		store := recordStore{directory: t.TempDir(), dataDirectory: "/data", namespaceID: test.firstNamespaceID, isDedicated: test.isDedicated}
		if err := store.write(recordedAddress, hostRecord{origin: 11, bootID: 1, dataDirectory: store.dataDirectory}); err != nil {
			t.Fatal(err)
		}
		store.dataDirectory, store.namespaceID, store.bootID = "/other", test.namespaceID, test.bootID
		if actual := store.findLastOrigin(recordedAddress); actual != test.expected {
			t.Errorf("%s: the last origin is %d, expected %d", name, actual, test.expected)
		}
	}
}

// K242: the record of a cluster in the temporary directory was ignored. 0971154d marks it with a last field, the topology file's directory.
func TestEmptyNodeHeedsTheRecordOfATemporaryCluster(t *testing.T) {
	stateDirectory := t.TempDir()
	t.Setenv("TMPDIR", "/tmp")
	for name, test := range map[string]struct{ recordedDirectory, dataDirectory string }{
		"other scratch cluster":            {"/tmp/first/n0", "/tmp/second/n0"},
		"deployment after a trial":         {"/tmp/first/n0", "/var/lib/sheaf"},
		"mistyped data directory":          {"/tmp/first/n0", "/tmp/frist/n0"},
		"other file on an empty directory": {"/tmp/first/n0", "/tmp/first/n0"},
		"trial after a deployment":         {"/var/lib/sheaf", "/tmp/second/n0"},
		"moved deployment":                 {"/tmp-data/n0", "/srv/sheaf/n0"},
	} {
		store := recordStore{directory: filepath.Join(stateDirectory, name), dataDirectory: test.recordedDirectory, isDedicated: true}
		byNamespace, byDirectory := store.getPaths(recordedAddress)
		for _, path := range []string{byNamespace, byDirectory, store.getNodePath(recordedAddress)} {
			content := fmt.Sprintf("000000000000000b 0000000000000000 5 %q 3 2000 %q\n", test.recordedDirectory, "/tmp/first")
			if err := overwriteFile(path, content); err != nil {
				t.Fatal(err)
			}
			if actual, expected := readRecord(path), store.newRecord(11, recordedMark); actual != expected {
				t.Errorf("%s: the record is %+v, expected %+v", name, actual, expected)
			}
		}
		store.dataDirectory = test.dataDirectory
		if actual := store.findLastOrigin(recordedAddress); actual != 11 {
			t.Errorf("%s: the last origin is %d, expected 11", name, actual)
		}
		checkRecord(t, store, 12, 11)
	}
}

func TestPreparedOriginAdmitsOnlyTheCreatorsNextStart(t *testing.T) {
	store := recordStore{directory: t.TempDir(), clusterID: "city", nodeName: "n0", dataDirectory: "/data", namespaceID: 1}
	otherDirectory := store
	otherDirectory.dataDirectory = "/trial"
	prepareOrigin := func(origin uint64) {
		t.Helper()
		if err := store.writePreparedOrigin(recordedAddress, origin); err != nil {
			t.Fatal(err)
		}
	}
	checkPreparedOrigin := func(store recordStore, directoryOrigin, expected uint64) {
		t.Helper()
		if actual, err := store.confirmPreparedOrigin(recordedAddress, directoryOrigin); actual != expected || err != nil {
			t.Errorf("a directory of origin %d finds the prepared origin %d with error %v, expected %d", directoryOrigin, actual, err, expected)
		}
	}
	for _, otherOrigin := range []uint64{0, 12} {
		prepareOrigin(11)
		if origin := store.findLastOrigin(recordedAddress); origin != 0 {
			t.Errorf("an empty node finds the record %d, expected none", origin)
		}
		checkPreparedOrigin(otherDirectory, 11, 0)
		checkPreparedOrigin(store, 11, 11)
		checkPreparedOrigin(store, otherOrigin, 0)
		checkPreparedOrigin(store, 11, 0)
	}

	// A record replaces a prepared origin, and is not replaced by one.
	prepareOrigin(11)
	recordOrigin(t, store, 11)
	checkPreparedOrigin(store, 11, 0)
	prepareOrigin(12)
	checkPreparedOrigin(store, 11, 0)
	checkPreparedOrigin(store, 12, 0)
	if record := store.readOwnRecord(recordedAddress); record.origin != 11 {
		t.Errorf("the record is %+v, expected the origin 11", record)
	}

	// K244: it admits the successor of an abandoned cluster, until a third has run on this host.
	prepareOrigin(12)
	checkPreparedOrigin(store, 12, 12)
	if origin := store.findLastOrigin(recordedAddress); origin != 11 {
		t.Errorf("an empty node finds the record %d, expected 11", origin)
	}
	recordOrigin(t, otherDirectory, 13)
	checkPreparedOrigin(store, 12, 0)
}
