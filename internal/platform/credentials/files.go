// Package credentials creates and loads a cluster's key material, tokens and TLS configurations.
//
// A credentials directory holds these files. Each party needs only its own subset.
//
//	authority.key          signs certificates                    operator only
//	ca.crt                 verifies certificates                 nodes and clients
//	cluster.key            pre-shared keys of peer handshakes    nodes
//	ROLE.sha256            token hashes, one per line            nodes
//	nodes/NAME/            tls.key, tls.crt, peer.key, peer.crt  node NAME
//	ROLE.token             bearer tokens: read, write, admin     clients
//	next/                  the new secrets of a rotation         operator only
//
// Of the project the package imports only atomicfile and access, because the public client depends on it.
package credentials

import (
	"bytes"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/sarnhold-transit/sheafstore/internal/platform/atomicfile"
)

const (
	authorityKeyFile         = "authority.key"
	authorityCertificateFile = "ca.crt"
	clusterKeyFile           = "cluster.key"
	nodesDirectory           = "nodes"
	tlsKeyFile               = "tls.key"
	tlsCertificateFile       = "tls.crt"
	peerKeyFile              = "peer.key"
	peerCertificateFile      = "peer.crt"

	privateKeyBlockType      = "PRIVATE KEY"
	certificateBlockType     = "CERTIFICATE"
	peerCertificateBlockType = "SHEAF PEER CERTIFICATE"

	// keySize is the size in bytes of the cluster key, of a token's random part and of its hash.
	keySize = 32
)

// getNodeDirectory escapes nodeName, so that no name can address a path outside nodesDirectory.
func getNodeDirectory(directory, nodeName string) string {
	escaped := url.PathEscape(nodeName)
	if strings.HasPrefix(escaped, ".") {
		escaped = "%2E" + escaped[1:]
	}
	return filepath.Join(directory, nodesDirectory, escaped)
}

// readText returns the file without the byte order mark and white space that an editor may add. PowerShell's ">" writes UTF-16.
func readText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return bytes.TrimSpace(text), err
}

// readHexKeys reads a file with one key on each line. It returns at least one key, or an error.
func readHexKeys(path string) (keys [][keySize]byte, _ error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	for index, line := range bytes.Split(text, []byte("\n")) {
		key, err := hex.AppendDecode(nil, bytes.TrimSpace(line))
		if err != nil || len(key) != keySize {
			return nil, fmt.Errorf("%s: expected %d hexadecimal digits on line %d", path, 2*keySize, index+1)
		}
		keys = append(keys, [keySize]byte(key))
	}
	return keys, nil
}

func readPEM(path, blockType string) ([]byte, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil || block.Type != blockType {
		return nil, fmt.Errorf("%s: expected a PEM block of type %q", path, blockType)
	}
	return block.Bytes, nil
}

// readCertificates returns at least one certificate, or an error.
func readCertificates(path string) ([]*x509.Certificate, error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	certificates, err := parseCertificates(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(certificates) == 0 {
		return nil, fmt.Errorf("%s: expected a PEM block of type %q", path, certificateBlockType)
	}
	return certificates, nil
}

func parseCertificates(text []byte) (certificates []*x509.Certificate, _ error) {
	// A file that editors have written may be a concatenation, with a byte order mark before each part.
	text = bytes.ReplaceAll(text, []byte("\ufeff"), nil)
	for block, rest := pem.Decode(text); block != nil && block.Type == certificateBlockType; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		certificates = append(certificates, certificate)
	}
	return certificates, nil
}

func encodeCertificates(certificates []*x509.Certificate) (text []byte) {
	for _, certificate := range certificates {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: certificate.Raw})...)
	}
	return text
}

func readPrivateKey[Key any](path string) (Key, error) {
	var key Key
	encoded, err := readPEM(path, privateKeyBlockType)
	if err != nil {
		return key, err
	}
	parsed, err := x509.ParsePKCS8PrivateKey(encoded)
	if err != nil {
		return key, fmt.Errorf("%s: %w", path, err)
	}
	key, isExpectedType := parsed.(Key)
	if !isExpectedType {
		return key, fmt.Errorf("%s: key type is %T, expected %T", path, parsed, key)
	}
	return key, nil
}

func writeHexKey(path string, key [keySize]byte) error {
	return writeFile(path, fmt.Appendf(nil, "%x\n", key))
}

func writePEM(path, blockType string, content []byte) error {
	return writeFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}))
}

// writeFile replaces path atomically and durably with a file of mode 0600, in a directory of mode 0700 if new.
func writeFile(path string, content []byte) error {
	if err := createDurableDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return atomicfile.Replace(path, func(output io.Writer) error {
		_, err := output.Write(content)
		return err
	})
}

// createDurableDirectory durably creates path and its missing parents.
func createDurableDirectory(path string) error {
	if !isMissing(path) || filepath.Dir(path) == path {
		return nil
	}
	if err := createDurableDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return atomicfile.SyncParent(path)
}

func isMissing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, os.ErrNotExist)
}
