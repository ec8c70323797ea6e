package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
)

// GetTopologyFile returns the cluster's topology as a file in JSON, of the controller's generation. It fails with
// unavailable without a controller.
func (c *Client) GetTopologyFile(ctx context.Context) (*sheafv1.GetTopologyFileResponse, error) {
	return c.fetchTopologyFile(ctx, false)
}

// GetTopologyFileAllowingStale is GetTopologyFile, except that without a controller it returns the highest generation in
// reach, which may be outdated. It fails with unavailable if fewer than half of the nodes answer.
func (c *Client) GetTopologyFileAllowingStale(ctx context.Context) (*sheafv1.GetTopologyFileResponse, error) {
	return c.fetchTopologyFile(ctx, true)
}

func (c *Client) fetchTopologyFile(ctx context.Context, allowsStale bool) (*sheafv1.GetTopologyFileResponse, error) {
	return callWithRetries(ctx, c, nil, func(*target) (*sheafv1.GetTopologyFileResponse, error) {
		generation, err := c.findCurrentGeneration(ctx, allowsStale)
		if err != nil {
			return nil, err
		}
		address := c.router.latestReply.Load().address
		response, err := c.Service(address).GetTopologyFile(ctx, &sheafv1.GetTopologyFileRequest{})
		if err == nil && response.Generation < generation {
			c.router.recordFailure(address)
			return nil, newCodedError(connect.CodeUnavailable, "node at %s has generation %d, expected %d", address, response.Generation, generation)
		}
		return response, normalizeError(ctx, err)
	})
}

// findCurrentGeneration surveys the cluster, since any one node may be cut off with an old generation.
func (c *Client) findCurrentGeneration(ctx context.Context, allowsStale bool) (generation uint64, _ error) {
	status, err := c.GetClusterStatus(ctx, &sheafv1.GetClusterStatusRequest{IncludeNodes: true})
	if err != nil {
		return 0, err
	}
	for _, node := range status.Nodes {
		generation = max(generation, node.Generation)
	}
	if status.Controller.GetNode() != "" {
		return max(generation, status.Controller.Generation), nil
	}
	if !allowsStale || 2*len(status.Nodes) < int(status.NodeCount) {
		c.router.recordFailure(c.router.latestReply.Load().address)
		return 0, newCodedError(connect.CodeUnavailable, "no controller and %d of %d nodes answer, so the current generation is unknown", len(status.Nodes), status.NodeCount)
	}
	// The client may reach replicas of the cluster state that the surveyor does not.
	for _, node := range status.Controller.GetReplicas() {
		if address := c.router.table.Load().addressesByNode[node]; address != "" && slices.Contains(status.UnreachableNodes, node) {
			topology := c.router.requestTopology(ctx, address).topology // nil after an error
			generation = max(generation, topology.GetGeneration())
		}
	}
	return generation, nil
}

// ApplyOptions holds the options of ApplyTopology.
type ApplyOptions struct {
	// DryRun only reports the difference.
	DryRun bool
	// DeleteData allows the removal of a tile, a field or a tile's strip.
	DeleteData bool
	// AbandonWrites goes on without the tiles whose machines RecordLostMachines has all listed. The writes that only they hold leave the cluster.
	AbandonWrites bool
	// Revert allows a file that reverts or replaces a change made since its base_generation, which is 1 if it has none.
	Revert bool
}

// ApplyTopology applies file, the next generation in JSON, and returns once every reachable node has it.
// onProgress, unless nil, receives each response. One of them has the difference, also if that is refused.
//
// Like MoveTile, Drain and Undrain, it is idempotent, follows a change of controller, and fails with unavailable
// after RetryTimeout without one. The command may then still take effect.
func (c *Client) ApplyTopology(ctx context.Context, file []byte, options ApplyOptions, onProgress func(*sheafv1.ApplyTopologyResponse)) error {
	if patched := c.makePatch(ctx, file); patched != nil {
		// The controller may have other blocks than the node that listed them. The lines in an error also need the whole file.
		if err := c.sendTopology(ctx, patched, options, onProgress); connect.CodeOf(err) != connect.CodeInvalidArgument {
			return err
		}
	}
	return c.sendTopology(ctx, file, options, onProgress)
}

func (c *Client) sendTopology(ctx context.Context, file []byte, options ApplyOptions, onProgress func(*sheafv1.ApplyTopologyResponse)) error {
	if len(file) <= maxPlainFileBytes {
		// A node with little memory has a lower limit.
		if err := c.uploadTopology(ctx, file, options, onProgress); !isSizeRefusal(err) {
			return err
		}
	}
	return c.uploadTopology(ctx, compressFile(file), options, onProgress)
}

func (c *Client) uploadTopology(ctx context.Context, file []byte, options ApplyOptions, onProgress func(*sheafv1.ApplyTopologyResponse)) error {
	request, hasDifference := &sheafv1.ApplyTopologyRequest{File: file, DryRun: options.DryRun, DeleteData: options.DeleteData, AbandonWrites: options.AbandonWrites, Revert: options.Revert}, false
	err := runCommand(ctx, c, sheafv1connect.SheafServiceClient.ApplyTopology, request, func(response *sheafv1.ApplyTopologyResponse) {
		// A later controller compares the file again, possibly with itself.
		if hasDifference && len(response.Difference.GetRefusals()) == 0 {
			response.Difference = nil
		}
		if hasDifference = hasDifference || response.Difference != nil; onProgress != nil {
			onProgress(response)
		}
	})
	if err == nil && !options.DryRun {
		_ = c.router.refresh(ctx) // After a failure, the owner watches or the next unknown tile cause another.
	}
	return err
}

// MoveTile makes node the preferred owner of tile, and returns once it owns it. onProgress may be nil.
func (c *Client) MoveTile(ctx context.Context, tile, node string, onProgress func(*sheafv1.CommandProgress)) error {
	return runCommand(ctx, c, sheafv1connect.SheafServiceClient.MoveTile, &sheafv1.MoveTileRequest{Tile: tile, Node: node}, adaptCallback[*sheafv1.MoveTileResponse](onProgress))
}

// Drain hands the tiles of machine over and keeps new ones away, and returns once it can stop. onProgress may be nil.
func (c *Client) Drain(ctx context.Context, machine string, onProgress func(*sheafv1.CommandProgress)) error {
	return runCommand(ctx, c, sheafv1connect.SheafServiceClient.Drain, &sheafv1.DrainRequest{Machine: machine}, adaptCallback[*sheafv1.DrainResponse](onProgress))
}

// Undrain lets machine own tiles again. onProgress may be nil.
func (c *Client) Undrain(ctx context.Context, machine string, onProgress func(*sheafv1.CommandProgress)) error {
	return runCommand(ctx, c, sheafv1connect.SheafServiceClient.Undrain, &sheafv1.UndrainRequest{Machine: machine}, adaptCallback[*sheafv1.UndrainResponse](onProgress))
}

type commandResponse interface {
	GetProgress() *sheafv1.CommandProgress
}

func adaptCallback[Response commandResponse](onProgress func(*sheafv1.CommandProgress)) func(Response) {
	return func(response Response) {
		if onProgress != nil {
			onProgress(response.GetProgress())
		}
	}
}

// findCommandAddress returns the address of a node that has just answered, and adds it to calledAddresses. It prefers the seeds that
// have not been called: a controller at an address that has not been applied yet may be out of the other nodes' reach.
func (c *Client) findCommandAddress(ctx context.Context, calledAddresses map[string]bool) (string, error) {
	seeds := slices.DeleteFunc(slices.Clone(c.config.Seeds), func(seed string) bool { return calledAddresses[seed] })
	address, err := c.router.fetchTopology(ctx, slices.Concat(sampleAddresses(seeds), c.router.listCandidates()))
	if err != nil {
		return "", err
	}
	if !slices.Contains(seeds, address) {
		clear(calledAddresses) // No other seed answers, so the next attempt starts again.
	}
	calledAddresses[address] = true
	return address, nil
}

// runCommand is repeatCommand for a method of SheafService.
func runCommand[Request, Response any](ctx context.Context, c *Client, method func(sheafv1connect.SheafServiceClient, context.Context, *Request) (*connect.ServerStreamForClient[Response], error), request *Request, handle func(*Response)) error {
	start := func(address string) (*connect.ServerStreamForClient[Response], error) {
		return method(c.Service(address), ctx, request)
	}
	return repeatCommand(ctx, c, start, handle)
}

// repeatCommand repeats a command until its progress is complete. Each response restarts RetryTimeout.
func repeatCommand[Response any](
	ctx context.Context, c *Client, start func(address string) (*connect.ServerStreamForClient[Response], error), handle func(*Response),
) error {
	deadline, retry := c.computeRetryDeadline(), c.newBackoff()
	calledAddresses := map[string]bool{}
	attempt := func() error {
		address, err := c.findCommandAddress(ctx, calledAddresses)
		if err != nil {
			return err
		}
		stream, err := start(address)
		if err != nil {
			return normalizeError(ctx, err)
		}
		defer stream.Close()
		for stream.Receive() {
			deadline = c.computeRetryDeadline()
			if handle(stream.Msg()); any(stream.Msg()).(commandResponse).GetProgress().GetComplete() {
				return nil
			}
		}
		return cmp.Or(normalizeError(ctx, stream.Err()), newCodedError(connect.CodeUnavailable, "the node ended the command before it was complete"))
	}
	for {
		if err := c.checkContext(ctx); err != nil {
			return err
		}
		err := attempt()
		if err == nil || !c.isRetriable(err) || time.Now().After(deadline) {
			return err
		}
		if retry.waitForRetry(ctx, nil); time.Now().After(deadline) {
			return err
		}
	}
}
