package topology

import (
	"fmt"
	"strconv"
)

// identityLength is the number of hexadecimal digits in a cluster's identity.
const identityLength = 16

// FormatIdentity returns the cluster identity that operators see for Local.Origin, or "" for 0.
func FormatIdentity(origin uint64) string {
	if origin == 0 {
		return ""
	}
	return fmt.Sprintf("%0*x", identityLength, origin)
}

// ParseIdentity is the inverse of FormatIdentity. It refuses "", and a text that has lost a digit.
func ParseIdentity(text string) (origin uint64, err error) {
	origin, err = strconv.ParseUint(text, 16, 64)
	if err != nil || origin == 0 || len(text) != identityLength {
		return 0, fmt.Errorf("the identity is %.40q, expected the %d hexadecimal digits that 'sheaf status' shows", text, identityLength)
	}
	return origin, nil
}
