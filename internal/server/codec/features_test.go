package codec

import (
	"testing"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func TestFeatureIsRefusedForGoodOnlyAtAKnownVersion(t *testing.T) {
	for clusterVersion, expected := range map[version.Cluster]connect.Code{0: connect.CodeUnavailable, version.Lowest: connect.CodeFailedPrecondition} {
		local := new(topology.Local)
		local.ClusterVersion = clusterVersion
		if actual, _ := ClassifyError(RequireFeature(local, version.DistrictWatches)); actual != expected {
			t.Errorf("the code at version %d is %v, expected %v", clusterVersion, actual, expected)
		}
	}
}
