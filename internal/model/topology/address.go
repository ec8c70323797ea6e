package topology

import (
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// hostNamePattern matches a DNS name. The last label is not a number, so a mistyped IPv4 address
// does not pass as a name.
var hostNamePattern = regexp.MustCompile(`^([\w-]+\.)*[\w-]*[A-Za-z][\w-]*\.?$`)

// normalizeAddress validates a host:port address and returns a form that is equal for equal addresses.
func normalizeAddress(address string) (string, error) {
	host, portText, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("is %q, expected host:port", address)
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || port == 0 {
		return "", fmt.Errorf("has port %q, expected 1 to 65535", portText)
	}
	ip, err := netip.ParseAddr(host)
	switch {
	case err == nil && (ip.IsUnspecified() || ip.IsMulticast()):
		return "", fmt.Errorf("has host %q, expected a unicast address that other machines can reach", host)
	case err == nil:
		host = ip.Unmap().String()
	case !hostNamePattern.MatchString(host):
		return "", fmt.Errorf("has host %q, expected an IP address or a host name", host)
	}
	return net.JoinHostPort(strings.ToLower(host), strconv.FormatUint(port, 10)), nil
}

// IsLoopbackAddress reports whether the host of a host:port address is a loopback IP address or
// "localhost". It resolves no name, so the answer cannot change while a node runs.
func IsLoopbackAddress(address string) bool {
	host, _, err := net.SplitHostPort(address)
	if err != nil {
		return false
	}
	ip, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || (err == nil && ip.IsLoopback())
}

// IsLoopback reports whether every peer and client address is a loopback address.
func (f *File) IsLoopback() bool {
	return !slices.ContainsFunc(f.Nodes, func(node NodeSpec) bool {
		return !IsLoopbackAddress(node.PeerAddress) || !IsLoopbackAddress(node.ClientAddress)
	})
}

// IsLoopback reports whether every peer and client address is a loopback address.
func (t *Topology) IsLoopback() bool { return t.File.IsLoopback() }

// IsLoopback reports whether every peer and client address of the cluster is a loopback address.
func (l *Local) IsLoopback() bool {
	return !slices.ContainsFunc(l.Nodes, func(node *Peer) bool {
		return !IsLoopbackAddress(node.PeerAddress) || !IsLoopbackAddress(node.ClientAddress)
	})
}

// FileNodes holds the nodes of a node's topology file. The zero value lists none.
type FileNodes struct {
	Generation uint64
	NodesByID  map[NodeID]*Peer
}

// Select returns the nodes, whose addresses may be about to be applied, or nil once local has a later generation.
func (f FileNodes) Select(local *Local) map[NodeID]*Peer {
	if f.Generation < local.Generation {
		return nil
	}
	return f.NodesByID
}
