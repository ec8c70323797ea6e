package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/core/replication"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/server/owners"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

var errEventLoopStalled = fmt.Errorf("the node's event loop has not answered within %s", eventLoopTimeout)

// queryNode returns the result of query, which runs in the event loop, within eventLoopTimeout.
func queryNode[Result any](ctx context.Context, s *Server, query func(*node.Node) Result) (Result, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, eventLoopTimeout, errEventLoopStalled)
	defer cancel()
	return callNode(ctx, s, func(n *node.Node, done func(Result, error)) { done(query(n), nil) })
}

// checkReadiness returns nil if the node has recovered, can commit and is healthy, and the reason otherwise.
func (s *Server) checkReadiness(ctx context.Context) error {
	if s.lifetime.Err() != nil {
		return context.Cause(s.lifetime)
	}
	if reason := s.selectDetail(""); reason != "" {
		return errors.New(stateNames[node.StateRecovering] + ": " + reason)
	}
	reason, err := queryNode(ctx, s, func(n *node.Node) error {
		s.checkCaughtUp(n)
		if state, detail := n.State(); state != node.StateReady {
			return errors.New(stateNames[state] + ": " + detail)
		}
		if health := n.Health(); health.Verdict != wire.Healthy {
			return fmt.Errorf("unhealthy (%v): %s", health.Verdict, health.Detail)
		}
		return nil
	})
	return errors.Join(reason, err)
}

// selectDetail returns the reason for the node's isolation, or else detail. The node does not know of its isolation, and
// so advises replacing healthy peers.
func (s *Server) selectDetail(detail string) string {
	if s.getIsolationReason != nil {
		if reason := s.getIsolationReason(); reason != "" {
			return reason
		}
	}
	return detail
}

var stateNames = map[node.State]string{node.StateRecovering: "recovering", node.StateReady: "ready", node.StateReadOnly: "read_only"}

// healthChecker answers grpc.health.v1.Health/Check like /readyz.
type healthChecker struct{ server *Server }

func (h healthChecker) Check(ctx context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && request.Service != sheafv1connect.SheafServiceName {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("unknown service %.80q", request.Service))
	}
	status := grpchealth.StatusServing
	if h.server.checkRolloutReadiness(ctx) != nil {
		status = grpchealth.StatusNotServing
	}
	return &grpchealth.CheckResponse{Status: status}, nil
}

func (s *Server) runSurvey(ctx context.Context, request *node.SurveyRequest) (node.Survey, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// A node with many overlaps takes seconds for all of them, so only a pause in its steps counts as a stall.
	stallTimeout := request.Timeout + eventLoopTimeout
	stallTimer := time.AfterFunc(stallTimeout, func() { cancel(errEventLoopStalled) })
	defer stallTimer.Stop()
	request.OnStep = func() { stallTimer.Reset(stallTimeout) }
	finishCallRelaySurvey := s.beginCallRelaySurvey(ctx, request)
	result, err := callNode(ctx, s, func(n *node.Node, done func(node.Survey, error)) {
		request.Done = func(result node.Survey) {
			s.checkCaughtUp(n)
			done(result, nil)
		}
		n.Survey(request)
	})
	if err == nil {
		finishCallRelaySurvey(&result)
	}
	if result.IsRedundant && s.checkStorage != nil {
		result.IsRedundant = s.checkStorage(ctx) == nil
	}
	// The first reason for a machine stays, and a drain looks for that of the disk.
	if s.isDiskNearlyFull != nil && s.isDiskNearlyFull() {
		markDiskNearlyFull(&result, s.owners.Topology())
	}
	if result.IsMemoryExhausted() {
		markMemoryExhausted(&result, s.owners.Topology())
	}
	return result, err
}

func (s *Server) handleGetNodeStatus(ctx context.Context, _ *sheafv1.GetNodeStatusRequest) (*sheafv1.GetNodeStatusResponse, error) {
	result, err := s.runSurvey(ctx, &node.SurveyRequest{Timeout: survey.DefaultTimeout})
	if err != nil {
		return nil, err
	}
	return s.newNodeStatus(s.owners.Routing(), &result), nil
}

// surveyNode is this node's part of a wave.
func (s *Server) surveyNode(ctx context.Context, request *node.SurveyRequest) (*survey.NodeResult, error) {
	// The routing is taken first, so that the survey shows the tiles of its revision or of a later one.
	routing, controller := s.owners.Routing(), s.queryController(ctx, request.Timeout)
	result, err := s.runSurvey(ctx, request)
	if err != nil {
		return nil, err
	}
	var unansweringNodes []string
	for _, id := range result.UnansweringNodes {
		if member := routing.NodesByID[id]; member != nil {
			unansweringNodes = append(unansweringNodes, member.Name)
		}
	}
	return &survey.NodeResult{
		UnansweringNodes:   unansweringNodes,
		Status:             s.newNodeStatus(routing, &result),
		Controller:         <-controller,
		Overlaps:           result.Overlaps,
		WriteLatencyCounts: s.metrics.writeLatency.getCounts(),
		ReadLatencyCounts:  s.metrics.readLatency.getCounts(),
	}, nil
}

func (s *Server) newNodeStatus(local *owners.Routing, result *node.Survey) *sheafv1.GetNodeStatusResponse {
	status := &sheafv1.GetNodeStatusResponse{
		Node:                local.Self.Name,
		Machine:             local.Self.Machine,
		Identity:            topology.FormatIdentity(local.Origin),
		State:               sheafv1.NodeState(result.State),
		Detail:              s.selectDetail(result.Detail),
		Incarnation:         result.Incarnation,
		Generation:          local.Generation,
		Revision:            local.Revision,
		CompiledRevision:    local.CompiledRevision,
		RedundancyRestored:  result.IsRedundant,
		CellCount:           result.CellCount,
		CommittedWriteCount: result.CommittedWriteCount,
		SoftwareVersion:     s.softwareVersion,
		FsyncCount:          result.DiskWriteCount,
		Backups:             convertBackups(result.Backups),
		OwnedTileCount:      uint32(result.OwnedTileCount),
		FailoverCount:       result.FailoverCount,
		HandoverCount:       result.HandoverCount,
		ClusterVersion:      uint32(local.ClusterVersion),
		MaxClusterVersion:   uint32(version.Highest),
		RequiredMachines:    result.RequiredMachines,
	}
	if verdict := result.Health.Verdict; verdict != wire.Healthy {
		status.UnhealthyReason = verdict.String()
	}
	status.OwnerChangeCounts = map[string]uint64{}
	for cause, count := range result.ChangeCounts {
		if count > 0 {
			status.OwnerChangeCounts[replication.ChangeCause(cause).String()] = count
		}
	}
	status.ReturnedNodes = result.ReturnedNodes
	if s.security != nil {
		status.CredentialsDigest, status.CredentialsProblem = s.security.Node().Digest, s.security.DescribeProblem()
		if err := s.security.Node().CheckHost(credentials.Subject{Name: local.Self.Name, ClientAddress: local.Self.ClientAddress}); err != nil {
			status.CredentialsProblem = cmp.Or(status.CredentialsProblem, err.Error())
		}
	}
	if s.listAbandonedFiles != nil {
		status.AbandonedFiles = s.listAbandonedFiles()
	}
	status.CpuSeconds, status.ResidentBytes = measureProcess()
	for _, tile := range result.Tiles {
		owner := owners.Convert(tile.Route.Tile, tile.Owner)
		status.Tiles = append(status.Tiles, &sheafv1.TileStatus{
			Tile: owner.Tile, Owner: owner.Node, Epoch: owner.Epoch, Owned: tile.IsOwned, Writable: tile.IsWritable,
			Redundant: tile.IsRedundant, Detail: s.selectDetail(tile.Detail), Replicas: convertBackups(tile.Replicas),
		})
	}
	for class, traffic := range result.Traffic {
		status.Traffic = append(status.Traffic, &sheafv1.TrafficStatus{
			Class: wire.Class(class).String(), SentBytes: traffic.SentBytes, SentPackets: traffic.SentPackets,
			BudgetBytesPerSecond: traffic.BudgetBytesPerSecond, BudgetPacketsPerSecond: traffic.BudgetPacketsPerSecond,
		})
	}
	return status
}

func convertBackups(backups []node.BackupState) (messages []*sheafv1.BackupStatus) {
	for _, backup := range backups {
		messages = append(messages, &sheafv1.BackupStatus{
			Node: backup.Node.Name, Machine: backup.Node.Machine, LagBytes: backup.LagBytes,
			Reachable: backup.IsReachable, Counted: backup.IsCounted, Current: backup.IsCurrent,
		})
	}
	return messages
}

// measureProcess returns the resource usage of this process, with 0 for what the system does not tell.
func measureProcess() (cpuSeconds float64, residentBytes uint64) {
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) == nil {
		cpuSeconds = time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	if process, err := procfs.Self(); err == nil {
		if statistics, err := process.Stat(); err == nil {
			residentBytes = uint64(statistics.ResidentMemory())
		}
	}
	return cpuSeconds, residentBytes
}

func (s *Server) handleGetClusterStatus(ctx context.Context, request *sheafv1.GetClusterStatusRequest) (*sheafv1.GetClusterStatusResponse, error) {
	defer s.beginSurvey()()
	response, err := s.surveyor.GetClusterStatus(ctx, request, getCall(ctx).authorization)
	if err != nil {
		return nil, err
	}
	local := s.owners.Topology()
	if response.AgreedLinks != nil && response.TopologyDigest != s.surveyor.GetTopologyDigest(local) {
		return nil, errTopologyChanged // The links hold indexes of tiles.
	}
	response = restrictStatus(response, request.IncludeOverlaps, getCaller(ctx).token, local)
	if err := s.reserveResponse(ctx, proto.Size(response)); err != nil {
		return nil, err
	}
	return response, nil
}

func (s *Server) handleSurveySubtree(ctx context.Context, request *sheafv1.SurveySubtreeRequest, stream *connect.ServerStream[sheafv1.SurveySubtreeResponse]) error {
	defer s.beginSurvey()()
	return s.surveyor.ServeSubtree(ctx, request, getCall(ctx).authorization, stream.Send)
}
