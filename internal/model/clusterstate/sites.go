package clusterstate

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// checkSitesSupported also refuses a single site, since the property makes a node of the previous release exit.
func checkSitesSupported(file *topology.File, clusterVersion version.Cluster) error {
	if !file.DeclaresSites() {
		return nil
	}
	return clusterVersion.Require(version.Sites)
}
