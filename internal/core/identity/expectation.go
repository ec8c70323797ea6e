package identity

import (
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// refetchInterval limits how often an empty node downloads a state that it has refused.
	refetchInterval = 5 * time.Second
	// founderTimeout is how long a founder refuses other clusters. It cannot tell whether the creation that it took part in has completed.
	founderTimeout = 30 * time.Second
)

// Expectation is what an empty node knows of its cluster from outside its topology file, which may be another cluster's.
type Expectation struct {
	// Origin is 0 if the node may join any cluster.
	Origin uint64
	// IsPinned reports that the operator has named Origin. Otherwise it is that of the cluster which last ran on this host.
	IsPinned bool
}

// GetRecordedOrigin returns the origin of the cluster that last ran on this host, or 0 if there is none or the operator has named one.
func (e Expectation) GetRecordedOrigin() uint64 {
	if e.IsPinned {
		return 0
	}
	return e.Origin
}

// Expect sets the cluster that the node may join.
func (j *Judge) Expect(expectation Expectation) { j.expectation = expectation }

// CheckCreation returns why the node takes no part in the creation of a cluster, or nil.
func (j *Judge) CheckCreation() error {
	if !j.expectation.IsPinned {
		return nil
	}
	return fmt.Errorf("the node runs with --identity %s, so it joins only that cluster and creates none", topology.FormatIdentity(j.expectation.Origin))
}

// MayFetchFirstState is false for a while after MayJoin has refused a cluster.
func (j *Judge) MayFetchFirstState() bool { return j.clock.Now >= j.nextFetchAt }

// PermitFetch ends that wait.
func (j *Judge) PermitFetch() { j.nextFetchAt = 0 }

// MayJoin reports whether the empty node may install a state of origin. isFounder reports that the node has taken part in
// the creation of that cluster, for which the operator has given up the recorded one. hasFoundedOther reports that it has
// taken part in that of another instead. If it joined the cluster of a peer's wrong directory, it would have to be wiped,
// and would then be no witness for its own.
func (j *Judge) MayJoin(origin uint64, isFounder, hasFoundedOther bool) bool {
	switch expected := j.expectation; {
	case origin == expected.Origin, isFounder && !expected.IsPinned:
		return true
	case expected.Origin != 0:
	case !hasFoundedOther, j.founderDeadline != 0 && j.clock.Now >= j.founderDeadline:
		return true
	case j.founderDeadline == 0:
		j.founderDeadline = j.clock.Now + founderTimeout
	}
	j.unexpectedOrigin, j.nextFetchAt = origin, j.clock.Now+refetchInterval
	return false
}

// DescribeJoinWait returns why the expectation keeps the node empty, or "".
func (j *Judge) DescribeJoinWait() string {
	actual, expected := topology.FormatIdentity(j.unexpectedOrigin), topology.FormatIdentity(j.expectation.Origin)
	switch {
	case actual == "" && j.expectation.IsPinned:
		return fmt.Sprintf("the node has no cluster state, and joins only the cluster of --identity %s; start its other nodes, "+
			"apply a topology that has this node, or repair the network", expected)
	case actual == "":
		return ""
	case expected == "":
		return fmt.Sprintf("a peer runs the cluster %s, which is not the one that this node has helped to create; check that peer's --data-dir, "+
			"or wait %v for this node to join it", actual, founderTimeout)
	case j.expectation.IsPinned:
		return fmt.Sprintf("the topology file leads to another cluster: its identity is %s, expected --identity %s; check --topology", actual, expected)
	default:
		return fmt.Sprintf("the topology file leads to another cluster than the one that last ran here: its identity is %s, expected %s; "+
			"check --topology, and if it is right, restart with --identity %[1]s", actual, expected)
	}
}
