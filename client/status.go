package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// surveyTimeoutFactor covers a survey's two waves, each of which waits longer at every level of its tree.
const surveyTimeoutFactor = 8

// GetTopology returns the latest topology that the client has fetched, and asks a node only if it has
// none with all tiles. Its placements and owners may have changed since. The caller must not modify the result.
func (c *Client) GetTopology(ctx context.Context) (*sheafv1.GetTopologyResponse, error) {
	c.router.selection.selectAll()
	topology, err := c.GetTopologyOutline(ctx)
	// A refresh may join one that has selected tiles.
	for err == nil && topology.OmitsTiles {
		if err := c.router.refresh(ctx); err != nil {
			return nil, err
		}
		topology = c.router.latestReply.Load().topology
	}
	return topology, err
}

// GetTopologyOutline is GetTopology for a caller that needs no tile and no overlap. In a large cluster it costs far less.
func (c *Client) GetTopologyOutline(ctx context.Context) (*sheafv1.GetTopologyResponse, error) {
	if c.router.table.Load().topology == nil {
		if err := c.router.refresh(ctx); err != nil {
			return nil, err
		}
	}
	return c.router.table.Load().topology, nil
}

// GetAddress returns the address to which the tile's calls go now: that of its owner, or of a proxy.
func (c *Client) GetAddress(ctx context.Context, tile string) (string, error) {
	route, err := c.router.resolveTile(ctx, tile)
	if err != nil {
		return "", err
	}
	return route.target.Load().address, nil
}

// GetNodeStatus asks the node at address, in a single attempt.
func (c *Client) GetNodeStatus(ctx context.Context, address string) (*sheafv1.GetNodeStatusResponse, error) {
	return callWithTimeout(ctx, c.config.ResponseTimeout, func(ctx context.Context) (*sheafv1.GetNodeStatusResponse, error) {
		return c.Service(address).GetNodeStatus(ctx, &sheafv1.GetNodeStatusRequest{})
	})
}

// largeSurveyAllowance covers two waves of a cluster with thousands of tiles, whose nodes may need many steps for their overlaps.
const largeSurveyAllowance = 20 * time.Second

// GetClusterStatus has a reachable node survey the cluster. A nil
// request selects the defaults.
func (c *Client) GetClusterStatus(ctx context.Context, request *sheafv1.GetClusterStatusRequest) (*sheafv1.GetClusterStatusResponse, error) {
	if request == nil {
		request = &sheafv1.GetClusterStatusRequest{}
	}
	surveyFrom := func(address string) (*sheafv1.GetClusterStatusResponse, error) {
		timeout := surveyTimeoutFactor*toDuration(request.TimeoutMs) + c.config.ResponseTimeout
		if isLargeTopology(c.router.latestReply.Load().topology) && !request.NodesOnly {
			timeout += largeSurveyAllowance
		}
		return callWithTimeout(ctx, timeout,
			func(ctx context.Context) (*sheafv1.GetClusterStatusResponse, error) {
				return c.Service(address).GetClusterStatus(ctx, request)
			})
	}
	return callWithRetries(ctx, c, nil, func(*target) (*sheafv1.GetClusterStatusResponse, error) {
		// The refresh finds a node that answers now, and so avoids waiting for one that is paused.
		if err := c.router.refresh(ctx); err != nil {
			return nil, err
		}
		surveyor := c.router.latestReply.Load()
		status, err := surveyFrom(surveyor.address)
		if address := findNewerNode(surveyor.topology, status); address != "" {
			return surveyFrom(address)
		}
		return status, err
	})
}

// findNewerNode returns the address of the node of status with the highest generation, if that is above
// the surveyor's. The surveyor then does not know the nodes that were added or moved.
func findNewerNode(surveyor *sheafv1.GetTopologyResponse, status *sheafv1.GetClusterStatusResponse) (address string) {
	name, generation := "", surveyor.Generation
	for _, node := range status.GetNodes() {
		if node.Generation > generation {
			name, generation = node.Node, node.Generation
		}
	}
	for _, route := range surveyor.Nodes {
		if route.Name == name {
			return route.ClientAddress
		}
	}
	return ""
}

// CheckTokenAccepted returns an error if status lacks the reports of nodes that refused the caller's token.
func CheckTokenAccepted(status *sheafv1.GetClusterStatusResponse) error {
	if len(status.RefusingNodes) == 0 {
		return nil
	}
	return fmt.Errorf("nodes %q run, but refuse this token; give them its hash, or use one that all nodes accept", status.RefusingNodes)
}

// CheckCanStop returns nil only if CheckCanRestart does and the cluster has its redundancy restored, so
// that the machine may also lose its disk.
func CheckCanStop(status *sheafv1.GetClusterStatusResponse, machine string) error {
	if err := CheckCanRestart(status, machine); err != nil {
		return err
	}
	for _, node := range status.Nodes {
		if !node.RedundancyRestored {
			return fmt.Errorf("the redundancy of node %q is not restored", node.Node)
		}
	}
	if !status.RedundancyRestored {
		return errors.New("the redundancy of the cluster is not restored")
	}
	return nil
}

// CheckCanRestart returns nil only if every node with a replica is ready, every tile has an owner whose backups are all counted
// and current, and every tile and the cluster state keep healthy voters on two other machines. It
// requires no agreement, so the machine must keep its disk. status must come from a request with IncludeNodes. machine
// may also name a site. The answer holds for one machine or site at a time.
func CheckCanRestart(status *sheafv1.GetClusterStatusResponse, machine string) error {
	if len(status.UnreachableNodes) > len(status.VacantNodes) {
		return cmp.Or(CheckTokenAccepted(status), fmt.Errorf("nodes %q did not answer", status.UnreachableNodes))
	}
	if len(status.OwnerlessTiles) > 0 {
		return fmt.Errorf("%d tiles have no owner, among them %q", len(status.OwnerlessTiles), status.OwnerlessTiles[0])
	}
	if len(status.Nodes)+len(status.VacantNodes) != int(status.NodeCount) {
		return fmt.Errorf("the status lists %d nodes, expected %d", len(status.Nodes), status.NodeCount)
	}
	if status.MachineCount == 2 {
		return errors.New("the cluster has two machines, and every write needs both")
	}
	if status.Controller.GetNode() == "" {
		return errors.New("the cluster state has no confirmed owner")
	}
	for _, node := range status.Nodes {
		if node.State != sheafv1.NodeState_NODE_STATE_READY {
			return fmt.Errorf("node %q is not ready: %s", node.Node, node.Detail)
		}
		hasBackupElsewhere := false
		for _, backup := range node.Backups {
			if !backup.Counted || !backup.Current {
				return fmt.Errorf("backup %q of node %q is not counted and current", backup.Node, node.Node)
			}
			hasBackupElsewhere = hasBackupElsewhere || backup.Machine != machine
		}
		if !hasBackupElsewhere && node.OwnedTileCount > 0 {
			return fmt.Errorf("node %q would have no backup and would refuse writes", node.Node)
		}
		if reason := node.RequiredMachines[machine]; reason != "" {
			return fmt.Errorf("node %q reports that %s", node.Node, reason)
		}
	}
	return nil
}
