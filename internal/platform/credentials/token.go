package credentials

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"path/filepath"

	"github.com/sarnhold-transit/sheafstore/internal/model/access"
)

func getTokenPath(directory string, role access.Role) string {
	return filepath.Join(directory, role.String()+".token")
}

func getHashPath(directory string, role access.Role) string {
	return filepath.Join(directory, role.String()+".sha256")
}

// isOptionalHashFile reports that the file is admin.sha256 and is missing, as in a directory of the release 6f7d712.
func isOptionalHashFile(directory string, role access.Role) bool {
	return role == access.RoleAdmin && isMissing(getHashPath(directory, role))
}

// ensureToken creates the token of one role and its hash. A hash with no token is kept: the
// operator may have moved the token elsewhere, and a new one would lock its holders out.
func ensureToken(directory string, role access.Role) error {
	tokenPath, hashPath := getTokenPath(directory, role), getHashPath(directory, role)
	if !isMissing(hashPath) {
		return nil
	}
	if isMissing(tokenPath) {
		token := fmt.Appendf(nil, "sheaf_%s_%s\n", role, hex.EncodeToString(generateKey()))
		if err := writeFile(tokenPath, token); err != nil {
			return err
		}
	}
	token, err := readText(tokenPath)
	if err != nil {
		return err
	}
	return writeHexKey(hashPath, sha256.Sum256(token))
}

// HasAdminToken reports whether directory holds admin.token.
func HasAdminToken(directory string) bool {
	return !isMissing(getTokenPath(directory, access.RoleAdmin))
}
