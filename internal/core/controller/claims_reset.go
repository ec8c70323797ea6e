package controller

import (
	"fmt"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
)

// examineClaimsReset is complete once a revision after afterRevision has reset the claims.
func (c *Controller) examineClaimsReset(afterRevision uint64) (next *clusterstate.State, detail string, err error) {
	if err := c.state.ClusterVersion.Require(version.Claims); err != nil {
		return nil, "", fmt.Errorf("%w: %w", ErrImpossible, err)
	}
	if c.state.IsRestoring() {
		return nil, "", fmt.Errorf("%w: %s", ErrImpossible, c.state.Restore.Describe())
	}
	if c.state.ClaimsReset.Revision <= afterRevision {
		next = c.state.BeginRevision()
		next.ResetClaims()
	}
	return next, "", nil
}
