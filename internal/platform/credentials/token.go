package credentials

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"path/filepath"
)

// Access is what a token permits. Each level includes the lower ones.
type Access uint8

// The access levels.
const (
	AccessNone Access = iota
	AccessRead
	AccessWrite
	accessCount
)

// String returns the name of the level, which is also the stem of its file names.
func (a Access) String() string { return [...]string{"none", "read", "write"}[a] }

func (a Access) getTokenPath(directory string) string {
	return filepath.Join(directory, a.String()+".token")
}

func (a Access) getHashPath(directory string) string {
	return filepath.Join(directory, a.String()+".sha256")
}

// ensureToken creates the token of one level and its hash. A hash with no token is kept: the
// operator may have moved the token elsewhere, and a new one would lock its holders out.
func ensureToken(directory string, access Access) error {
	tokenPath, hashPath := access.getTokenPath(directory), access.getHashPath(directory)
	if !isMissing(hashPath) {
		return nil
	}
	if isMissing(tokenPath) {
		token := fmt.Appendf(nil, "sheaf_%s_%s\n", access, hex.EncodeToString(generateKey()))
		if err := writeFile(tokenPath, token); err != nil {
			return err
		}
	}
	token, err := readText(tokenPath)
	if err != nil {
		return err
	}
	hash := sha256.Sum256(token)
	return writeHexKey(hashPath, hash[:])
}
