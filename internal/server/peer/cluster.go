package peer

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// clusterHeader holds the calling node's Cluster.
const clusterHeader = "Sheaf-Cluster"

// Cluster identifies the cluster of a node. Origin is 0 until the node has a cluster state.
type Cluster struct {
	Name   string
	Origin uint64
}

// GetCluster returns the cluster of local's node.
func GetCluster(local *topology.Local) Cluster { return Cluster{local.ClusterID, local.Origin} }

func (c Cluster) String() string { return fmt.Sprintf("%s/%016x", url.PathEscape(c.Name), c.Origin) }

// ReadCluster returns the cluster of the caller, if that is a node. A malformed part is read as its zero value.
func ReadCluster(header http.Header) (caller Cluster, isNode bool) {
	name, origin, isNode := strings.Cut(header.Get(clusterHeader), "/")
	if isNode {
		caller.Name, _ = url.PathUnescape(name)
		caller.Origin, _ = strconv.ParseUint(origin, 16, 64)
	}
	return caller, isNode
}
