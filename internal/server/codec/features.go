package codec

import (
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// RequireFeature refuses a read that needs feature. A node without a cluster state cannot tell, so its refusal is transient.
func RequireFeature(local *topology.Local, feature version.Feature) error {
	err := local.ClusterVersion.Require(feature)
	switch {
	case err == nil:
		return nil
	case local.ClusterVersion == 0:
		return newRefusal(node.CodeUnavailable, "%v", err)
	default:
		return newRefusal(node.CodeFailedPrecondition, "%v", err)
	}
}
