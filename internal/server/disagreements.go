package server

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/disagreement"
)

// addDisagreementRoutes passes handle GetDisagreements and its call between nodes.
func (s *Server) addDisagreementRoutes(handle func(string, callKind, http.Handler), options connect.HandlerOption) {
	path := sheafv1connect.SheafServiceGetDisagreementsProcedure
	handle(path, unaryCall, connect.NewUnaryHandlerSimple(path, s.handleGetDisagreements, options))
	path = sheafv1connect.SurveyServiceCollectPairsProcedure
	handle(path, surveyCall, connect.NewServerStreamHandlerSimple(path, s.handleCollectPairs, options))
}

func (s *Server) handleGetDisagreements(ctx context.Context, request *sheafv1.GetDisagreementsRequest) (*sheafv1.GetDisagreementsResponse, error) {
	defer s.beginSurvey()()
	current := getCall(ctx)
	if err := s.confirmFeature(ctx, current.authorization, version.Readings); err != nil {
		return nil, err
	}
	response, err := s.collector.GetDisagreements(ctx, request, disagreement.Caller{Authorization: current.authorization, ReserveBytes: current.reserveBytes})
	if err != nil {
		return nil, err
	}
	return response, s.reserveResponse(ctx, proto.Size(response))
}

func (s *Server) handleCollectPairs(
	ctx context.Context, request *sheafv1.CollectPairsRequest, stream *connect.ServerStream[sheafv1.CollectPairsResponse],
) error {
	return s.collector.ServePairs(ctx, request, stream.Send)
}

// visitPairs implements disagreement.NodeFunction. The event loop handles other work between its steps.
func (s *Server) visitPairs(ctx context.Context, local *topology.Local, window time.Duration, visit func([]node.TilePairs) error) error {
	type step struct {
		results   []node.TilePairs
		remaining []*topology.LocalTile
	}
	for tiles := local.Tiles; len(tiles) > 0; {
		taken, err := queryNode(ctx, s, func(n *node.Node) (next step) {
			next.results, next.remaining = n.SummarizePairs(tiles, window)
			return next
		})
		if err != nil {
			return err
		}
		if err := visit(taken.results); err != nil {
			return err
		}
		tiles = taken.remaining
	}
	return nil
}

func (o metricOutput) sendDisagreements(summaries []disagreement.FieldSummary) {
	for _, summary := range summaries {
		field := summary.Field.Name
		o.sendGauge("sheaf_reading_energy", "Sum of the coordinated overlaps' mean squared differences of readings over 5 minutes, in residual units.",
			summary.Energy, "field", field)
		o.sendGauge("sheaf_compared_overlaps", "Strips of coordinated overlaps on which both tiles have read a key in 5 minutes.",
			float64(summary.OverlapCount), "field", field)
		o.sendGauge("sheaf_disagreeing_overlaps", "Compared overlaps whose root mean square difference exceeds the field's tolerance.",
			float64(summary.DisagreeingCount), "field", field)
		for _, overlap := range summary.WorstOverlaps {
			o.sendGauge("sheaf_overlap_disagreement", "Root mean square difference of the node's ten worst disagreeing overlaps.",
				overlap.Value, "field", field, "overlap", overlap.Name, "strip", overlap.Strip)
		}
		for _, tile := range summary.BiasedTiles {
			o.sendGauge("sheaf_tile_bias", "How much too high an owned tile reads, if that explains its overlaps and exceeds the tolerance.",
				tile.Value, "field", field, "tile", tile.Name)
		}
	}
}
