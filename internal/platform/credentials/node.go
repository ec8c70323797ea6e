package credentials

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
)

// Node holds one node's credentials. They contain no token and cannot certify another key.
type Node struct {
	// Peer authenticates the node to other nodes.
	Peer PeerIdentity
	// TLSConfig is for the client listener. It is nil for a loopback cluster with no credentials,
	// which serves plaintext HTTP.
	TLSConfig *tls.Config

	roots       *x509.CertPool
	tokenHashes [accessCount][][keySize]byte
}

// NewDialTLSConfig returns a configuration that accepts the client listener of any node of the cluster.
func (n *Node) NewDialTLSConfig() *tls.Config { return (&Client{roots: n.roots}).NewTLSConfig("") }

// PeerIdentity holds the keys of the handshake between nodes.
type PeerIdentity struct {
	// ClusterKey is the pre-shared key, which lets a node discard outsiders' handshakes cheaply.
	ClusterKey [keySize]byte
	// PrivateKey is the node's static X25519 key.
	PrivateKey *ecdh.PrivateKey
	// Certificate is the authority's signature over the node's name and public key.
	Certificate []byte

	authority *ecdsa.PublicKey
}

// VerifyCertificate reports whether certificate binds publicKey to the named node.
func (p *PeerIdentity) VerifyCertificate(nodeName string, publicKey, certificate []byte) bool {
	return ecdsa.VerifyASN1(p.authority, hashPeerIdentity(nodeName, publicKey), certificate)
}

// Authorize returns what a bearer token permits. With no TLSConfig, every caller may write.
func (n *Node) Authorize(token string) Access {
	if n.TLSConfig == nil {
		return AccessWrite
	}
	hash := sha256.Sum256([]byte(token))
	for access := AccessWrite; access > AccessNone; access-- {
		for _, accepted := range n.tokenHashes[access] {
			if subtle.ConstantTimeCompare(hash[:], accepted[:]) == 1 {
				return access
			}
		}
	}
	return AccessNone
}

// LoadNode reads ca.crt, cluster.key, the token hashes and nodes/NAME from directory.
func LoadNode(directory, clusterID, nodeName string) (*Node, error) {
	node, err := readNode(directory, clusterID, nodeName)
	if err != nil {
		return nil, fmt.Errorf("load credentials of node %q ('sheaf credentials create' writes them): %w", nodeName, err)
	}
	return node, nil
}

func readNode(directory, clusterID, nodeName string) (*Node, error) {
	authority, authorityKey, err := readAuthorityCertificate(directory, clusterID)
	if err != nil {
		return nil, err
	}
	node := &Node{Peer: PeerIdentity{authority: authorityKey}, roots: x509.NewCertPool()}
	node.roots.AddCert(authority)
	if node.Peer.ClusterKey, err = readHexKey(filepath.Join(directory, clusterKeyFile)); err != nil {
		return nil, err
	}
	for access := AccessRead; access < accessCount; access++ {
		node.tokenHashes[access], err = readHexKeys(access.getHashPath(directory))
		if err != nil {
			return nil, err
		}
	}
	nodeDirectory := getNodeDirectory(directory, nodeName)
	if err := node.Peer.readKeyPair(nodeDirectory, nodeName); err != nil {
		return nil, err
	}
	keyPair, err := readTLSKeyPair(nodeDirectory, nodeName, authority)
	if err != nil {
		return nil, err
	}
	node.TLSConfig = &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{keyPair}}
	return node, nil
}

// readKeyPair reads PrivateKey and Certificate, and checks that the authority issued them to nodeName.
func (p *PeerIdentity) readKeyPair(nodeDirectory, nodeName string) (err error) {
	if p.PrivateKey, err = readPrivateKey[*ecdh.PrivateKey](filepath.Join(nodeDirectory, peerKeyFile)); err != nil {
		return err
	}
	path := filepath.Join(nodeDirectory, peerCertificateFile)
	if p.Certificate, err = readPEM(path, peerCertificateBlockType); err != nil {
		return err
	}
	if !p.VerifyCertificate(nodeName, p.PrivateKey.PublicKey().Bytes(), p.Certificate) {
		return fmt.Errorf("%s: not issued by %s for this node and its %s", path, authorityCertificateFile, peerKeyFile)
	}
	return nil
}

// readTLSKeyPair reads a node's TLS files, and checks that authority issued them to nodeName.
func readTLSKeyPair(nodeDirectory, nodeName string, authority *x509.Certificate) (tls.Certificate, error) {
	key, err := readPrivateKey[*ecdsa.PrivateKey](filepath.Join(nodeDirectory, tlsKeyFile))
	if err != nil {
		return tls.Certificate{}, err
	}
	path := filepath.Join(nodeDirectory, tlsCertificateFile)
	leaf, err := readCertificate(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	if leaf.CheckSignatureFrom(authority) != nil || leaf.VerifyHostname(GetServerName(nodeName)) != nil || !key.PublicKey.Equal(leaf.PublicKey) {
		return tls.Certificate{}, fmt.Errorf("%s: not issued by %s for this node and its %s", path, authorityCertificateFile, tlsKeyFile)
	}
	return tls.Certificate{Certificate: [][]byte{leaf.Raw}, PrivateKey: key, Leaf: leaf}, nil
}
