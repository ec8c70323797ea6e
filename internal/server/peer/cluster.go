package peer

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// clusterHeader holds the calling node's Cluster, and then finalizedSuffix if its version.Latch is set. The previous release
	// reads no origin from that, and so refuses a call for a tile, but still answers a survey.
	clusterHeader   = "Sheaf-Cluster"
	finalizedSuffix = "/finalized"
	// maxVersionHeader holds the highest cluster version that the caller supports. The previous release omits it.
	maxVersionHeader = "Sheaf-Max-Cluster-Version"
)

// Cluster identifies the cluster of a node. Origin is 0 until the node has a cluster state.
type Cluster struct {
	Name   string
	Origin uint64
}

// GetCluster returns the cluster of local's node.
func GetCluster(local *topology.Local) Cluster { return Cluster{local.ClusterID, local.Origin} }

func (c Cluster) String() string { return fmt.Sprintf("%s/%016x", url.PathEscape(c.Name), c.Origin) }

func setCluster(header http.Header, own Cluster, isLatched bool) {
	value := own.String()
	if isLatched {
		value += finalizedSuffix
	}
	header.Set(clusterHeader, value)
	header.Set(maxVersionHeader, strconv.Itoa(int(version.Highest)))
}

// IsOutdatedCaller reports that the caller is a node of the previous release.
func IsOutdatedCaller(header http.Header) bool {
	return header.Get(clusterHeader) != "" && header.Get(maxVersionHeader) == ""
}

// ReadCluster returns the cluster of the caller, if that is a node. A malformed part is read as its zero value.
func ReadCluster(header http.Header) (caller Cluster, isNode bool) {
	name, origin, isNode := strings.Cut(header.Get(clusterHeader), "/")
	if isNode {
		caller.Name, _ = url.PathUnescape(name)
		caller.Origin, _ = strconv.ParseUint(strings.TrimSuffix(origin, finalizedSuffix), 16, 64)
	}
	return caller, isNode
}
