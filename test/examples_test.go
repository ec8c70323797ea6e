package test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

const shippedTopologyPath = "../examples/topology.json"

func TestGatewayExampleHandsTrainOver(t *testing.T) {
	f := startFixture(t, localcluster.Options{TopologyPath: shippedTopologyPath})
	runProgram(t, "go", "run", "../examples/gateway", "--address", f.Node("n0").ClientAddress()).
		checkSuccess("west offered train-7 at position 2000", "central accepted train-7 at position 50000", "west released train-7")
	response := f.readAgreed("west", "west-central")
	checkEqual(t, uint32(0), response.ConflictCount)
	checkInteger(t, indexCells(response.Cells), "west-tunnel/position/train-7", 2500)
	runProgram(t, "go", "run", "../examples/gateway", "--address", f.Node("n0").ClientAddress()).checkFailure("already controlled by central")
}

// K260 is the cases of a missing reading, a wide strip and a reading during the claim.
func TestDispatcherExampleProceedsOnlyOnAgreedBorderWithoutConflicts(t *testing.T) {
	const sourceDirectory = "../examples/dispatcher"
	compiler := filepath.Join(sourceDirectory, "node_modules", ".bin", "tsc")
	if _, err := os.Stat(compiler); err != nil {
		t.Skip("run 'npm ci' in examples/dispatcher to enable this test")
	}
	f := startFixture(t, localcluster.Options{TopologyPath: shippedTopologyPath, RelayNetwork: true, NodeFlags: withoutFailover})
	runProgram(t, compiler, "--project", sourceDirectory).checkSuccess()
	program := filepath.Join(sourceDirectory, "dist", "dispatcher.js")
	runDispatcher := func(arguments ...string) commandResult {
		return runProgram(t, "node", append([]string{program, f.Node("n1").URL()}, arguments...)...)
	}
	putOccupancy := func(tile string, occupancy float64) {
		f.write(tile, client.Put("west-tunnel", "occupancy", "block-1", client.Number(occupancy)))
	}

	runDispatcher().checkFailure("HOLD: block-1 has no reading")
	putOccupancy("central", 0)
	runDispatcher().checkFailure("HOLD: block-1 has no reading of west")
	f.write("west", client.Delete("west-tunnel", "occupancy", "block-1"))
	runDispatcher().checkFailure("HOLD: block-1 has no reading of west")
	for _, tile := range []string{"west", "central", "east"} {
		f.write(tile, client.Put("line-a", "occupancy", "junction", client.Number(0)))
	}
	runDispatcher("central", "west-central", "junction").checkFailure("HOLD: the strip line-a has 3 tiles")
	putOccupancy("west", 0.75)
	f.readAgreed("central", "west-central")
	putOccupancy("central", 0)
	runDispatcher().checkFailure("HOLD: block-1 is occupied, says west")
	putOccupancy("west", 0)
	for _, tile := range []string{"west", "central"} {
		f.write(tile, client.Put("west-tunnel", "position", "train-7", client.Integer(2000)))
	}
	runDispatcher().checkFailure("HOLD: cells with conflicts: 1")
	f.write("central", client.Delete("west-tunnel", "position", "train-7"))
	proxyURL := startClaimProxy(t, f.Node("n1"), func() { putOccupancy("west", 1) })
	runProgram(t, "node", program, proxyURL).checkFailure("HOLD: block-1 is occupied, says west")
	putOccupancy("west", 0)
	runDispatcher().checkSuccess("PROCEED: train-8 holds block-1")
	runDispatcher("west", "west-central", "block-1", "train-9").checkFailure("HOLD: block-1 is claimed for train-8")
	f.selectNodes("n0").Pause()
	runDispatcher().checkFailure("HOLD: the border is not agreed")
	f.selectNodes("n1").Kill()
	runDispatcher().checkFailure("HOLD: [unavailable]")
}

// startClaimProxy returns the URL of a proxy for n that calls beforeWrite before it passes on a call of Write. It hides the owners' addresses.
func startClaimProxy(t *testing.T, n *localcluster.Node, beforeWrite func()) string {
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.Out.URL.Scheme, request.Out.URL.Host, request.Out.Host = "http", n.ClientAddress(), n.ClientAddress()
			if strings.HasSuffix(request.In.URL.Path, "/Write") {
				beforeWrite()
			}
		},
		ModifyResponse: func(response *http.Response) error {
			response.Header.Del("Sheaf-Owner")
			return nil
		},
	})
	t.Cleanup(proxy.Close)
	return proxy.URL
}
