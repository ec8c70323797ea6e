package daemon

import (
	"context"
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	// credentialsCheckInterval lets a dropped token's streams end within 5 s.
	credentialsCheckInterval = 2 * time.Second
	// After a change of the node's keys, renewalBatchSize peers get a handshake in each renewalInterval. That takes
	// the event loop about 5% of its time, and 2.5 s for 250 peers.
	renewalInterval  = 20 * time.Millisecond
	renewalBatchSize = 2
)

// loadCredentials returns no Reloader for a loopback cluster without credentials.
func loadCredentials(directory string, local *topology.Local) (*credentials.Node, *credentials.Reloader, error) {
	switch {
	case directory != "":
		reloader, err := credentials.NewReloader(directory, local.ClusterID, local.Self.Name)
		if err != nil {
			return nil, nil, err
		}
		return reloader.Node(), reloader, nil
	case local.IsLoopback():
		identity, err := credentials.DeriveLoopbackNode(local.ClusterID, local.Self.Name)
		return identity, nil, err
	default:
		return nil, nil, newCredentialsRequiredError(local)
	}
}

func newCredentialsRequiredError(local *topology.Local) error {
	return fmt.Errorf("the topology of cluster %q has addresses other than loopback, so --credentials is required; "+
		"write them with 'sheaf credentials create --topology FILE --output-dir DIR'", local.ClusterID)
}

// followCredentials checks the files until ctx ends, and gives the transport each change. installed is what that has.
func (d *daemon) followCredentials(ctx context.Context, reloader *credentials.Reloader, installed *credentials.Node) {
	checks := time.NewTicker(credentialsCheckInterval)
	defer checks.Stop()
	var loggedProblem string
	for ctx.Err() == nil {
		hasChanged := reloader.GetChangeSignal()
		if current := reloader.Node(); current != installed {
			installed = current
			d.logger.Info("using changed credentials", "digest", current.Digest)
			d.renewSessions(ctx, reloader, current)
		}
		if problem := reloader.DescribeProblem(); problem != loggedProblem {
			loggedProblem = problem
			if problem != "" {
				d.logger.Warn("the credentials differ from their files", "detail", problem)
			}
		}
		select {
		case <-checks.C:
			reloader.Reload()
		case <-hasChanged:
		case <-ctx.Done():
		}
	}
}

// renewSessions returns once each peer has been offered a handshake with identity, or that has been superseded.
func (d *daemon) renewSessions(ctx context.Context, reloader *credentials.Reloader, identity *credentials.Node) {
	var peers []topology.NodeID
	d.loop.call(func() { peers = d.loop.transport.SetIdentity(time.Now(), &identity.Peer) })
	for len(peers) > 0 && reloader.Node() == identity && wait.Sleep(ctx, renewalInterval) == nil {
		batch := peers[:min(len(peers), renewalBatchSize)]
		peers = peers[len(batch):]
		d.loop.call(func() { d.loop.transport.RenewSessions(time.Now(), batch) })
	}
}
