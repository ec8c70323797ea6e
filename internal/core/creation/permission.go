package creation

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

var errNotRequested = errors.New("if the cluster is new, start it with --bootstrap or run 'sheaf cluster init'; otherwise check --data-dir")

// checkPermission returns why the nodes of previousVotes may not create a cluster, or nil.
//
// A node on a wrong, empty directory answers like one whose cluster was deleted on purpose, and a --bootstrap that was left in a
// unit file looks like one that was just typed. Only the operator can tell, so the flag creates only the first cluster of its hosts:
//
//	the hosts' records    the creation needs
//	none                  --bootstrap on one node, or Init
//	any                   an Init that names every recorded cluster
//
// The new cluster replaces the records, so a repetition of that Init cannot give up the new cluster too. The logs of a release
// without a cluster state need no permission, because the new cluster keeps them.
func (c *Creator) checkPermission() error {
	merged := mergeVotes(c.previousVotes)
	if merged.HasOldData {
		return nil
	}
	names := c.listNames(func(node *topology.Peer) bool {
		origin := c.previousVotes[node.ID].RecordedOrigin
		return origin != 0 && !slices.Contains(c.abandonedOrigins, origin)
	})
	if names != "" {
		return fmt.Errorf("%s last ran in a cluster whose data may still exist, so check --data-dir and the mounts; "+
			"to give up that data and create an empty cluster, run 'sheaf cluster init --abandon %s'", names, c.listRecordedIdentities())
	}
	if !merged.Bootstraps && c.finishInit == nil {
		return errNotRequested
	}
	return nil
}

// listRecordedIdentities returns the value of --abandon for previousVotes.
func (c *Creator) listRecordedIdentities() string {
	var identities []string
	for _, v := range c.previousVotes {
		if v.RecordedOrigin != 0 {
			identities = append(identities, topology.FormatIdentity(v.RecordedOrigin))
		}
	}
	slices.Sort(identities)
	return strings.Join(slices.Compact(identities), ",")
}
