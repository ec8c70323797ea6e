package credentials

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"path/filepath"
	"slices"
)

// anyNodeServerName is in every node's certificate. The top-level domain "invalid" never resolves,
// so neither it nor a node's server name can equal a real host of the topology.
const anyNodeServerName = "node.sheaf.invalid"

// GetServerName returns the DNS name that identifies a node in TLS, whichever host it runs on.
// It is a hash because a node name need not be a valid DNS label.
func GetServerName(nodeName string) string {
	if nodeName == "" {
		return anyNodeServerName
	}
	hash := sha256.Sum256([]byte(nodeName))
	return fmt.Sprintf("n%x.%s", hash[:16], anyNodeServerName)
}

// hashPeerIdentity returns the digest that a peer certificate signs. The prefix separates it from
// the X.509 structures that the same key signs, and the quoting makes the encoding unambiguous.
func hashPeerIdentity(nodeName string, publicKey []byte) []byte {
	hash := sha256.Sum256(fmt.Appendf(nil, "sheafstore peer certificate v1 %q %x", nodeName, publicKey))
	return hash[:]
}

// readAuthorityCertificate reads ca.crt and checks that it was created for clusterID.
func readAuthorityCertificate(directory, clusterID string) (*x509.Certificate, *ecdsa.PublicKey, error) {
	path := filepath.Join(directory, authorityCertificateFile)
	certificate, err := readCertificate(path)
	if err != nil {
		return nil, nil, err
	}
	if actual := certificate.Subject.OrganizationalUnit; !slices.Equal(actual, []string{clusterID}) {
		return nil, nil, fmt.Errorf("%s: created for cluster_id %q, expected %q", path, actual, clusterID)
	}
	publicKey, isECDSA := certificate.PublicKey.(*ecdsa.PublicKey)
	if !isECDSA {
		return nil, nil, fmt.Errorf("%s: key algorithm is %s, expected ECDSA", path, certificate.PublicKeyAlgorithm)
	}
	return certificate, publicKey, nil
}
