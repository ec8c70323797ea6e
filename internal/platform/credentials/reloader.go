package credentials

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

// minReloadInterval bounds the work that callers with wrong tokens cause.
const minReloadInterval = 20 * time.Millisecond

// Reloader holds the credentials of a running node, and follows their files. Any goroutine may use it.
//
// A rotation first adds a secret, then uses it, and then drops the old one, so consecutive versions of each file share a secret.
// Files that share none are not from a rotation, and would cut the node off from its peers or clients at once. The running node
// therefore keeps its keys if they are replaced in that way, and keeps its token hashes beside the new ones, until it restarts.
// It also keeps its credentials while the files are incomplete, as they are in the middle of a copy.
type Reloader struct {
	directory, clusterID, nodeName string

	current atomic.Pointer[Node]

	mutex sync.Mutex
	// checkCount checks have begun, the last at checkedAt.
	checkCount uint64
	checkedAt  time.Time
	// content is a hash of the files at the last check.
	content [sha256.Size]byte
	// fileHashes are the token hashes of the files that current is from. replacedHashes are the others that it accepts.
	fileHashes, replacedHashes [access.RoleCount][][keySize]byte
	loadError                  error
	hasChanged                 chan struct{}
}

// NewReloader loads the credentials as LoadNode does.
func NewReloader(directory, clusterID, nodeName string) (*Reloader, error) {
	node, err := LoadNode(directory, clusterID, nodeName)
	if err != nil {
		return nil, err
	}
	r := &Reloader{directory: directory, clusterID: clusterID, nodeName: nodeName, fileHashes: node.tokenHashes}
	r.hasChanged = make(chan struct{})
	r.current.Store(node)
	return r, nil
}

// Node returns the present credentials.
func (r *Reloader) Node() *Node { return r.current.Load() }

// GetChangeSignal returns a channel that is closed when Node next changes.
func (r *Reloader) GetChangeSignal() <-chan struct{} {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.hasChanged
}

// DescribeProblem returns "" unless the node's credentials differ from its files.
func (r *Reloader) DescribeProblem() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.loadError != nil {
		return "the node keeps its earlier credentials: " + r.loadError.Error()
	}
	for role, hashes := range r.replacedHashes {
		if len(hashes) > 0 {
			return fmt.Sprintf("every hash of %s.sha256 was replaced at once, so the node also accepts the earlier token until it restarts",
				access.Role(role))
		}
	}
	return ""
}

// Reload takes over what the files held when it was called. It may wait minReloadInterval, and concurrent callers share one check.
func (r *Reloader) Reload() {
	r.mutex.Lock()
	checkCount, delay := r.checkCount, minReloadInterval-time.Since(r.checkedAt)
	r.mutex.Unlock()
	time.Sleep(delay)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.checkCount != checkCount {
		return
	}
	r.checkCount++
	r.checkedAt = time.Now()
	content := r.hashFiles()
	if content == r.content && r.loadError == nil {
		return
	}
	r.content, r.loadError = content, r.loadFiles()
}

// hashFiles spares an unchanged directory the signature checks of LoadNode.
func (r *Reloader) hashFiles() [sha256.Size]byte {
	hash := sha256.New()
	for _, path := range listMachinePaths([]string{r.nodeName}) {
		content, _ := os.ReadFile(filepath.Join(r.directory, path)) // LoadNode reports a failure.
		fmt.Fprintf(hash, "%d:%s", len(content), content)
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

func (r *Reloader) loadFiles() error {
	previous := r.Node()
	next, err := readNode(r.directory, r.clusterID, r.nodeName)
	switch {
	case err != nil:
		return err
	case next.Digest == previous.Digest:
		return nil
	case !haveCommonKey(previous.Peer.ListClusterKeys(), next.Peer.ListClusterKeys()):
		return fmt.Errorf("every key of %s was replaced at once, which takes effect at a restart", clusterKeyFile)
	case !slices.ContainsFunc(previous.Peer.authorities, next.Peer.Trusts):
		return fmt.Errorf("every authority of %s was replaced at once, which takes effect at a restart", authorityCertificateFile)
	}
	for role, hashes := range next.tokenHashes {
		if !haveCommonKey(r.fileHashes[role], hashes) {
			r.replacedHashes[role] = append(r.replacedHashes[role], r.fileHashes[role]...)
		}
		r.replacedHashes[role] = slices.DeleteFunc(r.replacedHashes[role], func(hash [keySize]byte) bool { return slices.Contains(hashes, hash) })
		r.fileHashes[role], next.tokenHashes[role] = hashes, slices.Concat(hashes, r.replacedHashes[role])
	}
	r.current.Store(next)
	close(r.hasChanged)
	r.hasChanged = make(chan struct{})
	return nil
}

func haveCommonKey(first, second [][keySize]byte) bool {
	return slices.ContainsFunc(first, func(key [keySize]byte) bool { return slices.Contains(second, key) })
}

// NewServerTLSConfig returns the configuration of the client listener.
func (r *Reloader) NewServerTLSConfig() *tls.Config {
	getCertificate := func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &r.Node().TLSConfig.Certificates[0], nil }
	return &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: getCertificate}
}

// NewDialTLSConfig returns a configuration that accepts the client listener of any node, or of the one that its ServerName selects.
func (r *Reloader) NewDialTLSConfig() *tls.Config {
	return newVerifyingTLSConfig(func(state tls.ConnectionState) error { return verifyChain(state, r.Node().roots, state.ServerName) })
}

// Attest returns a proof that a node of the cluster has made the statement.
func (r *Reloader) Attest(statement string) string {
	return computeProof(r.Node().Peer.ClusterKey, statement)
}

// IsAttested reports whether proof is a result of Attest at any node.
func (r *Reloader) IsAttested(statement, proof string) bool {
	return slices.ContainsFunc(r.Node().Peer.ListClusterKeys(), func(key [keySize]byte) bool {
		return hmac.Equal([]byte(computeProof(key, statement)), []byte(proof))
	})
}

func computeProof(key [keySize]byte, statement string) string {
	mac := hmac.New(sha256.New, key[:])
	mac.Write([]byte("sheafstore node call " + statement))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:16])
}
