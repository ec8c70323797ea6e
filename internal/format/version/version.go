// Package version defines the cluster version, which says what a node may store and send.
//
// During a rolling upgrade a cluster mixes releases, and may go back to any that supports its version. That version stays
// until 'sheaf cluster finalize-upgrade' commits a revision of the cluster state with Highest.
//
//	version   first release   peer protocol   stored format
//	5         6f7d712         4               5
//	6         0971154d        5               6
//	7         this one        6               7
//
// Invariants:
//
//  1. A node emits an encoding, or acts on a meaning, only if the version that it has installed supports the Feature.
//  2. A node decodes every encoding up to Highest at any time, since a peer may install the finalization before it does.
//  3. The version never falls within one history of the cluster state.
package version

import "fmt"

// Cluster is a cluster version. It is 0, and supports no feature, on a node without a cluster state.
type Cluster uint8

const (
	// Lowest is the version of the earliest release with which a cluster can be mixed.
	Lowest Cluster = 5
	// Highest is the version of this release, at which a new cluster starts.
	Highest Cluster = 7
)

// Supports reports whether a cluster at version c may use feature.
func (c Cluster) Supports(feature Feature) bool { return c >= feature.Since }

// Require returns an *UnsupportedError unless c supports feature.
func (c Cluster) Require(feature Feature) error {
	if c.Supports(feature) {
		return nil
	}
	return &UnsupportedError{Feature: feature, Actual: c}
}

// UnsupportedError refuses a request for a feature before the finalization. The API reports it as failed_precondition.
type UnsupportedError struct {
	Feature Feature
	Actual  Cluster
}

func (e *UnsupportedError) Error() string {
	if e.Actual == 0 {
		return fmt.Sprintf("cluster version %d is required for %s, and the node has no cluster state yet", e.Feature.Since, e.Feature.Name)
	}
	return fmt.Sprintf("cluster version %d is required for %s, and the cluster is at version %d; upgrade every machine, then run "+
		"'sheaf cluster finalize-upgrade'", e.Feature.Since, e.Feature.Name, e.Actual)
}
