package access

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

// Bearer is the text of a named token:
//
//	sheaf_ORIGIN_REVISION_SECRET      16 hexadecimal digits, a decimal number, 64 hexadecimal digits
//
// Origin and Revision tell a node that does not know the token why: it is another cluster's, it has been revoked, or the
// node itself lacks that revision. Only in the last case may another node accept it.
type Bearer struct {
	Origin, Revision uint64
	Secret           string
}

const (
	bearerPrefix = "sheaf_"
	secretBytes  = 32
	originDigits = 16
)

// GenerateSecret returns a random Bearer.Secret.
func GenerateSecret() string {
	secret := make([]byte, secretBytes)
	rand.Read(secret) // documented never to fail
	return hex.EncodeToString(secret)
}

// HashSecret returns what a cluster stores of a secret.
func HashSecret(secret string) Hash { return sha256.Sum256([]byte(secret)) }

func (b Bearer) String() string {
	return fmt.Sprintf("%s%016x_%d_%s", bearerPrefix, b.Origin, b.Revision, b.Secret)
}

// ParseBearer reports false unless text has the form of a named token.
func ParseBearer(text string) (bearer Bearer, isNamed bool) {
	rest, hasPrefix := strings.CutPrefix(text, bearerPrefix)
	origin, rest, _ := strings.Cut(rest, "_")
	revision, secret, _ := strings.Cut(rest, "_")
	if !hasPrefix || len(origin) != originDigits || len(secret) != 2*secretBytes {
		return Bearer{}, false
	}
	var originErr, revisionErr error
	bearer.Secret = secret
	bearer.Origin, originErr = strconv.ParseUint(origin, 16, 64)
	bearer.Revision, revisionErr = strconv.ParseUint(revision, 10, 64)
	return bearer, originErr == nil && revisionErr == nil
}
