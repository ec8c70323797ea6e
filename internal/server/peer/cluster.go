package peer

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// clusterHeader holds the calling node's Cluster, and then an element of latchSuffixes. A release that lacks the version of
	// that suffix reads no origin, and so refuses a call for a tile, but still answers a survey.
	clusterHeader = "Sheaf-Cluster"
	// maxVersionHeader holds the highest cluster version that the caller supports. That of version.Lowest omits it.
	maxVersionHeader = "Sheaf-Max-Cluster-Version"
)

// latchSuffixes is indexed by the version of the caller's version.Latch.
var latchSuffixes = [version.Highest + 1]string{6: "/finalized", 7: "/finalized-7"}

// Cluster identifies the cluster of a node. Origin is 0 until the node has a cluster state.
type Cluster struct {
	Name   string
	Origin uint64
}

// GetCluster returns the cluster of local's node.
func GetCluster(local *topology.Local) Cluster { return Cluster{local.ClusterID, local.Origin} }

func (c Cluster) String() string { return fmt.Sprintf("%s/%016x", url.PathEscape(c.Name), c.Origin) }

func setCluster(header http.Header, own Cluster, latch *version.Latch) {
	value := own.String()
	if latch != nil {
		value += latchSuffixes[latch.GetVersion()]
	}
	header.Set(clusterHeader, value)
	header.Set(maxVersionHeader, strconv.Itoa(int(version.Highest)))
}

// ReadOutdatedVersion returns the highest cluster version that the caller supports, if that is a node of an earlier release.
func ReadOutdatedVersion(header http.Header) (maxVersion version.Cluster, isOutdated bool) {
	if header.Get(clusterHeader) == "" {
		return 0, false
	}
	number, _ := strconv.ParseUint(header.Get(maxVersionHeader), 10, 8)
	maxVersion = max(version.Cluster(number), version.Lowest)
	return maxVersion, maxVersion < version.Highest
}

// ReadCluster returns the cluster of the caller, if that is a node. A malformed part is read as its zero value.
func ReadCluster(header http.Header) (caller Cluster, isNode bool) {
	name, origin, isNode := strings.Cut(header.Get(clusterHeader), "/")
	if isNode {
		caller.Name, _ = url.PathUnescape(name)
		if index := strings.IndexByte(origin, '/'); index >= 0 && slices.Contains(latchSuffixes[:], origin[index:]) {
			origin = origin[:index]
		}
		caller.Origin, _ = strconv.ParseUint(origin, 16, 64)
	}
	return caller, isNode
}
