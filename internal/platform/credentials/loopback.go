package credentials

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
)

// DeriveLoopbackNode returns credentials that anyone can compute from clusterID. They give a
// loopback cluster the same peer protocol as any other, and keep clusters with different IDs apart.
// They provide no secrecy: the caller must check that every address is a loopback address.
func DeriveLoopbackNode(clusterID, nodeName string) (*Node, error) {
	deriveKey := func(purpose string) []byte {
		key := sha256.Sum256(fmt.Appendf(nil, "sheafstore loopback v1 %q %q", clusterID, purpose))
		return key[:]
	}
	scalar := deriveKey("authority")
	scalar[0] >>= 1 // keeps the scalar below the order of the curve
	authority, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), scalar)
	if err != nil {
		return nil, fmt.Errorf("derive the loopback authority key: %w", err)
	}
	privateKey, err := ecdh.X25519().NewPrivateKey(deriveKey("node " + nodeName))
	if err != nil {
		return nil, fmt.Errorf("derive the loopback peer key: %w", err)
	}
	certificate, err := signPeerCertificate(authority, nodeName, privateKey)
	if err != nil {
		return nil, fmt.Errorf("sign the loopback peer certificate: %w", err)
	}
	return &Node{Peer: PeerIdentity{
		ClusterKey:  [keySize]byte(deriveKey("cluster")),
		PrivateKey:  privateKey,
		Certificate: certificate,
		authorities: []*ecdsa.PublicKey{&authority.PublicKey},
	}}, nil
}

func signPeerCertificate(authority *ecdsa.PrivateKey, nodeName string, key *ecdh.PrivateKey) ([]byte, error) {
	return ecdsa.SignASN1(rand.Reader, authority, hashPeerIdentity(nodeName, key.PublicKey().Bytes()))
}
