package credentials

import (
	"crypto/ecdsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"path/filepath"
	"slices"
)

// anyNodeServerName is in every node's certificate. The top-level domain "invalid" never resolves,
// so neither it nor a node's server name can equal a real host of the topology.
const anyNodeServerName = "node.sheaf.invalid"

const authorityName = "Sheafstore authority"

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

// readAuthorityCertificates returns those of ca.crt that were created for clusterID: at least one, each with an ECDSA key.
// The file may also hold the authority of a proxy, which only clients trust.
func readAuthorityCertificates(directory, clusterID string) ([]*x509.Certificate, error) {
	path := filepath.Join(directory, authorityCertificateFile)
	certificates, err := readCertificates(path)
	if err != nil {
		return nil, err
	}
	firstID := certificates[0].Subject.OrganizationalUnit
	certificates = slices.DeleteFunc(certificates, func(certificate *x509.Certificate) bool { return !isAuthorityOf(certificate, clusterID) })
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s: created for cluster_id %q, expected %q", path, firstID, clusterID)
	}
	return certificates, nil
}

func isAuthorityOf(certificate *x509.Certificate, clusterID string) bool {
	_, isECDSA := certificate.PublicKey.(*ecdsa.PublicKey)
	return isECDSA && certificate.Subject.CommonName == authorityName && slices.Equal(certificate.Subject.OrganizationalUnit, []string{clusterID})
}

// encodeForeignCertificates returns, in PEM, those of the file that are no authority of the cluster.
func encodeForeignCertificates(path, clusterID string) (encoded []byte, _ error) {
	certificates, err := readCertificates(path)
	for _, certificate := range certificates {
		if !isAuthorityOf(certificate, clusterID) {
			encoded = append(encoded, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})...)
		}
	}
	return encoded, err
}
