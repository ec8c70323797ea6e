package credentials

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

// Node holds one node's credentials. They contain no token and cannot certify another key. A Node is immutable.
type Node struct {
	// Peer authenticates the node to other nodes.
	Peer PeerIdentity
	// TLSConfig is for the client listener. It is nil for a loopback cluster with no credentials,
	// which serves plaintext HTTP.
	TLSConfig *tls.Config
	// Digest identifies the content of the files, and reveals nothing of it.
	Digest string

	roots       *x509.CertPool
	tokenHashes [access.RoleCount][][keySize]byte
}

// PeerIdentity holds the keys of the handshake between nodes.
type PeerIdentity struct {
	// ClusterKey is the pre-shared key, which lets a node discard outsiders' handshakes cheaply.
	ClusterKey [keySize]byte
	// OtherClusterKeys are accepted too, during a rotation.
	OtherClusterKeys [][keySize]byte
	// PrivateKey is the node's static X25519 key.
	PrivateKey *ecdh.PrivateKey
	// Certificate is an authority's signature over the node's name and public key.
	Certificate []byte

	authorities []*ecdsa.PublicKey
}

// ListClusterKeys returns the accepted keys, with ClusterKey first.
func (p *PeerIdentity) ListClusterKeys() [][keySize]byte {
	return append([][keySize]byte{p.ClusterKey}, p.OtherClusterKeys...)
}

// VerifyCertificate reports whether certificate binds publicKey to the named node.
func (p *PeerIdentity) VerifyCertificate(nodeName string, publicKey, certificate []byte) bool {
	return p.FindIssuer(nodeName, publicKey, certificate) != nil
}

// FindIssuer is VerifyCertificate, and returns the authority's key or nil.
func (p *PeerIdentity) FindIssuer(nodeName string, publicKey, certificate []byte) *ecdsa.PublicKey {
	for _, authority := range p.authorities {
		if ecdsa.VerifyASN1(authority, hashPeerIdentity(nodeName, publicKey), certificate) {
			return authority
		}
	}
	return nil
}

// Trusts reports whether ca.crt has the authority.
func (p *PeerIdentity) Trusts(authority *ecdsa.PublicKey) bool {
	return slices.ContainsFunc(p.authorities, func(trusted *ecdsa.PublicKey) bool { return trusted.Equal(authority) })
}

// Authorize returns the role of a token of the credentials directory. With no TLSConfig, every caller has every role.
func (n *Node) Authorize(token string) access.Role {
	if n.TLSConfig == nil {
		return access.RoleAdmin
	}
	hash := sha256.Sum256([]byte(token))
	for role := access.RoleAdmin; role > access.RoleNone; role-- {
		for _, accepted := range n.tokenHashes[role] {
			if subtle.ConstantTimeCompare(hash[:], accepted[:]) == 1 {
				return role
			}
		}
	}
	return access.RoleNone
}

// HasAdminHash is false for a directory of the release 6f7d712.
func (n *Node) HasAdminHash() bool { return len(n.tokenHashes[access.RoleAdmin]) > 0 }

// LoadNode reads ca.crt, cluster.key, the token hashes and nodes/NAME from directory.
func LoadNode(directory, clusterID, nodeName string) (*Node, error) {
	node, err := readNode(directory, clusterID, nodeName)
	if err != nil {
		return nil, fmt.Errorf("load credentials of node %q ('sheaf credentials create' writes them): %w", nodeName, err)
	}
	return node, nil
}

func readNode(directory, clusterID, nodeName string) (*Node, error) {
	authorities, err := readAuthorityCertificates(directory, clusterID)
	if err != nil {
		return nil, err
	}
	node := &Node{roots: newCertificatePool(authorities)}
	for _, authority := range authorities {
		node.Peer.authorities = append(node.Peer.authorities, authority.PublicKey.(*ecdsa.PublicKey))
	}
	clusterKeys, err := readHexKeys(filepath.Join(directory, clusterKeyFile))
	if err != nil {
		return nil, err
	}
	node.Peer.ClusterKey, node.Peer.OtherClusterKeys = clusterKeys[0], clusterKeys[1:]
	for role := access.RoleRead; role < access.RoleCount && !isOptionalHashFile(directory, role); role++ {
		node.tokenHashes[role], err = readHexKeys(getHashPath(directory, role))
		if err != nil {
			return nil, err
		}
	}
	nodeDirectory := getNodeDirectory(directory, nodeName)
	if err := node.Peer.readKeyPair(nodeDirectory, nodeName); err != nil {
		return nil, err
	}
	keyPair, err := readTLSKeyPair(nodeDirectory, nodeName, authorities...)
	if err != nil {
		return nil, err
	}
	node.TLSConfig = &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{keyPair}}
	digest := sha256.New()
	for _, authority := range authorities {
		digest.Write(authority.Raw)
	}
	fmt.Fprintf(digest, "%x %x %x %x", clusterKeys, node.tokenHashes, node.Peer.Certificate, keyPair.Leaf.Raw)
	node.Digest = hex.EncodeToString(digest.Sum(nil)[:8])
	return node, nil
}

// CheckHost returns an error unless the TLS certificate is valid for the host of subject. Only the Go client does not verify that.
func (n *Node) CheckHost(subject Subject) error {
	host, err := subject.getHost()
	if err == nil && n.TLSConfig.Certificates[0].Leaf.VerifyHostname(host) != nil {
		err = fmt.Errorf("the TLS certificate of node %q is not valid for its host %s; run 'sheaf credentials create' with the present topology file, "+
			"and then export the machine's credentials", subject.Name, host)
	}
	return err
}

// readKeyPair reads PrivateKey and Certificate, and checks that an authority issued them to nodeName.
func (p *PeerIdentity) readKeyPair(nodeDirectory, nodeName string) (err error) {
	p.PrivateKey, err = readPrivateKey[*ecdh.PrivateKey](filepath.Join(nodeDirectory, peerKeyFile))
	if err != nil {
		return err
	}
	path := filepath.Join(nodeDirectory, peerCertificateFile)
	p.Certificate, err = readPEM(path, peerCertificateBlockType)
	if err != nil {
		return err
	}
	if !p.VerifyCertificate(nodeName, p.PrivateKey.PublicKey().Bytes(), p.Certificate) {
		return fmt.Errorf("%s: not issued by %s for this node and its %s", path, authorityCertificateFile, peerKeyFile)
	}
	return nil
}

// readTLSKeyPair reads a node's TLS files, and checks that one of authorities issued them to nodeName.
func readTLSKeyPair(nodeDirectory, nodeName string, authorities ...*x509.Certificate) (tls.Certificate, error) {
	key, err := readPrivateKey[*ecdsa.PrivateKey](filepath.Join(nodeDirectory, tlsKeyFile))
	if err != nil {
		return tls.Certificate{}, err
	}
	path := filepath.Join(nodeDirectory, tlsCertificateFile)
	certificates, err := readCertificates(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf := certificates[0]
	isIssued := slices.ContainsFunc(authorities, func(authority *x509.Certificate) bool { return leaf.CheckSignatureFrom(authority) == nil })
	if !isIssued || leaf.VerifyHostname(GetServerName(nodeName)) != nil || !key.PublicKey.Equal(leaf.PublicKey) {
		return tls.Certificate{}, fmt.Errorf("%s: not issued by %s for this node and its %s", path, authorityCertificateFile, tlsKeyFile)
	}
	keyPair := tls.Certificate{PrivateKey: key, Leaf: leaf}
	for _, certificate := range certificates {
		keyPair.Certificate = append(keyPair.Certificate, certificate.Raw)
	}
	return keyPair, nil
}
