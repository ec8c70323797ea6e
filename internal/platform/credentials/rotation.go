package credentials

// A rotation has three steps. Each may be repeated, also after a crash. Every machine and client must have the files of one
// step before the next, so that any two parties are at most one step apart, and each accepts what the other presents:
//
//	           ca.crt, cluster.key, ROLE.sha256      authority.key, nodes/, ROLE.token      next/
//	before     old                                   old
//	Prepare    old, new                              old                                    the new secrets
//	Switch     new, old                              new                                    the new secrets
//	Finish     new                                   new
//
// A node begins its handshakes with the first line of cluster.key. The files in next/ say which secrets the rotation covers.

import (
	"bytes"
	"crypto/ecdsa"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

const nextDirectory = "next"

// The secrets other than tokens, which have the names of their roles.
const (
	SecretClusterKey   = "cluster-key"
	SecretCertificates = "certificates"
)

// AllSecrets lists what a rotation can replace.
var AllSecrets = []string{"read", "write", "admin", SecretClusterKey, SecretCertificates}

// Rotation replaces secrets of a directory that Create has written.
type Rotation struct {
	Directory, ClusterID string
	Subjects             []Subject
}

// rotatedSecret describes the files of one secret.
type rotatedSecret struct {
	// listFile holds the accepted entries, and privateFile, unless "", the secret that is in use.
	listFile, privateFile string
	// create writes both into a directory, unless they exist.
	create func(directory string) error
}

func (r Rotation) describeSecret(name string) (rotatedSecret, error) {
	switch name {
	case SecretClusterKey:
		return rotatedSecret{listFile: clusterKeyFile, create: ensureClusterKey}, nil
	case SecretCertificates:
		return rotatedSecret{authorityCertificateFile, authorityKeyFile, r.createNextAuthority}, nil
	}
	role, err := access.ParseRole(name)
	if err != nil {
		return rotatedSecret{}, fmt.Errorf("the secret is %.80q, expected one of %q", name, AllSecrets)
	}
	create := func(directory string) error { return ensureToken(directory, role) }
	return rotatedSecret{getHashPath("", role), getTokenPath("", role), create}, nil
}

func (r Rotation) getPath(file string) string { return filepath.Join(r.Directory, file) }
func (r Rotation) getNextPath(file string) string {
	return filepath.Join(r.Directory, nextDirectory, file)
}

// ListPendingSecrets returns those of the rotation that has begun, or none.
func (r Rotation) ListPendingSecrets() (names []string) {
	for _, name := range AllSecrets {
		if secret, _ := r.describeSecret(name); !isMissing(r.getNextPath(secret.listFile)) {
			names = append(names, name)
		}
	}
	return names
}

// Prepare draws the named secrets, and makes the directory accept them beside the present ones.
func (r Rotation) Prepare(names []string) error {
	if _, err := readAuthorityCertificates(r.Directory, r.ClusterID); err != nil {
		return err
	}
	var secrets []rotatedSecret
	for _, name := range names {
		secret, err := r.describeSecret(name)
		if err != nil {
			return err
		}
		secrets = append(secrets, secret)
	}
	for _, secret := range secrets {
		if err := secret.create(r.getPath(nextDirectory)); err != nil {
			return err
		}
		lists, err := r.readLists(secret)
		if err == nil && !lists.isListed {
			err = writeFile(r.getPath(secret.listFile), slices.Concat(lists.others, lists.next))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// secretLists divides a list file. Each part ends with a line break, unless it is empty.
type secretLists struct {
	next, others      []byte
	isListed, isFirst bool
}

func (r Rotation) readLists(secret rotatedSecret) (secretLists, error) {
	next, err := readText(r.getNextPath(secret.listFile))
	if err != nil {
		return secretLists{}, err
	}
	present, err := readText(r.getPath(secret.listFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return secretLists{}, err
	}
	before, after, isListed := bytes.Cut(present, next)
	lists := secretLists{next: append(next, '\n'), isListed: isListed, isFirst: isListed && len(before) == 0}
	for _, part := range [][]byte{bytes.TrimSpace(before), bytes.TrimSpace(after)} {
		if len(part) > 0 {
			lists.others = slices.Concat(lists.others, part, []byte("\n"))
		}
	}
	return lists, nil
}

// visitPendingSecrets calls visit for each secret of the rotation, once check has passed for all.
func (r Rotation) visitPendingSecrets(check, visit func(rotatedSecret, secretLists) error) error {
	names := r.ListPendingSecrets()
	if len(names) == 0 {
		return fmt.Errorf("%s has no rotation in progress; begin one with 'sheaf credentials rotate prepare'", r.Directory)
	}
	for _, function := range []func(rotatedSecret, secretLists) error{check, visit} {
		for _, name := range names {
			secret, _ := r.describeSecret(name)
			lists, err := r.readLists(secret)
			if err == nil {
				err = function(secret, lists)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
	}
	return nil
}

// Switch puts the prepared secrets into use. With new certificates, each node also gets new keys.
func (r Rotation) Switch() error {
	check := func(_ rotatedSecret, lists secretLists) error {
		if !lists.isListed {
			return errors.New("'sheaf credentials rotate prepare' is incomplete; repeat it")
		}
		return nil
	}
	return r.visitPendingSecrets(check, func(secret rotatedSecret, lists secretLists) error {
		var err error
		if secret.privateFile == authorityKeyFile {
			err = r.switchAuthority()
		} else if secret.privateFile != "" {
			err = copyFile(r.getNextPath(secret.privateFile), r.getPath(secret.privateFile))
		}
		if err != nil {
			return err
		}
		// This is last, so that it tells Finish that the secret's other files are complete.
		return writeFile(r.getPath(secret.listFile), slices.Concat(lists.next, lists.others))
	})
}

// switchAuthority puts the prepared authority into use, and reissues the nodes' certificates.
func (r Rotation) switchAuthority() error {
	if err := r.replaceAuthorityKey(); err != nil {
		return err
	}
	issuer, err := loadAuthority(r.Directory, r.ClusterID)
	if err != nil {
		return err
	}
	for _, subject := range r.Subjects {
		if err := issuer.replaceNodeKeys(getNodeDirectory(r.Directory, subject.Name), subject); err != nil {
			return fmt.Errorf("node %q: %w", subject.Name, err)
		}
	}
	return nil
}

// replaceNodeKeys is ensureNode, with a new key for each certificate that another authority has issued.
func (a *authority) replaceNodeKeys(nodeDirectory string, subject Subject) error {
	var stalePaths []string
	identity := PeerIdentity{authorities: []*ecdsa.PublicKey{&a.key.PublicKey}}
	if identity.readKeyPair(nodeDirectory, subject.Name) != nil {
		stalePaths = append(stalePaths, filepath.Join(nodeDirectory, peerKeyFile))
	}
	if _, err := readTLSKeyPair(nodeDirectory, subject.Name, a.certificate); err != nil {
		stalePaths = append(stalePaths, filepath.Join(nodeDirectory, tlsKeyFile))
	}
	for _, path := range stalePaths {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	_, err := a.ensureNode(nodeDirectory, subject)
	return err
}

// Finish drops the secrets that Switch has replaced, and with the old authority the keys of removed nodes.
func (r Rotation) Finish() error {
	check := func(secret rotatedSecret, lists secretLists) error {
		isInUse := secret.privateFile == "" || len(lists.others) > 0 || !isMissing(r.getPath(secret.privateFile))
		if !lists.isFirst || !isInUse {
			return errors.New("'sheaf credentials rotate switch' is incomplete; run it")
		}
		if secret.listFile == authorityCertificateFile {
			return r.checkNodesAreReissued()
		}
		return nil
	}
	err := r.visitPendingSecrets(check, func(secret rotatedSecret, lists secretLists) error {
		if secret.listFile != authorityCertificateFile {
			return writeFile(r.getPath(secret.listFile), lists.next)
		}
		if err := r.deleteRevokedNodeKeys(); err != nil {
			return err
		}
		foreign, err := encodeForeignCertificates(r.getPath(secret.listFile), r.ClusterID)
		if err != nil {
			return err
		}
		return writeFile(r.getPath(secret.listFile), slices.Concat(lists.next, foreign))
	})
	if err != nil {
		return err
	}
	// A part of next/ would make the next Prepare take a secret that is in use for a new one.
	finishedPath := r.getPath(nextDirectory + ".finished")
	return errors.Join(os.RemoveAll(finishedPath), os.Rename(r.getPath(nextDirectory), finishedPath), os.RemoveAll(finishedPath))
}

// checkNodesAreReissued finds a node that the topology file of Switch has lacked.
func (r Rotation) checkNodesAreReissued() error {
	authorities, err := readAuthorityCertificates(r.getPath(nextDirectory), r.ClusterID)
	if err != nil {
		return err
	}
	identity := PeerIdentity{authorities: []*ecdsa.PublicKey{authorities[0].PublicKey.(*ecdsa.PublicKey)}}
	for _, subject := range r.Subjects {
		if identity.readKeyPair(getNodeDirectory(r.Directory, subject.Name), subject.Name) != nil {
			return fmt.Errorf("node %q has no certificate of the new authority; repeat 'sheaf credentials rotate switch'", subject.Name)
		}
	}
	return nil
}

// deleteRevokedNodeKeys deletes the files that the old authority has issued to nodes other than Subjects, so that a node which is
// added under such a name gets new keys.
func (r Rotation) deleteRevokedNodeKeys() error {
	authorities, err := readAuthorityCertificates(r.getPath(nextDirectory), r.ClusterID)
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(r.getPath(nodesDirectory))
	if err != nil {
		return err
	}
	isSubjectDirectory := map[string]bool{}
	for _, subject := range r.Subjects {
		isSubjectDirectory[getNodeDirectory(r.Directory, subject.Name)] = true
	}
	for _, entry := range entries {
		nodeDirectory := filepath.Join(r.Directory, nodesDirectory, entry.Name())
		if isSubjectDirectory[nodeDirectory] || !hasKeysOfOtherAuthority(nodeDirectory, authorities[0]) {
			continue
		}
		// The TLS certificate is last, so that a repeat after a crash finds the rest.
		for _, file := range []string{peerKeyFile, tlsKeyFile, peerCertificateFile, tlsCertificateFile} {
			if err := os.RemoveAll(filepath.Join(nodeDirectory, file)); err != nil {
				return err
			}
		}
		_ = os.Remove(nodeDirectory) // It stays if it holds other files.
	}
	return nil
}

func copyFile(sourcePath, targetPath string) error {
	content, err := os.ReadFile(sourcePath)
	if err != nil {
		return err
	}
	return writeFile(targetPath, content)
}
