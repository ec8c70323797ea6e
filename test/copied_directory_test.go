package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sys/unix"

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

// K348: the copy has the marker of the running process, and overwriting that file keeps its inode.
func TestCopyOfARunningNodeIsNoticedAfterAnOverwriteInPlace(t *testing.T) {
	for _, end := range []string{"kill", "stop"} {
		t.Run(end, func(t *testing.T) {
			f := startFixture(t, localcluster.Options{})
			path := filepath.Join(f.Node("n0").DataDirectory(), storage.CopyMarkerName)
			copied := must(os.ReadFile(path))(t)
			if end == "stop" {
				checkNoError(t, f.selectNodes("n0").Stop())
			} else {
				waitUntil(t, func() error {
					if bytes.Equal(must(os.ReadFile(path))(t), copied) {
						return fmt.Errorf("the marker is still %q, expected the node to replace it", copied)
					}
					return nil
				})
				f.selectNodes("n0").Kill()
			}
			checkNoError(t, os.WriteFile(path, copied, 0o600))
			directory := must(os.OpenRoot(filepath.Dir(path)))(t)
			defer directory.Close()
			checkEqual(t, storage.CopyDetected, must(storage.ReadCopyMarker(directory))(t).State)
		})
	}
}

// K350: the backup is that of an earlier release, and n2 has a new host.
func TestUnmarkedBackupIsRestoredOnAHostWithoutARecord(t *testing.T) {
	f, clientDirectory := startWithNamedToken(t)
	identity := f.getIdentity()
	gateway := f.connect(client.Config{CredentialsDirectory: clientDirectory})
	f.Nodes().Kill()
	f.removeCopyMarkers()
	restore := copyDirectories(t, f.Nodes())
	f.restart(f.Nodes().Names()...)
	f.waitUntilGapIsRecorded()

	restore()
	for _, path := range must(filepath.Glob(filepath.Join(f.options.DataDirectory, "state", "sheaf", "*")))(t) {
		if bytes.Contains(must(os.ReadFile(path))(t), fmt.Appendf(nil, "%q", f.Node("n2").DataDirectory())) {
			checkNoError(t, os.Remove(path))
		}
	}
	checkNoError(t, f.Nodes().Start(f.ctx, "--identity", identity))
	f.waitUntilRedundant()
	f.checkKeys("west", "west-depot", 10)
	_, err := gateway.GetNodeStatus(f.ctx, f.Node("n2").ClientAddress())
	checkCode(t, err, connect.CodeUnauthenticated)
}

// K351: records that still have the discarded history made the next process of each node draw another disk ID.
func TestRestoreSurvivesAPowerCutBeforeTheHostsHaveRecordedIt(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.writeKeys("west", "west-depot", 10)
	f.waitUntilRedundant()
	identity := f.getIdentity()
	f.Nodes().Kill()
	restore := copyDirectories(t, f.Nodes())
	f.restart(f.Nodes().Names()...)
	f.waitUntilGapIsRecorded()

	restore()
	// A record that cannot be replaced stands for one that has not been yet.
	thaw := freezeRecords(f, "n0", "n1")
	defer thaw()
	for range 2 {
		checkNoError(t, f.Nodes().Start(f.ctx, "--identity", identity))
		f.store = f.connect(client.Config{})
		f.waitUntilRedundant()
		f.checkKeys("west", "west-depot", 10)
		// Each node has then had the time to advance its marker.
		time.Sleep(500 * time.Millisecond)
		f.Nodes().Kill()
	}
}

// freezeRecords replaces the host records of the named nodes with links to sealed memory files, which not even root can write.
func freezeRecords(f *fixture, names ...string) (thaw func()) {
	var files []*os.File
	for _, path := range must(filepath.Glob(filepath.Join(f.options.DataDirectory, "state", "sheaf", "*")))(f.t) {
		content := must(os.ReadFile(path))(f.t)
		if !slices.ContainsFunc(names, func(name string) bool {
			return bytes.Contains(content, fmt.Appendf(nil, "%q", f.Node(name).DataDirectory()))
		}) {
			continue
		}
		file := os.NewFile(uintptr(must(unix.MemfdCreate("record", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING))(f.t)), "record")
		files = append(files, file)
		must(file.Write(content))(f.t)
		must(unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_SHRINK|unix.F_SEAL_GROW))(f.t)
		checkNoError(f.t, os.Remove(path))
		checkNoError(f.t, os.Symlink(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), file.Fd()), path))
		checkEqual(f.t, string(content), string(must(os.ReadFile(path))(f.t)))
	}
	return func() {
		for _, file := range files {
			checkNoError(f.t, file.Close())
		}
	}
}
