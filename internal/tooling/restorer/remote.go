package restorer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

// minNodeChangeInterval keeps the failures of all workers from causing one search for a node each.
const minNodeChangeInterval = time.Second

// RemoteCluster is a Cluster behind the client API. It calls one node, which passes the calls on, and another after a failure.
type RemoteCluster struct {
	client *client.Client

	mutex wait.Lock
	// service is nil until a node has answered. hasFailed reports a failure of a call since foundAt.
	service   sheafv1connect.RestoreServiceClient
	foundAt   time.Time
	hasFailed bool
}

// NewRemoteCluster returns the cluster of store.
func NewRemoteCluster(store *client.Client) *RemoteCluster { return &RemoteCluster{client: store} }

func (c *RemoteCluster) getService(ctx context.Context) (sheafv1connect.RestoreServiceClient, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.service != nil && (!c.hasFailed || time.Since(c.foundAt) < minNodeChangeInterval) {
		return c.service, nil
	}
	service, err := c.client.FindRestoreService(ctx)
	c.foundAt = time.Now()
	if err != nil {
		return nil, err
	}
	c.service, c.hasFailed = service, false
	return service, nil
}

// callService makes one attempt, and classifies its error.
func (c *RemoteCluster) callService(ctx context.Context, call func(sheafv1connect.RestoreServiceClient) error) error {
	service, err := c.getService(ctx)
	if err == nil {
		err = call(service)
	}
	if err == nil || ctx.Err() != nil {
		return cmp.Or(ctx.Err(), err)
	}
	switch code := connect.CodeOf(err); {
	case code == connect.CodeUnimplemented:
		return fmt.Errorf("a node runs an earlier release: %w", version.Lowest.Require(version.SnapshotRestore))
	case connect.IsWireError(err) && code != connect.CodeUnavailable && code != connect.CodeResourceExhausted &&
		code != connect.CodeDeadlineExceeded:
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasFailed = true
	return TransientError{err}
}

var errIncompleteStream = errors.New("the node ended the call before it was complete")

func (c *RemoteCluster) getTarget(ctx context.Context, includesState bool) (encodedState []byte, err error) {
	err = c.callService(ctx, func(service sheafv1connect.RestoreServiceClient) error {
		stream, err := service.GetRestoreTarget(ctx, &sheafv1.GetRestoreTargetRequest{IncludeClusterState: includesState})
		if err != nil {
			return err
		}
		defer stream.Close()
		if !stream.Receive() {
			return cmp.Or(stream.Err(), errIncompleteStream)
		}
		encodedState = stream.Msg().ClusterState
		return nil
	})
	return encodedState, err
}

// GetState implements Cluster.
func (c *RemoteCluster) GetState(ctx context.Context) (*clusterstate.State, error) {
	encoded, err := c.getTarget(ctx, true)
	if err != nil {
		return nil, err
	}
	return (*clusterstate.State)(nil).ApplyDelta(encoded)
}

// CheckController implements Cluster.
func (c *RemoteCluster) CheckController(ctx context.Context) error {
	_, err := c.getTarget(ctx, false)
	return err
}

// RunStep implements Cluster.
func (c *RemoteCluster) RunStep(ctx context.Context, step controller.RestoreStep, lineage *topology.Lineage) (revision uint64, err error) {
	request := &sheafv1.StepRestoreRequest{
		Phase: uint32(step.Next.Phase), Attempt: step.Next.Attempt, SourceOrigin: step.Next.SourceOrigin, FileDigest: step.Next.FileDigest,
		PreviousAttempt: step.PreviousAttempt, BaseRevision: step.BaseRevision,
		ReplacedOrigin: step.Next.Replaced.Origin, ReplacedPeerAddresses: step.Next.Replaced.PeerAddresses,
	}
	for _, earlier := range step.Next.EarlierReplaced {
		request.EarlierReplacedClusters = append(request.EarlierReplacedClusters,
			&sheafv1.ReplacedCluster{Origin: earlier.Origin, PeerAddresses: earlier.PeerAddresses})
	}
	if lineage != nil {
		if request.Lineage, err = clusterstate.CompressLineage(*lineage); err != nil {
			return 0, err
		}
	}
	err = c.callService(ctx, func(service sheafv1connect.RestoreServiceClient) error {
		stream, err := service.StepRestore(ctx, request)
		if err != nil {
			return err
		}
		defer stream.Close()
		for stream.Receive() {
			if progress := stream.Msg().Progress; progress.GetComplete() {
				revision = progress.Revision
				return nil
			}
		}
		return cmp.Or(stream.Err(), errIncompleteStream)
	})
	return revision, err
}

// CallTile implements Cluster.
func (c *RemoteCluster) CallTile(ctx context.Context, request *restore.TileRequest) (status restore.Status, err error) {
	message := &sheafv1.RestoreTileRequest{TileId: uint64(request.Tile), Attempt: request.Attempt, Revision: request.Revision}
	if part := request.Part; part != nil {
		message.Part = &sheafv1.RestorePart{Index: part.Index, IsLast: part.IsLast, Records: part.Records}
	}
	err = c.callService(ctx, func(service sheafv1connect.RestoreServiceClient) error {
		response, err := service.RestoreTile(ctx, message)
		status = restore.Status{IsClosed: response.GetIsClosed(), HasWrites: response.GetHasWrites()}
		return err
	})
	return status, err
}

// Now implements Cluster.
func (c *RemoteCluster) Now() time.Time { return time.Now() }

// Sleep implements Cluster.
func (c *RemoteCluster) Sleep(ctx context.Context, duration time.Duration) error {
	return wait.Sleep(ctx, duration)
}
