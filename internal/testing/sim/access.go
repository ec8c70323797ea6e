package sim

import (
	"fmt"
	"reflect"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// revisionID tells apart the revisions of one number in two histories.
type revisionID struct {
	origin, revision, controllerEpoch uint64
	controller                        topology.NodeID
}

// accessSections holds the parts of a cluster state that each node assembles from the increments that it has received.
type accessSections struct {
	tokens *access.Set
	trail  clusterstate.AuditTrail
	tiles  clusterstate.Withdrawals
}

// checkAccessSections requires that all nodes have the same sections at one revision, by whichever deltas they reached it.
func (c *Cluster) checkAccessSections(n *Node, state *clusterstate.State) {
	if state == nil {
		return
	}
	id := revisionID{state.Origin, state.Revision, state.ControllerEpoch, state.Controller}
	actual := accessSections{state.Tokens, state.AuditTrail, state.Withdrawals}
	if expected, isKnown := c.accessSections[id]; !isKnown {
		c.accessSections[id] = actual
	} else if !reflect.DeepEqual(actual, expected) {
		c.Failf("%s has %d tokens and %d entries of the audit trail at revision %d, and another node has %d and %d, or other ones, or other withdrawn tiles",
			n, len(actual.tokens.List()), len(actual.trail), state.Revision, len(expected.tokens.List()), len(expected.trail))
	}
}

// CreateToken starts 'sheaf token create'.
func (c *Cluster) CreateToken(name string) *Operation {
	token := &access.Token{Name: name, Role: access.RoleWrite, Hash: access.HashSecret(fmt.Sprint(c.now))}
	return c.Control(controller.Command{CreateToken: token, Record: &controller.AuditRecord{Action: "token create", Detail: name}})
}

// RevokeToken starts 'sheaf token revoke'.
func (c *Cluster) RevokeToken(name string) *Operation {
	return c.Control(controller.Command{RevokeToken: name, Record: &controller.AuditRecord{Action: controller.RevocationAction, Detail: name}})
}
