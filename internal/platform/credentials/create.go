package credentials

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

// Certificates are valid at any plausible time, because a cluster must work under a wrong wall clock.
// RFC 5280 reserves the notAfter value for certificates with no expiry.
var (
	notBefore = time.Unix(0, 0)
	notAfter  = time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
)

// Subject is a node that needs credentials.
type Subject struct {
	Name string
	// ClientAddress is host:port. The TLS certificate lists the host, for clients such as curl.
	ClientAddress string
}

// Create writes whatever directory lacks for the given nodes, and returns the names of the nodes
// that received a certificate. It never replaces a key or a token. It reissues a TLS certificate,
// for the same key, when the node's host has changed. That keeps the earlier hosts, at which a cluster may still run.
// It refuses to certify keys of another authority, which a rotation may have revoked after a theft.
func Create(directory, clusterID string, subjects []Subject) (issuedNames []string, err error) {
	if directory == "" {
		return nil, errors.New("the output directory is empty, expected a path")
	}
	issuer, err := ensureAuthority(directory, clusterID)
	if err != nil {
		return nil, fmt.Errorf("prepare the certificate authority: %w", err)
	}
	for _, subject := range subjects {
		if nodeDirectory := getNodeDirectory(directory, subject.Name); hasKeysOfOtherAuthority(nodeDirectory, issuer.certificate) {
			return nil, fmt.Errorf("the keys of node %q are of another authority, and may have been revoked; repeat 'sheaf credentials rotate switch' "+
				"if a rotation is in progress, or else delete %s and repeat this command", subject.Name, nodeDirectory)
		}
	}
	for role := access.RoleRead; role < access.RoleCount; role++ {
		if err := ensureToken(directory, role); err != nil {
			return nil, fmt.Errorf("create the %s token: %w", role, err)
		}
	}
	for _, subject := range subjects {
		isIssued, err := issuer.ensureNode(getNodeDirectory(directory, subject.Name), subject)
		if err != nil {
			return nil, fmt.Errorf("create credentials of node %q: %w", subject.Name, err)
		}
		if isIssued {
			issuedNames = append(issuedNames, subject.Name)
		}
	}
	return issuedNames, nil
}

// hasKeysOfOtherAuthority reports whether nodeDirectory has a TLS certificate that issuer has not signed.
func hasKeysOfOtherAuthority(nodeDirectory string, issuer *x509.Certificate) bool {
	certificates, err := readCertificates(filepath.Join(nodeDirectory, tlsCertificateFile))
	return err == nil && certificates[0].CheckSignatureFrom(issuer) != nil
}

type authority struct {
	key         *ecdsa.PrivateKey
	certificate *x509.Certificate
	// rollovers follow each TLS certificate that it issues; see rollover.go.
	rollovers []*x509.Certificate
}

// ensureAuthority loads the authority, or creates it if ca.crt is missing. Once ca.crt exists, a
// missing key is an error: a new one would separate new nodes from those already deployed.
func ensureAuthority(directory, clusterID string) (*authority, error) {
	if isMissing(filepath.Join(directory, authorityCertificateFile)) {
		if err := ensureClusterKey(directory); err != nil {
			return nil, err
		}
		if err := ensureAuthorityFiles(directory, clusterID, nil); err != nil {
			return nil, err
		}
	}
	issuer, err := loadAuthority(directory, clusterID)
	if err != nil {
		return nil, err
	}
	_, err = readHexKeys(filepath.Join(directory, clusterKeyFile))
	return issuer, err
}

// loadAuthority returns the one of ca.crt to which authority.key belongs.
func loadAuthority(directory, clusterID string) (*authority, error) {
	certificates, err := readAuthorityCertificates(directory, clusterID)
	if err != nil {
		return nil, err
	}
	key, err := readPrivateKey[*ecdsa.PrivateKey](filepath.Join(directory, authorityKeyFile))
	if err != nil {
		return nil, err
	}
	for _, certificate := range certificates {
		if key.PublicKey.Equal(certificate.PublicKey) {
			rollovers, err := readRollovers(filepath.Join(directory, authorityKeyFile))
			return &authority{key: key, certificate: certificate, rollovers: rollovers}, err
		}
	}
	return nil, fmt.Errorf("%s: %s does not match %s", directory, authorityKeyFile, authorityCertificateFile)
}

func ensureClusterKey(directory string) error {
	path := filepath.Join(directory, clusterKeyFile)
	if !isMissing(path) {
		return nil
	}
	return writeHexKey(path, [keySize]byte(generateKey()))
}

// ensureAuthorityFiles writes ca.crt last, so that a later run completes an interrupted one. rawSubject is that of the authority
// which a rotation replaces, or nil.
func ensureAuthorityFiles(directory, clusterID string, rawSubject []byte) error {
	if !isMissing(filepath.Join(directory, authorityCertificateFile)) {
		return nil
	}
	key, err := ensurePrivateKey(filepath.Join(directory, authorityKeyFile), generateSigningKey)
	if err != nil {
		return err
	}
	// Unrelated authorities of one cluster_id get different subjects, by which some TLS libraries choose the issuer.
	serialNumber := rand.Text()[:8]
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: authorityName, OrganizationalUnit: []string{clusterID}, SerialNumber: serialNumber},
		RawSubject:            rawSubject,
		NotBefore:             notBefore,
		NotAfter:              notAfter,
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}
	issuer := authority{key: key, certificate: template}
	return issuer.writeCertificate(filepath.Join(directory, authorityCertificateFile), template, key)
}

// getHost returns the host of ClientAddress as a certificate lists it.
func (s Subject) getHost() (string, error) {
	host, _, err := net.SplitHostPort(s.ClientAddress)
	if ip, parseErr := netip.ParseAddr(host); parseErr == nil {
		host = ip.WithZone("").String()
	}
	return host, err
}

// HasSameHost reports whether a certificate for s lists the host of clientAddress.
func (s Subject) HasSameHost(clientAddress string) bool {
	host, err := s.getHost()
	otherHost, otherErr := Subject{ClientAddress: clientAddress}.getHost()
	return err == nil && otherErr == nil && strings.EqualFold(host, otherHost)
}

func (a *authority) ensureNode(nodeDirectory string, subject Subject) (isIssued bool, err error) {
	host, err := subject.getHost()
	if err != nil {
		return false, err
	}
	identity := PeerIdentity{authorities: []*ecdsa.PublicKey{&a.key.PublicKey}}
	if identity.readKeyPair(nodeDirectory, subject.Name) != nil {
		isIssued = true
		if err := a.issuePeerCertificate(nodeDirectory, subject.Name); err != nil {
			return false, err
		}
	}
	keyPair, err := readTLSKeyPair(nodeDirectory, subject.Name, a.certificate)
	if err == nil && keyPair.Leaf.VerifyHostname(host) == nil {
		return isIssued, nil
	}
	return true, a.issueTLSCertificate(nodeDirectory, subject.Name, host, keyPair.Leaf)
}

func (a *authority) issuePeerCertificate(nodeDirectory, nodeName string) error {
	key, err := ensurePrivateKey(filepath.Join(nodeDirectory, peerKeyFile), func() (*ecdh.PrivateKey, error) {
		return ecdh.X25519().GenerateKey(rand.Reader)
	})
	if err != nil {
		return err
	}
	certificate, err := signPeerCertificate(a.key, nodeName, key)
	if err != nil {
		return err
	}
	return writePEM(filepath.Join(nodeDirectory, peerCertificateFile), peerCertificateBlockType, certificate)
}

// issueTLSCertificate adds host to the hosts of previous, which may be nil.
func (a *authority) issueTLSCertificate(nodeDirectory, nodeName, host string, previous *x509.Certificate) error {
	key, err := ensurePrivateKey(filepath.Join(nodeDirectory, tlsKeyFile), generateSigningKey)
	if err != nil {
		return err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Sheafstore node", OrganizationalUnit: []string{nodeName}},
		NotBefore:             notBefore,
		NotAfter:              notAfter,
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
		BasicConstraintsValid: true,
		DNSNames:              []string{GetServerName(nodeName), anyNodeServerName},
	}
	if previous != nil {
		template.DNSNames, template.IPAddresses = previous.DNSNames, previous.IPAddresses
	}
	if ip := net.ParseIP(host); ip != nil {
		template.IPAddresses = append(template.IPAddresses, ip)
	} else {
		template.DNSNames = append(template.DNSNames, host)
	}
	return a.writeCertificate(filepath.Join(nodeDirectory, tlsCertificateFile), template, key)
}

func (a *authority) writeCertificate(path string, template *x509.Certificate, subjectKey *ecdsa.PrivateKey) error {
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, &subjectKey.PublicKey, a.key)
	if err != nil {
		return err
	}
	return writeFile(path, encodeCertificates(slices.Concat([]*x509.Certificate{{Raw: encoded}}, a.rollovers)))
}

// ensurePrivateKey reads the key at path, or generates and writes one if the file is missing.
func ensurePrivateKey[Key any](path string, generate func() (Key, error)) (Key, error) {
	if !isMissing(path) {
		return readPrivateKey[Key](path)
	}
	key, err := generate()
	if err != nil {
		return key, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return key, err
	}
	return key, writePEM(path, privateKeyBlockType, encoded)
}

// generateSigningKey uses P-256 because browsers accept no Ed25519 certificate.
func generateSigningKey() (*ecdsa.PrivateKey, error) {
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}

func generateKey() []byte {
	key := make([]byte, keySize)
	rand.Read(key) // documented never to fail
	return key
}
