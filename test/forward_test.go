package test

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// newStockClient returns a generated client of one node, which speaks JSON over HTTP/1.1 as curl does.
func (f *fixture) newStockClient(node string) sheafv1connect.SheafServiceClient {
	return sheafv1connect.NewSheafServiceClient(&http.Client{Transport: new(http.Transport)}, "http://"+f.Node(node).ClientAddress(), connect.WithProtoJSON())
}

func TestStockClientNeedsOneAddress(t *testing.T) {
	for name, injectFault := range map[string]func(localcluster.Group){
		"kill": localcluster.Group.Kill, "freeze": localcluster.Group.Pause,
		"stop": func(group localcluster.Group) { _ = group.Stop() }, // The writes that follow show whether it worked.
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, localcluster.Options{})
			ctx, cancel := context.WithTimeout(f.ctx, hangTimeout)
			defer cancel()
			stock := f.newStockClient("n2")
			watch := must(stock.Watch(ctx, &sheafv1.WatchRequest{Tile: "west"}))(t)
			writeAndObserve := func(position uint64) {
				request := &sheafv1.WriteRequest{
					Tile: "west", Writes: []*sheafv1.Write{newPositionWrite("west-tunnel", "train", int64(position))}, ProducerId: "gateway", Sequence: &position,
				}
				// A busy machine may need longer for an election than a request waits.
				var session string
				waitUntil(t, func() error {
					response, err := stock.Write(ctx, request)
					session = response.GetSession()
					return err
				})
				read := must(stock.ReadTile(ctx, &sheafv1.ReadTileRequest{Tile: "west", Session: session, TimeoutMs: readTimeoutMs}))(t)
				checkInteger(t, indexCells(read.Cells), "west-tunnel/position/train", int64(position))
				for observed, isAgreed := int64(0), false; observed != int64(position) || !isAgreed; {
					if !watch.Receive() {
						t.Fatalf("the watch ended with %v before position %d was agreed", watch.Err(), position)
					}
					for _, event := range watch.Msg().Events {
						if isAgreed = event.Status == agreed; len(event.Cells) > 0 {
							observed = event.Cells[0].Value.GetInteger()
						}
					}
				}
			}
			writeAndObserve(1)
			injectFault(f.selectNodes("n0"))
			writeAndObserve(2)
			waitUntil(t, func() error {
				status := must(stock.GetClusterStatus(ctx, new(sheafv1.GetClusterStatusRequest)))(t)
				if status.Settled || status.UnsettledOverlapCount > 0 || len(status.OwnerlessTiles) > 0 || len(status.MovedTiles) == 0 || status.FailoverCount+status.HandoverCount == 0 {
					return fmt.Errorf("status is %v, expected every overlap agreed, a moved tile and a cluster that is not settled", status)
				}
				return nil
			})
			f.waitForOutput([]string{"status", "--address", f.Node("n2").ClientAddress()}, "not on the preferred node", "west on n")
			f.runClientCommand("status", "--can-restart", "m1").checkFailure("must not restart", "n0")

			f.selectNodes("n0").Kill()
			f.restart("n0")
			f.waitForNodeStatus("n0", func(status *sheafv1.GetNodeStatusResponse) bool { return status.OwnedTileCount > 0 })
			writeAndObserve(3)
			f.runClientCommand("status", "--wait", "--can-stop", "m1").checkSuccess("machine m1 can stop")
		})
	}
}

func TestStatusNamesTilesWithoutOwner(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.write("west", newPositionWrite("west-tunnel", "train", 1))
	f.Nodes().Kill()
	checkNoError(t, f.selectNodes("n2").Start(f.ctx))
	stock := f.newStockClient("n2")
	waitUntil(t, func() error {
		_, err := stock.GetTopology(f.ctx, new(sheafv1.GetTopologyRequest))
		return err
	})
	f.runClientCommand("status").checkSuccess("0 of 3", "no owner for", "central, east, west")
	_, err := stock.ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: "west"})
	checkCode(t, err, connect.CodeUnavailable)
	stale := must(stock.ReadOverlap(f.ctx, &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central", AllowStale: true}))(t)
	checkEqual(t, sheafv1.UnsettledReason_UNSETTLED_REASON_OWNER_UNCONFIRMED, stale.Reason)
}

func TestNodeThatIsCutOffWithTheOwnerFindsItsSuccessor(t *testing.T) {
	file := must(topology.Load(exampleTopologyPath))(t)
	file.Nodes = append(file.Nodes, topology.NodeSpec{Name: "n3", Machine: file.Nodes[0].Machine, Backups: []string{"n1", "n2"}})
	f := startFixture(t, localcluster.Options{RelayNetwork: true, TopologyPath: writeTopologyFile(t, file)})
	f.Network().Isolate([]string{"n0", "n3"})
	waitUntil(t, func() error {
		_, err := f.getService("n3").ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: "west", Local: true})
		return err
	})
}
