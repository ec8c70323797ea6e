package credentials

// Node.js reads NODE_EXTRA_CA_CERTS only at its start, as many TLS clients do. A rotation therefore lets the old authority certify
// the key of the new one. Nodes send that rollover certificate after their own, so a client that trusts either accepts them.
//
// An authority's path length is 0, which permits only a self-issued intermediate (RFC 5280, 4.2.1.9). Both authorities therefore
// have one subject, and differ in their key identifiers. authority.key holds the rollover certificates after the key, latest first.

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"slices"
)

// maxRolloverCount is the number of rotations that a client outlasts without reading ca.crt again. Each adds 500 bytes to a handshake.
const maxRolloverCount = 4

func isRollover(certificate *x509.Certificate) bool {
	return certificate.Subject.CommonName == authorityName && bytes.Equal(certificate.RawSubject, certificate.RawIssuer)
}

func (r Rotation) createNextAuthority(directory string) error {
	authorities, err := readAuthorityCertificates(r.Directory, r.ClusterID)
	if err != nil {
		return err
	}
	return ensureAuthorityFiles(directory, r.ClusterID, authorities[0].RawSubject)
}

// LacksOldAuthorityKey reports that Switch would replace the authority without a rollover certificate.
func (r Rotation) LacksOldAuthorityKey() bool {
	_, err := loadAuthority(r.Directory, r.ClusterID)
	return err != nil && slices.Contains(r.ListPendingSecrets(), SecretCertificates)
}

// replaceAuthorityKey also works without the old key, so that a rotation can replace a lost one.
func (r Rotation) replaceAuthorityKey() error {
	next, err := loadAuthority(r.getPath(nextDirectory), r.ClusterID)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(r.getNextPath(authorityKeyFile))
	if err != nil {
		return err
	}
	if old, err := loadAuthority(r.Directory, r.ClusterID); err == nil {
		if old.key.Equal(next.key) {
			return nil
		}
		template := *next.certificate
		template.SerialNumber, template.AuthorityKeyId = nil, old.certificate.SubjectKeyId
		encoded, err := x509.CreateCertificate(rand.Reader, &template, old.certificate, &next.key.PublicKey, old.key)
		if err != nil {
			return err
		}
		rollovers := slices.Concat([]*x509.Certificate{{Raw: encoded}}, old.rollovers)
		content = append(content, encodeCertificates(rollovers[:min(len(rollovers), maxRolloverCount)])...)
	}
	return writeFile(r.getPath(authorityKeyFile), content)
}

// readRollovers returns the certificates that follow the key at keyPath.
func readRollovers(keyPath string) ([]*x509.Certificate, error) {
	text, err := readText(keyPath)
	if err != nil {
		return nil, err
	}
	_, rest := pem.Decode(text)
	rollovers, err := parseCertificates(rest)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", keyPath, err)
	}
	return rollovers, nil
}
