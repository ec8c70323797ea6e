package test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

// securedFixture is a cluster whose machines each have their own export. Its directory has the layout of the manual's commands.
type securedFixture struct {
	*fixture
	directory string
}

func startSecuredFixture(t *testing.T) securedFixture {
	directory := t.TempDir()
	// The last --credentials counts. Node nN is on machine mN.
	wrapper := writeWrapper(t, fmt.Sprintf(`[ "$1" != node ] || set -- "$@" --credentials %q/host-m"$(echo "$*" | sed 's/.*--name.n\(.\).*/\1/')"`, directory))
	options := localcluster.Options{BinaryPath: wrapper, CredentialsDirectory: filepath.Join(directory, "credentials"), Bootstrap: true}
	f := securedFixture{newFixture(t, options), directory}
	f.runScript(`cp "$topology" city.json; mkdir gateway; copy_to_clients credentials
		for machine in m0 m1 m2; do sheaf credentials export --topology city.json --machine $machine --output-dir host-$machine; done`)
	f.restart(f.Nodes().Names()...)
	f.store = f.connect(client.Config{CredentialsDirectory: options.CredentialsDirectory})
	f.waitUntilRedundant()
	return f
}

func (f securedFixture) getPath(name string) string { return filepath.Join(f.directory, name) }

// runScript runs shell commands with the functions that the manual leaves to the operator.
func (f securedFixture) runScript(script string) string {
	f.t.Helper()
	const functions = `topology=$1
		sheaf() { "$0" "$@"; }
		copy_to_machine() { cp -rT "$2" "host-$1"; }
		copy_to_clients() { cp "$1/ca.crt" "$1/write.token" gateway/; }
		`
	command := exec.CommandContext(f.ctx, "sh", "-ec", functions+script, clustertest.BuildBinary(f.t), f.TopologyPath())
	command.Dir, command.Env = f.directory, append(os.Environ(), "SHEAF_CREDENTIALS=credentials")
	output, err := command.CombinedOutput()
	if err != nil {
		f.t.Fatalf("%s: %v\n%s", script, err, output)
	}
	return string(output)
}

// readManualBlock returns the first shell block of a section of docs/operate/security.md.
func readManualBlock(t testing.TB, heading string) string {
	_, section, _ := strings.Cut(string(must(os.ReadFile("../docs/operate/security.md"))(t)), "## "+heading)
	return regexp.MustCompile("(?s)```sh\n(.*?)```").FindStringSubmatch(section)[1]
}

// startGatewayLoad writes numbered keys to west and east with the files of the directory "gateway", directly and through a node that
// forwards, and watches west. The returned function fails the test if a write or the watch has failed, or if a key is missing.
func (f securedFixture) startGatewayLoad() (stopAndCheck func()) {
	direct := f.connect(client.Config{CredentialsDirectory: f.getPath("gateway")})
	forwarded := f.connect(client.Config{CredentialsDirectory: f.getPath("gateway")}).Service(f.Node("n1").ClientAddress())
	writers := map[[2]string]func(tile string, write *sheafv1.Write) error{
		{"west", "west-depot"}: func(tile string, write *sheafv1.Write) error {
			_, err := direct.Write(f.ctx, tile, write)
			return err
		},
		{"east", "east-bridge"}: func(tile string, write *sheafv1.Write) error {
			_, err := forwarded.Write(f.ctx, &sheafv1.WriteRequest{Tile: tile, Writes: []*sheafv1.Write{write}})
			if connect.CodeOf(err) == connect.CodeUnavailable { // This call has no retries of its own, and a busy host causes failovers.
				_, err = direct.Write(f.ctx, tile, write)
			}
			return err
		},
	}
	ctx, cancel := context.WithCancel(f.ctx)
	var tasks sync.WaitGroup
	f.t.Cleanup(func() {
		cancel()
		tasks.Wait()
	})
	counts := map[[2]string]*atomic.Int64{}
	for target, write := range writers {
		count := new(atomic.Int64)
		counts[target] = count
		tasks.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				if err := write(target[0], newPositionWrite(target[1], fmt.Sprint(count.Load()), count.Load())); err != nil {
					f.t.Errorf("write %d to %s: %v", count.Load(), target[0], err)
					return
				}
				count.Add(1)
			}
		})
	}
	tasks.Go(func() {
		err := direct.Watch(ctx, &sheafv1.WatchRequest{Tile: "west"}, func(*sheafv1.WatchEvent) error { return nil })
		if ctx.Err() == nil {
			f.t.Errorf("the watch has ended: %v", err)
		}
	})
	waitForWrites := func() {
		for _, count := range counts {
			for expected := count.Load() + 20; count.Load() < expected && !f.t.Failed(); {
				time.Sleep(pollInterval)
			}
		}
	}
	waitForWrites()
	return func() {
		waitForWrites()
		cancel()
		tasks.Wait()
		for target, count := range counts {
			f.checkKeys(target[0], target[1], int(count.Load()))
		}
	}
}

func TestDocumentedRotationFailsNoWrite(t *testing.T) {
	f := startSecuredFixture(t)
	f.runScript("cp -r credentials old; cp -r host-m2 old-m2; mkdir mixed; cp credentials/admin.token mixed/")
	stopAndCheck := f.startGatewayLoad()
	f.runScript(readManualBlock(t, "Rotate the credentials"))
	// A further step waits until each node has the last files.
	f.runScript("cp credentials/ca.crt mixed/; sheaf credentials rotate prepare read --topology city.json")
	stopAndCheck()

	status := []string{"status", "--topology", f.TopologyPath(), "--credentials"}
	f.runCommand(append(status, f.getPath("old"))...).checkFailure("certificate signed by unknown authority")
	f.runCommand(append(status, f.getPath("mixed"))...).checkFailure("unauthenticated")
	f.restart("n0")
	f.waitUntilRedundant()

	f.selectNodes("n2").Kill()
	f.runScript("rm -r host-m2; mv old-m2 host-m2")
	checkNoError(t, f.selectNodes("n2").Start(f.ctx))
	waitUntil(t, func() error {
		if !strings.Contains(string(must(os.ReadFile(f.Node("n2").LogPath()))(t)), "rejected a peer handshake") {
			return fmt.Errorf("the node with the old secrets has rejected no handshake")
		}
		return nil
	})
	f.runCommand("credentials", "rotate", "switch", "--timeout", "1ms", "--topology", f.TopologyPath(), "--credentials", f.getPath("credentials")).
		checkFailure("nothing was changed", "n2")
}

// The release 6f7d712 documented this procedure, and refused writes during it (K189).
func TestTokenReplacedOutrightFailsNoWrite(t *testing.T) {
	f := startSecuredFixture(t)
	stopAndCheck := f.startGatewayLoad()
	f.runScript(`cp -r gateway old; rm credentials/write.token credentials/write.sha256
		sheaf credentials create --topology city.json --output-dir credentials; cp credentials/write.sha256 host-m0/`)
	atFirstNode := []string{"--address", f.Node("n0").ClientAddress(), "--credentials"}
	f.runCommand(append([]string{"status", "--can-restart", "m1"}, append(atFirstNode, f.getPath("credentials"))...)...).
		checkFailure(`nodes ["n1" "n2"] run, but refuse this token`)
	f.runScript("cp credentials/write.sha256 host-m1/; cp credentials/write.sha256 host-m2/; copy_to_clients credentials")
	checkContains(t, f.runScript("sheaf status --topology city.json"), "also accepts the earlier token until it restarts")
	for index := range 3 {
		f.runScript(fmt.Sprintf("sheaf status --wait --can-restart m%d --topology city.json", index))
		f.restart(fmt.Sprint("n", index))
	}
	stopAndCheck()
	f.runCommand(append([]string{"status"}, append(atFirstNode, f.getPath("old"))...)...).checkFailure("unauthenticated")
}

func TestNamedTokenIsReplacedUnderLoadAndSurvivesRestarts(t *testing.T) {
	f := startSecuredFixture(t)
	const address = " --topology city.json"
	f.runScript("sheaf token create first --role write --tiles west,east" + address + " > gateway/write.token; cp -r gateway old")
	stopAndCheck := f.startGatewayLoad()
	f.runScript("sheaf token create second --role write --tiles west,east" + address + " > next.token; mv next.token gateway/write.token")
	checkContains(t, f.runScript("sheaf token revoke first"+address), `token "first" is revoked`)
	stopAndCheck()

	f.Nodes().Kill()
	f.restart(f.Nodes().Names()...)
	runPut := func(credentials, tile, strip string) commandResult {
		return f.runCommand("put", tile, strip, "note", "k", "v", "--topology", f.TopologyPath(), "--credentials", f.getPath(credentials))
	}
	f.waitUntilRedundant()
	runPut("gateway", "west", "west-depot").checkSuccess()
	runPut("gateway", "central", "west-tunnel").checkFailure(`token "second" does not apply to tile "central"`)
	runPut("old", "west", "west-depot").checkFailure("revoked")
	output := f.runScript("sheaf token list" + address + "; sheaf topology history" + address)
	checkContains(t, strings.Join(strings.Fields(output), " "), "second write", "east, west", "admin 127.0.0.1:", "token revoke first")

	secret := strings.TrimSpace(string(must(os.ReadFile(f.getPath("gateway/write.token")))(t)))
	secret = secret[strings.LastIndex(secret, "_")+1:]
	runProgram(t, "grep", "-r", secret, f.options.DataDirectory).checkExitStatus(1)
}

func TestRestoreKeepsTheTokensOfTheNewCluster(t *testing.T) {
	source := startFixture(t, localcluster.Options{CredentialsDirectory: t.TempDir()})
	createToken := func(f *fixture, name string) string {
		return strings.TrimSpace(f.runControlCommand("token", "create", name, "--role", "write").checkSuccess())
	}
	sourceToken, path := createToken(source, "before-the-snapshot"), filepath.Join(t.TempDir(), "snapshot")
	source.write("west", newPositionWrite("west-depot", "saved", 1))
	source.runSave(path, "--credentials", source.options.CredentialsDirectory).checkSuccess()
	runProgram(t, "grep", "before-the-snapshot", path).checkExitStatus(1)

	target := source.startRestoreTarget(path, localcluster.Options{CredentialsDirectory: source.options.CredentialsDirectory})
	targetToken := createToken(target, "before-the-restore")
	target.runRestore(path).checkFailure("nothing was restored", "--replace "+source.getIdentity(), "--keep-earlier")
	target.runRestore(path, "--keep-earlier").checkSuccess()
	connectWith := func(token string) (*client.Client, error) {
		return client.Connect(t.Context(), client.Config{
			Seeds: []string{target.Node("n0").ClientAddress()}, CredentialsDirectory: target.options.CredentialsDirectory,
			GetToken: func(context.Context) (string, error) { return token, nil },
		})
	}
	_, err := connectWith(sourceToken)
	checkCode(t, err, connect.CodeUnauthenticated)
	store := must(connectWith(targetToken))(t)
	defer store.Close()
	checkInteger(t, indexCells(must(store.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: "west"}))(t).Cells), "west-depot/position/saved", 1)
	target.runControlCommand("topology", "history").checkSuccess("before-the-restore", "snapshot restore", "complete: a snapshot of cluster")
}
