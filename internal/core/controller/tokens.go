package controller

import (
	"fmt"
	"slices"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/access"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// RevocationAction is the AuditRecord.Action of a revocation, whose Detail is the token's name.
const RevocationAction = "token revoke"

// examineTokenCreation is complete once the state has a token with the same name and hash.
func (c *Controller) examineTokenCreation(token access.Token) (next *clusterstate.State, detail string, err error) {
	if err := c.state.ClusterVersion.Require(version.NamedTokens); err != nil {
		return nil, "", fmt.Errorf("%w: %w", ErrImpossible, err)
	}
	if existing := c.state.Tokens.FindByName(token.Name); existing != nil && existing.Hash == token.Hash {
		return nil, "", nil
	}
	next = c.state.BeginRevision()
	token.Revision, token.CreatedAt = next.Revision, c.getWallTime()
	next.Tokens, err = next.Tokens.Add(&token)
	if err != nil {
		return nil, "", fmt.Errorf("%w: %w", ErrImpossible, err)
	}
	return next, "", nil
}

// examineRevocation tells a repeated command from a mistyped name by the audit trail.
func (c *Controller) examineRevocation(name string) (next *clusterstate.State, detail string, err error) {
	if err := c.state.ClusterVersion.Require(version.NamedTokens); err != nil {
		return nil, "", fmt.Errorf("%w: %w", ErrImpossible, err)
	}
	if c.state.Tokens.FindByName(name) != nil {
		next = c.state.BeginRevision()
		next.Tokens = next.Tokens.Remove(name, next.Revision)
		return next, "", nil
	}
	isRevocation := func(entry *clusterstate.AuditEntry) bool {
		return entry.Action == RevocationAction && entry.Detail == name
	}
	if !slices.ContainsFunc(c.state.AuditTrail, isRevocation) {
		return nil, "", fmt.Errorf("%w: no token is named %.80q; 'sheaf token list' shows the names", ErrImpossible, name)
	}
	return nil, "", nil
}

// listLaggingNodes returns the other nodes whose latest datagram has shown an earlier revision.
func (c *Controller) listLaggingNodes(revision uint64) (lagging []*topology.Peer) {
	local := c.Host.Topology()
	for _, node := range local.Nodes {
		if node != local.Self && c.Link.GetPeer(node.ID).Revision < revision {
			lagging = append(lagging, node)
		}
	}
	return lagging
}

// pingLaggingNodes shows them the revision even if a failed node separates them from the tree that spreads it.
func (c *Controller) pingLaggingNodes(revision uint64) {
	for _, node := range c.listLaggingNodes(revision) {
		c.Link.Send(c.Link.GetPeer(node.ID), wire.ClassCommit, []byte{byte(wire.TypePing)})
	}
}

func (c *Controller) describeSpread(revision uint64) string {
	lagging := c.listLaggingNodes(revision)
	if len(lagging) == 0 {
		return ""
	}
	return "not yet known to " + describeNodes(lagging)
}
