package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// Client holds what a client needs: the authority's certificate and a token.
type Client struct {
	// Token is the write token, which also permits reads, or the read token if there is no other.
	// Send it in the header "Authorization: Bearer TOKEN".
	Token string

	roots *x509.CertPool
}

// LoadClient reads ca.crt, and write.token or else read.token, from directory.
func LoadClient(directory string) (*Client, error) {
	authority, err := readCertificate(filepath.Join(directory, authorityCertificateFile))
	if err != nil {
		return nil, fmt.Errorf("load client credentials: %w", err)
	}
	token, err := readText(AccessWrite.getTokenPath(directory))
	if errors.Is(err, os.ErrNotExist) {
		token, err = readText(AccessRead.getTokenPath(directory))
	}
	if err != nil {
		return nil, fmt.Errorf("load client credentials: expected write.token or read.token: %w", err)
	}
	roots := x509.NewCertPool()
	roots.AddCert(authority)
	return &Client{Token: string(token), roots: roots}, nil
}

// NewTLSConfig returns a configuration that accepts only the named node, on whichever host it runs.
// An empty nodeName accepts any node of the cluster, for the first contact with a seed address.
func (c *Client) NewTLSConfig(nodeName string) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: c.roots, ServerName: GetServerName(nodeName)}
}
