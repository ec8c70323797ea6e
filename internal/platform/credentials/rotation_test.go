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

// party holds the credentials of n0, n1 and a client at one step of a rotation.
type party struct {
	nodes  [2]*Node
	client *Client
}

func loadParty(t *testing.T, directory string) (p party) {
	t.Helper()
	var err error
	for index, subject := range testSubjects {
		p.nodes[index], err = LoadNode(directory, testClusterID, subject.Name)
		requireNoError(t, err)
	}
	p.client, err = LoadClient(directory)
	requireNoError(t, err)
	return p
}

// listAcceptances reports whether receiver accepts the cluster key, the peer certificate, the TLS certificate and two tokens of sender.
func listAcceptances(t *testing.T, sender, receiver party) []bool {
	peer, node := &sender.nodes[0].Peer, receiver.nodes[1]
	return []bool{
		slices.Contains(node.Peer.ListClusterKeys(), peer.ClusterKey),
		node.Peer.VerifyCertificate("n0", peer.PrivateKey.PublicKey().Bytes(), peer.Certificate),
		runTLSHandshake(t, sender.nodes[0].TLSConfig, receiver.client.NewTLSConfig("n0")) == nil,
		node.Authorize(sender.client.Token) == access.RoleWrite,
		node.Authorize(sender.client.AdminToken) == access.RoleAdmin,
	}
}

func TestConsecutiveStepsOfARotationAcceptEachOther(t *testing.T) {
	directory := createDirectory(t)
	rotation := Rotation{Directory: directory, ClusterID: testClusterID, Subjects: testSubjects}
	before, parties := readFiles(t, directory), []party{loadParty(t, directory)}
	for index, step := range []func() error{func() error { return rotation.Prepare(AllSecrets) }, rotation.Switch, rotation.Finish} {
		requireNoError(t, step())
		if files := readFiles(t, directory); index < 2 && (step() != nil || !maps.Equal(files, readFiles(t, directory))) {
			t.Errorf("a repeat of step %d has failed or changed a file", index)
		}
		parties = append(parties, loadParty(t, directory))
		previous, current := parties[index], parties[index+1]
		if acceptances := slices.Concat(listAcceptances(t, previous, current), listAcceptances(t, current, previous)); slices.Contains(acceptances, false) {
			t.Errorf("the acceptances across step %d are %v, expected all", index, acceptances)
		}
	}
	if acceptances := listAcceptances(t, parties[0], parties[3]); slices.Contains(acceptances, true) {
		t.Errorf("the acceptances of the old secrets are %v, expected none", acceptances)
	}
	after := readFiles(t, directory)
	for path, content := range after {
		if previous, exists := before[path]; !exists || len(after) != len(before) || strings.Contains(content, previous) {
			t.Errorf("%s is new, or has its old content", path)
		}
	}
}

func TestRotationRefusesStepsOutOfOrder(t *testing.T) {
	directory := createDirectory(t)
	rotation := Rotation{Directory: directory, ClusterID: testClusterID, Subjects: testSubjects[:1]}
	checkRefusal := func(step func() error, expected string) {
		t.Helper()
		before := readFiles(t, directory)
		if err := step(); err == nil || !strings.Contains(err.Error(), expected) || !maps.Equal(before, readFiles(t, directory)) {
			t.Errorf("the error is %v, expected %q and no changed file", err, expected)
		}
	}
	checkRefusal(rotation.Switch, "no rotation in progress")
	checkRefusal(func() error { return rotation.Prepare([]string{"read", "key"}) }, `the secret is "key"`)
	requireNoError(t, rotation.Prepare(AllSecrets))
	checkRefusal(rotation.Finish, "switch' is incomplete")
	requireNoError(t, rotation.Switch())
	rotation.Subjects = testSubjects
	checkRefusal(rotation.Finish, `node "n1" has no certificate of the new authority`)
}

func TestNodeThatIsAddedAgainAfterRotationGetsNewKeys(t *testing.T) {
	directory := createDirectory(t)
	before := readFiles(t, directory)
	rotation := Rotation{Directory: directory, ClusterID: testClusterID, Subjects: testSubjects[:1]}
	requireNoError(t, rotation.Prepare(AllSecrets))
	requireNoError(t, rotation.Switch())
	if _, err := Create(directory, testClusterID, testSubjects); err == nil || !strings.Contains(err.Error(), `node "n1" are of another authority`) {
		t.Errorf("Create returned %v after the switch, expected a refusal of the keys of n1", err)
	}
	pendingSubject := Subject{"n2", "10.0.0.3:8000"}
	_, err := Create(directory, testClusterID, []Subject{pendingSubject})
	requireNoError(t, err)
	requireNoError(t, rotation.Finish())
	if _, err := LoadNode(directory, testClusterID, pendingSubject.Name); err != nil {
		t.Errorf("the files that the new authority has issued to a node outside the topology are unusable: %v", err)
	}

	_, err = Create(directory, testClusterID, testSubjects)
	requireNoError(t, err)
	loadParty(t, directory)
	after := readFiles(t, directory)
	for _, path := range []string{"nodes/n1/peer.key", "nodes/n1/tls.key"} {
		if after[path] == before[path] {
			t.Errorf("%s has its content from before the rotation, expected a new key", path)
		}
	}
}

func TestRotationGivesAnAdminTokenWithoutTheAuthorityKey(t *testing.T) {
	directory := copySubset(t, createDirectory(t), "ca.crt", "cluster.key", "read.", "write.", "nodes/")
	rotation := Rotation{Directory: directory, ClusterID: testClusterID, Subjects: testSubjects}
	requireNoError(t, rotation.Prepare([]string{"admin"}))
	if err := rotation.Finish(); err == nil {
		t.Fatal("Finish has deleted the only copy of the new token")
	}
	requireNoError(t, rotation.Switch())
	requireNoError(t, rotation.Finish())
	if p := loadParty(t, directory); p.nodes[0].Authorize(p.client.AdminToken) != access.RoleAdmin {
		t.Error("the node refuses the new admin.token")
	}
}

func TestReloaderKeepsWhatIsReplacedOutrightOrIncomplete(t *testing.T) {
	directory := createDirectory(t)
	reloader, err := NewReloader(directory, testClusterID, "n0")
	requireNoError(t, err)
	reload := func(expectedProblem string) *Node {
		t.Helper()
		reloader.Reload()
		if problem := reloader.DescribeProblem(); !strings.Contains(problem, expectedProblem) || (problem == "") != (expectedProblem == "") {
			t.Errorf("the problem is %q, expected %q", problem, expectedProblem)
		}
		return reloader.Node()
	}
	first, original, foreign := reloader.Node(), readFiles(t, directory), readFiles(t, createDirectory(t))
	for path, expectedProblem := range map[string]string{"cluster.key": "takes effect at a restart", "nodes/n0/tls.key": "not issued by"} {
		requireNoError(t, writeFile(filepath.Join(directory, path), []byte(foreign[path])))
		if reload(expectedProblem) != first {
			t.Errorf("the node has taken over another %s", path)
		}
		requireNoError(t, writeFile(filepath.Join(directory, path), []byte(original[path])))
	}
	reload("")

	oldToken := loadParty(t, directory).client.Token
	requireNoError(t, os.Remove(filepath.Join(directory, "write.token")))
	requireNoError(t, os.Remove(filepath.Join(directory, "write.sha256")))
	_, err = Create(directory, testClusterID, testSubjects)
	requireNoError(t, err)
	node := reload("also accepts the earlier token")
	if node.Authorize(oldToken) != access.RoleWrite || node.Authorize(loadParty(t, directory).client.Token) != access.RoleWrite {
		t.Error("the node refuses one of the two tokens")
	}
}
