package server

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// K279.
func TestWriteFeatureIsUnavailableAtAnOwnerThatMissesTheFinalization(t *testing.T) {
	for clusterVersion, expected := range map[version.Cluster]connect.Code{
		version.Lowest: connect.CodeFailedPrecondition, version.Highest: connect.CodeUnavailable,
	} {
		t.Run(expected.String(), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				c := startClusterWithOptions(t, clusterOptions{configure: func(config *node.Config) { config.InitialClusterVersion = version.Lowest }})
				// Only the servers of the other nodes learn the version, so the event loop of east stays unfinalized.
				for _, other := range []*testNode{c.west, c.central} {
					finalized := *other.owners.Topology()
					finalized.ClusterVersion = clusterVersion
					other.owners.SetTopology(&finalized)
				}
				for _, feature := range []string{`"checkOnly": true, "precondition": {}`, `"value": {"text": "a"}, "observedAtMs": "1000"`} {
					request := `{"tile": "east", "writes": [{"strip": "east-bridge", "field": "note", "key": "k", ` + feature + `}]}`
					c.east.callJSON(t, "Write", request).checkRefusal(t, expected, "finalize-upgrade")
					c.west.callJSON(t, "Write", request).checkRefusal(t, expected, "finalize-upgrade")
				}
			})
		})
	}
}
