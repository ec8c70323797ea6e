package survey

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
)

// A subtree is a range of the sorted node list. Its first node is its root, which splits the rest
// into fanOut ranges. The caller splits the whole list in the same way, so every wave uses the same
// connections below the top level.
//
// A called node sends a sign of life every keepAliveInterval until its report is ready. A parent that
// hears nothing for takeoverTimeout asks the child about itself alone, and surveys the child's
// descendants at the same time. A node is therefore listed only if it is silent itself, and a chain
// of silent nodes costs takeoverTimeout for each level. Waiting for the report with one deadline
// instead cannot tell a paused child from one that waits for a paused descendant.
const (
	// fanOut reaches 4,368 nodes in three levels.
	fanOut            = 16
	keepAliveInterval = 50 * time.Millisecond
	takeoverTimeout   = 200 * time.Millisecond
	// silenceTimeout lists a node as unreachable. With two takeovers before it, a wave ends within 1 s.
	// A caller that gives the rounds more than DefaultTimeout gives the nodes as much more.
	silenceTimeout = 450 * time.Millisecond
)

var errSilent = errors.New("the node is silent")

// wave is one pass over the tree.
type wave struct {
	*Surveyor
	local   *topology.Local
	options *sheafv1.GetClusterStatusRequest
	// generation is that of the node that started the wave.
	generation uint64
	// authorization is the caller's header. Nodes hold no token of their own.
	authorization string
	// packsTiles is false below a node of an earlier release, which would drop SubtreeReport.OwnedTiles.
	packsTiles bool
}

// ServeSubtree implements SurveyService.SurveySubtree.
func (s *Surveyor) ServeSubtree(ctx context.Context, request *sheafv1.SurveySubtreeRequest, authorization string, send func(*sheafv1.SurveySubtreeResponse) error) error {
	local := s.getTopology()
	if request.ClusterId != local.ClusterID || request.Node != local.Self.Name {
		return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("this is node %q of cluster %q, not node %.80q of cluster %.80q",
			local.Self.Name, local.ClusterID, request.Node, request.ClusterId))
	}
	if err := validateOptions(request.Options); err != nil {
		return err
	}
	index, _ := slices.BinarySearchFunc(local.Nodes, request.Node, func(peer *topology.Peer, name string) int {
		return strings.Compare(peer.Name, name)
	})
	descendants := local.Nodes[index+1:]
	omitsDescendants := request.Generation != local.Generation || int(request.DescendantCount) > len(descendants)
	if omitsDescendants {
		descendants = nil
	} else {
		descendants = descendants[:request.DescendantCount]
	}

	w := &wave{s, local, request.Options, request.Generation, authorization, request.AcceptsOwnedTiles}
	reports := make(chan *sheafv1.SubtreeReport, 1)
	go func() { reports <- w.surveyBelow(ctx, w.surveySelf, descendants) }()
	keepAlive := time.NewTicker(keepAliveInterval)
	defer keepAlive.Stop()
	for {
		select {
		case report := <-reports:
			if ctx.Err() != nil {
				return ctx.Err() // The report lists nodes whose calls were merely cancelled.
			}
			report.OmitsDescendants = omitsDescendants
			return send(&sheafv1.SurveySubtreeResponse{Report: report})
		case <-keepAlive.C:
			if err := send(new(sheafv1.SurveySubtreeResponse)); err != nil {
				return err
			}
		}
	}
}

// surveyBelow runs surveyRoot, unless it is nil, and surveys descendants at the same time.
func (w *wave) surveyBelow(ctx context.Context, surveyRoot func(context.Context) *sheafv1.SubtreeReport, descendants []*topology.Peer) *sheafv1.SubtreeReport {
	subtrees := slices.Collect(slices.Chunk(descendants, max(1, (len(descendants)+fanOut-1)/fanOut)))
	reports := make([]*sheafv1.SubtreeReport, len(subtrees), len(subtrees)+1)
	var group sync.WaitGroup
	for index, subtree := range subtrees {
		report := &reports[index]
		group.Go(func() { *report = w.surveySubtree(ctx, subtree[0], subtree[1:]) })
	}
	if surveyRoot != nil {
		reports = append(reports, surveyRoot(ctx))
	}
	group.Wait()
	return mergeReports(reports, w.options)
}

func (w *wave) surveySubtree(ctx context.Context, root *topology.Peer, descendants []*topology.Peer) *sheafv1.SubtreeReport {
	if root == w.local.Self {
		return w.surveyBelow(ctx, w.surveySelf, descendants)
	}
	if len(descendants) > 0 {
		if report, err := w.callPeer(ctx, root, len(descendants), takeoverTimeout); err == nil && !report.OmitsDescendants {
			return report
		}
	}
	return w.surveyBelow(ctx, func(ctx context.Context) *sheafv1.SubtreeReport {
		report, err := w.callPeer(ctx, root, 0, silenceTimeout+max(w.getTimeout()-DefaultTimeout, 0))
		if err != nil {
			return newFailureReport(root.Name, err)
		}
		return report
	}, descendants)
}

// newFailureReport returns the report of a node whose call failed with err.
func newFailureReport(node string, err error) *sheafv1.SubtreeReport {
	report := &sheafv1.SubtreeReport{UnreachableNodes: []string{node}}
	if code := connect.CodeOf(err); code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied {
		report.RefusingNodes = []string{node}
	}
	return report
}

func (w *wave) getTimeout() time.Duration {
	timeout, _ := resolveTimeout(w.options) // validated when the call arrived
	return timeout
}

func (w *wave) isLong() bool { return w.getTimeout() > maxShortTimeout }

func (w *wave) surveySelf(ctx context.Context) *sheafv1.SubtreeReport {
	result, err := w.surveyNode(ctx, &node.SurveyRequest{
		Timeout: w.getTimeout(), ReadsOverlaps: !w.options.GetNodesOnly(), IsSelected: newOverlapFilter(w.options.GetSelectedTiles()),
	})
	if err != nil {
		return &sheafv1.SubtreeReport{UnreachableNodes: []string{w.local.Self.Name}}
	}
	report := newReport(result, w.generation, w.options)
	if w.packsTiles {
		packOwnedTiles(report, w.local.Self.Name)
	}
	return report
}

// WatchSilence adds to silence until ctx ends, and calls onTimeout when it reaches maxSilence. It
// counts timer ticks and not elapsed time, so that a pause of this process, or a machine too busy to
// read the answers, does not count against the peer.
func WatchSilence(ctx context.Context, silence *atomic.Int64, maxSilence time.Duration, onTimeout func()) {
	time.AfterFunc(keepAliveInterval, func() {
		if ctx.Err() != nil {
			return
		}
		if time.Duration(silence.Add(int64(keepAliveInterval))) >= maxSilence {
			onTimeout()
			return
		}
		WatchSilence(ctx, silence, maxSilence, onTimeout)
	})
}

// callPeer returns the report of root's subtree. It fails once root has been silent for maxSilence.
func (w *wave) callPeer(ctx context.Context, root *topology.Peer, descendantCount int, maxSilence time.Duration) (*sheafv1.SubtreeReport, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var silence atomic.Int64
	WatchSilence(ctx, &silence, maxSilence, func() { cancel(errSilent) })

	// Any byte is a sign of life, because a large report takes a while to arrive and to decode.
	call := &peer.Call{Address: root.ClientAddress, Authorization: w.authorization, IsAttested: true, OnBytes: func(int) error {
		silence.Store(0)
		return nil
	}}
	call.OnHandshake = func() { _ = call.OnBytes(0) }
	stream, err := w.client.SurveySubtree(call.Attach(ctx), &sheafv1.SurveySubtreeRequest{
		ClusterId: w.local.ClusterID, Generation: w.generation, Node: root.Name,
		DescendantCount: uint32(descendantCount), Options: w.options, AcceptsOwnedTiles: w.packsTiles,
	})
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	for stream.Receive() {
		if report := stream.Msg().Report; report != nil {
			stream.Receive() // Reading the end saves a stream reset.
			return report, nil
		}
	}
	return nil, errors.Join(errSilent, stream.Err())
}
