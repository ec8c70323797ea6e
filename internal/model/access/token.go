// Package access defines what a bearer token permits: its role, its scope, and the set of a cluster's named tokens.
package access

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Role is what a token permits. Each role includes the lower ones. The numbers are part of the stored format.
type Role uint8

// The roles.
const (
	RoleNone Role = iota
	RoleRead
	RoleWrite
	RoleAdmin
	RoleCount
)

var roleNames = [RoleCount]string{"none", "read", "write", "admin"}

// String returns the name of the role. It is also the name of the role's token in a credentials directory.
func (r Role) String() string { return roleNames[r] }

// ParseRole accepts the names of all roles but RoleNone.
func ParseRole(name string) (Role, error) {
	index := slices.Index(roleNames[:], name)
	if index <= 0 {
		return RoleNone, fmt.Errorf("the role is %.80q, expected read, write or admin", name)
	}
	return Role(index), nil
}

// Hash is the SHA-256 of a token's secret. A secret has 256 random bits, so it needs no salt.
type Hash [32]byte

// Token describes one token, without its secret. It is immutable once it is shared.
type Token struct {
	Name string
	Role Role
	// Scope is nil for a token that applies to every tile.
	Scope *Scope
	// Revision is the one of the cluster state that created the token. It is 0, like Hash and CreatedAt, unless the token is a named one.
	Revision  uint64
	Hash      Hash
	CreatedAt time.Time
}

// maxNameBytes bounds what a write or an entry of the history records of its token.
const maxNameBytes = 64

// Validate checks a named token that is about to be created.
func (t *Token) Validate() error {
	switch {
	case t.Name == "" || len(t.Name) > maxNameBytes || slices.ContainsFunc([]byte(t.Name), isInvalidNameByte):
		return fmt.Errorf("the token's name is %.80q, expected 1 to %d ASCII letters, digits and characters of \"-_.@:/\"", t.Name, maxNameBytes)
	case slices.Contains(roleNames[:], t.Name):
		return fmt.Errorf("the name %q is reserved for the tokens of the credentials directory", t.Name)
	case t.Role == RoleNone || t.Role >= RoleCount:
		return fmt.Errorf("the role is %d, expected read, write or admin", t.Role)
	case t.Scope != nil && t.Role == RoleAdmin:
		return errors.New("an admin token cannot be limited to tiles, because it could create a token without the limit")
	case t.Scope != nil && len(t.Scope.Tiles)+len(t.Scope.Labels) > MaxScopeSize:
		return fmt.Errorf("the token lists %d tiles and labels, expected at most %d; give the tiles a common label",
			len(t.Scope.Tiles)+len(t.Scope.Labels), MaxScopeSize)
	}
	return nil
}

func isInvalidNameByte(character byte) bool {
	isAlphanumeric := 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z' || '0' <= character && character <= '9'
	return !isAlphanumeric && !slices.Contains([]byte("-_.@:/"), character)
}
