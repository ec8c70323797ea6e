package server

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

// checkRejoin returns nil once the node's replicas have all been current voters. A rollout that waits for /readyz then
// stops no tile. The result is final, or every copy of a log to this node would take it out of a load balancer.
func (s *Server) checkRejoin(ctx context.Context) error {
	if s.hasRejoined.Load() {
		return nil
	}
	detail, err := queryNode(ctx, s, (*node.Node).DescribeRejoin)
	if err != nil {
		return err
	}
	if detail != "" {
		return errors.New("rejoining: " + detail)
	}
	s.hasRejoined.Store(true)
	return nil
}

// checkRolloutReadiness is the whole check of /readyz.
func (s *Server) checkRolloutReadiness(ctx context.Context) error {
	if err := s.checkReadiness(ctx); err != nil {
		return err
	}
	return s.checkRejoin(ctx)
}

// handleReadiness takes the parameter "exclude" as the API server of Kubernetes does.
func (s *Server) handleReadiness(writer http.ResponseWriter, request *http.Request) {
	switch excluded := request.URL.Query().Get("exclude"); excluded {
	case "":
		answerProbe(writer, s.checkRolloutReadiness(request.Context()), stateNames[node.StateReady])
	case "replicas":
		answerProbe(writer, s.checkReadiness(request.Context()), stateNames[node.StateReady])
	default:
		http.Error(writer, fmt.Sprintf("exclude is %.80q, expected \"replicas\"", excluded), http.StatusBadRequest)
	}
}

// handleLiveness fails only if the event loop is stalled, since a restart repairs no other cause of unreadiness.
func (s *Server) handleLiveness(writer http.ResponseWriter, request *http.Request) {
	_, err := queryNode(request.Context(), s, func(*node.Node) struct{} { return struct{}{} })
	// A node whose calls are at their limit is busy, not dead.
	if !errors.Is(err, errEventLoopStalled) {
		err = nil
	}
	answerProbe(writer, err, "live")
}

func answerProbe(writer http.ResponseWriter, err error, successText string) {
	writer.Header().Set("Cache-Control", "no-store")
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(writer, successText)
}
