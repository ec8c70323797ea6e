package credentials

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

// Client holds what a client needs: the authorities' certificates and a token. Send that in the header "Authorization: Bearer TOKEN".
type Client struct {
	// Token is the first that exists of write.token, admin.token and read.token. AdminToken is admin.token, or else Token.
	Token, AdminToken string

	// roots is nil if the system's authorities apply.
	roots *x509.CertPool
}

// LoadClient reads ca.crt and the tokens from directory.
func LoadClient(directory string) (*Client, error) {
	client, err := LoadAuthorities(directory)
	if err != nil {
		return nil, err
	}
	var tokens [access.RoleCount]string
	for role := access.RoleRead; role < access.RoleCount; role++ {
		// A user may be permitted to read only some of a directory's tokens.
		token, readErr := readText(getTokenPath(directory, role))
		if readErr == nil && len(token) == 0 {
			readErr = fmt.Errorf("%s is empty", getTokenPath(directory, role))
		}
		if readErr != nil && !errors.Is(readErr, os.ErrNotExist) {
			err = readErr
		}
		tokens[role] = string(token)
	}
	client.Token = cmp.Or(tokens[access.RoleWrite], tokens[access.RoleAdmin], tokens[access.RoleRead])
	client.AdminToken = cmp.Or(tokens[access.RoleAdmin], client.Token)
	if client.Token == "" {
		return nil, fmt.Errorf("load client credentials: expected admin.token, write.token or read.token in %s: %w",
			directory, cmp.Or(err, os.ErrNotExist))
	}
	if strings.ContainsFunc(client.Token, unicode.IsControl) {
		path := getTokenPath(directory, access.Role(slices.Index(tokens[:], client.Token)))
		return nil, fmt.Errorf("load client credentials: %s has several lines or a control character, expected one token", path)
	}
	return client, nil
}

// LoadAuthorities is LoadClient without the tokens. For a directory of "", the system's authorities apply.
func LoadAuthorities(directory string) (*Client, error) {
	if directory == "" {
		return new(Client), nil
	}
	authorities, err := readCertificates(filepath.Join(directory, authorityCertificateFile))
	if err != nil {
		return nil, fmt.Errorf("load client credentials: %w", err)
	}
	return &Client{roots: newCertificatePool(authorities)}, nil
}

func newCertificatePool(certificates []*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, certificate := range certificates {
		pool.AddCert(certificate)
	}
	return pool
}

// NewTLSConfig returns a configuration that accepts only the named node, on whichever host it runs.
// An empty nodeName accepts any node of the cluster, for the first contact with a seed address.
func (c *Client) NewTLSConfig(nodeName string) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: c.roots, ServerName: GetServerName(nodeName)}
}

// NewHostTLSConfig returns a configuration that accepts any node of the cluster, and a proxy with a certificate for host.
// Each must be issued by an authority of ca.crt. TLS 1.2 is for such proxies, since a node accepts only 1.3.
func (c *Client) NewHostTLSConfig(host string) *tls.Config {
	config := newVerifyingTLSConfig(func(state tls.ConnectionState) error {
		if verifyChain(state, c.roots, anyNodeServerName) == nil {
			return nil
		}
		return verifyChain(state, c.roots, host)
	})
	config.MinVersion, config.ServerName = tls.VersionTLS12, host
	return config
}

// newVerifyingTLSConfig returns a client's configuration in which verify replaces the standard check of the server's certificate.
func newVerifyingTLSConfig(verify func(tls.ConnectionState) error) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, ServerName: anyNodeServerName, InsecureSkipVerify: true, VerifyConnection: verify}
}

// verifyChain is the standard check of crypto/tls, for a name and roots that are chosen at the handshake.
func verifyChain(state tls.ConnectionState, roots *x509.CertPool, name string) error {
	if len(state.PeerCertificates) == 0 || name == "" {
		return errors.New("the server has sent no certificate, or its expected name is empty")
	}
	// crypto/x509 counts a rollover certificate against the path length, so it would only obscure the error of an outdated ca.crt.
	intermediates := slices.DeleteFunc(slices.Clone(state.PeerCertificates[1:]), isRollover)
	options := x509.VerifyOptions{Roots: roots, DNSName: name, Intermediates: newCertificatePool(intermediates)}
	if _, err := state.PeerCertificates[0].Verify(options); err != nil {
		return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
	}
	return nil
}
