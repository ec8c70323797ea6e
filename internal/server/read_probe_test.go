package server

import (
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestProbeReadsNothingAndNeedsAConfirmedOwner(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		cluster.west.commitWrites(t, newPositionWrite("train", 1))
		if result := cluster.east.callJSON(t, "ReadTile", `{"tile":"west","probe":true}`); result.body != "{}" {
			t.Errorf("a forwarded probe gets %s, expected an empty response", result.body)
		}
		result := cluster.west.callJSON(t, "ReadTile", `{"tile":"west","probe":true,"strips":["west-tunnel"]}`)
		result.checkError(t, connect.CodeInvalidArgument, "probe is set with 1 strips")

		cluster.west.isIsolated.Store(true)
		_, err := cluster.west.client.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: "west", Probe: true})
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("the probe of a cut-off owner gets %v, expected unavailable", err)
		}
		result = cluster.west.callJSON(t, "ReadTile", `{"tile":"west","probe":true,"allowStale":true}`)
		if !parseJSON(t, new(sheafv1.ReadTileResponse), result.body).OwnerUnconfirmed {
			t.Errorf("an empty stale read of a cut-off owner gets %s, expected ownerUnconfirmed", result.body)
		}
	})
}
