package server

import (
	"strings"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// Only the handlers at the owner and at the controller decode a record or a lineage, so their errors show that the request has arrived.
func TestRestoreRequestsMayExceedTheLimitOfAWrite(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c, malformed := startCluster(t), make([]byte, 2*codec.MaxRequestBytes+1)
		for _, member := range []*testNode{c.west, c.east} {
			service := sheafv1connect.NewRestoreServiceClient(member.grpcClient, member.url, connect.WithGRPC())
			_, tileErr := service.RestoreTile(t.Context(), &sheafv1.RestoreTileRequest{
				TileId: uint64(member.local.GetRouteByName("west").ID), Part: &sheafv1.RestorePart{Records: [][]byte{malformed}},
			})
			stepErr := drainStream(service.StepRestore(t.Context(), &sheafv1.StepRestoreRequest{
				Attempt: 1, Phase: uint32(clusterstate.RestoreLoading), Lineage: malformed,
			}))
			for expected, err := range map[string]error{"part.records[0]": tileErr, "the tiles for the snapshot cannot be created": stepErr} {
				if err == nil || !strings.Contains(err.Error(), expected) {
					t.Errorf("at %s the error is %v, expected %q", member.local.Self.Name, err, expected)
				}
			}
		}
	})
}
