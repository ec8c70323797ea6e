package server

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

func (s *Server) handleAcceptDataLoss(ctx context.Context, request *sheafv1.AcceptDataLossRequest) (*sheafv1.AcceptDataLossResponse, error) {
	if request.All == (len(request.Tiles) > 0) {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("expected exactly one of tiles and all"))
	}
	return queryNode(ctx, s, func(n *node.Node) *sheafv1.AcceptDataLossResponse {
		accepted, unrecorded := n.AcceptDataLoss(request.Tiles)
		return &sheafv1.AcceptDataLossResponse{Tiles: accepted, UnrecordedTiles: unrecorded}
	})
}
