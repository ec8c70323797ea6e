package credentials

import "crypto/tls"

// LoadProbeTLSConfig returns a configuration that accepts any node of the cluster. It reads only ca.crt, again at each
// handshake, so it serves a supervisor, which holds no token, calls only /readyz and outlives rotations.
func LoadProbeTLSConfig(directory string) (*tls.Config, error) {
	if _, err := LoadAuthorities(directory); err != nil {
		return nil, err
	}
	return newVerifyingTLSConfig(func(state tls.ConnectionState) error {
		client, err := LoadAuthorities(directory)
		if err != nil {
			return err
		}
		return verifyChain(state, client.roots, anyNodeServerName)
	}), nil
}
