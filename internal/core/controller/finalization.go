package controller

import (
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// examineFinalization returns the revision that raises the cluster version, or nil if that is the highest.
func (c *Controller) examineFinalization() (next *clusterstate.State) {
	if c.state.ClusterVersion == version.Highest {
		return nil
	}
	next = c.state.BeginRevision()
	next.ClusterVersion = version.Highest
	return next
}
