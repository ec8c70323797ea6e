package server

// The controller sees neither the paths of calls nor markDiskNearlyFull. Once it has completed a drain, the command therefore surveys the
// nodes until none needs the machine for one of those. Each survey makes them look for another relay (peer/call_check.go).

import (
	"context"
	"fmt"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

// drainSurveyInterval is the least time between the end of a survey and the start of the next.
const drainSurveyInterval = time.Second

func (s *Server) drainMachine(ctx context.Context, request *sheafv1.DrainRequest, send func(*sheafv1.DrainResponse) error) error {
	if request.Machine == "" {
		return errEmptyMachine
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	command := controller.Command{Drain: request.Machine, Record: s.newAuditRecord(ctx, "cluster drain", request.Machine)}
	check := callRelayCheck{server: s, machine: request.Machine, reason: "asking the nodes whether they need it"}
	sendProgress := func(progress *sheafv1.CommandProgress) error { return send(&sheafv1.DrainResponse{Progress: progress}) }
	progress, err := pollProgress(ctx, func() (*sheafv1.CommandProgress, error) {
		progress, err := s.stepCommand(ctx, command)
		if err == nil && progress.IsComplete {
			if reason := check.pollReason(ctx); reason != "" {
				progress.IsComplete, progress.Detail = false, reason
			}
		}
		return convertCommandProgress(progress), err
	}, sendProgress)
	if err != nil {
		return err
	}
	return sendProgress(progress)
}

// callRelayCheck surveys in the background, so that the command sends its progress meanwhile.
type callRelayCheck struct {
	server *Server
	// machine may also name a site.
	machine string
	// reason is the result of the last survey. pending is nil unless one runs.
	reason       string
	pending      chan string
	nextSurveyAt time.Time
}

// pollReason returns "" once a survey has found that the machine relays no calls, and shares no log with a nearly full disk.
// It does not block.
func (c *callRelayCheck) pollReason(ctx context.Context) string {
	select {
	case c.reason = <-c.pending:
		c.pending, c.nextSurveyAt = nil, time.Now().Add(drainSurveyInterval)
	default:
		if c.pending == nil && !time.Now().Before(c.nextSurveyAt) {
			pending, authorization := make(chan string, 1), getCall(ctx).authorization
			c.pending = pending
			go func() { pending <- c.surveyNodes(ctx, authorization) }()
		}
	}
	return c.reason
}

// surveyNodes ignores the nodes that do not answer, since a failure elsewhere must not prevent every drain.
func (c *callRelayCheck) surveyNodes(ctx context.Context, authorization string) (reason string) {
	defer c.server.beginSurvey()()
	status, err := c.server.surveyor.GetClusterStatus(ctx, &sheafv1.GetClusterStatusRequest{IncludeNodes: true, NodesOnly: true}, authorization)
	if err != nil {
		return fmt.Sprint("cannot survey the nodes: ", err)
	}
	for _, node := range status.Nodes {
		if reason := node.RequiredMachines[c.machine]; survey.IsDrainObstacle(reason) {
			return fmt.Sprintf("node %q reports that %s", node.Node, reason)
		}
	}
	return ""
}
