package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"
)

// LoadProbeTLSConfig returns a configuration that accepts any node of the cluster. It reads only
// ca.crt, so it serves a supervisor, which holds no token and calls only /readyz.
func LoadProbeTLSConfig(directory string) (*tls.Config, error) {
	authority, err := readCertificate(filepath.Join(directory, authorityCertificateFile))
	if err != nil {
		return nil, fmt.Errorf("load credentials: %w", err)
	}
	client := &Client{roots: x509.NewCertPool()}
	client.roots.AddCert(authority)
	return client.NewTLSConfig(""), nil
}
