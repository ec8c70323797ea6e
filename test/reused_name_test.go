package test

import (
	"fmt"
	"strings"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// replaceEast removes the tile east through n0, calls afterRemoval, and adds the tile again. It does not wait until
// the new tile is served.
func (f *fixture) replaceEast(afterRemoval func()) {
	f.t.Helper()
	addition := must(topology.Load(f.TopologyPath()))(f.t)
	removal := *addition
	removal.Tiles, removal.Overlaps = removal.Tiles[:2], removal.Overlaps[:1]
	removal.Generation, addition.Generation = 2, 3
	f.setBaseGeneration(addition)
	applyFile := func(file *topology.File) {
		f.runCommand("topology", "apply", writeTopologyFile(f.t, file), "--delete-data", "--address", f.Node("n0").ClientAddress()).checkSuccess("is applied")
	}
	applyFile(&removal)
	afterRemoval()
	applyFile(addition)
}

// n2 still has the removed tile, whose log is longer than that of its successor.
func TestSessionOfATileIsNotAnsweredFromItsRemovedPredecessor(t *testing.T) {
	f := startFixtureWithSpares(t, 0, localcluster.Options{RelayNetwork: true})
	f.writeKeys("east", "east-bridge", 100)
	f.waitUntilRedundant()
	f.Network().Isolate([]string{"n2"})
	f.replaceEast(func() {})
	var response *sheafv1.WriteResponse
	waitUntil(t, func() (err error) {
		response, err = f.getService("n0").Write(f.ctx, &sheafv1.WriteRequest{Tile: "east", Writes: []*sheafv1.Write{client.Put("east-bridge", "note", "key", client.Text("new"))}})
		return err
	})
	body := f.postJSON("n2", "ReadTile", fmt.Sprintf(`{"tile": "east", "session": %q}`, response.Session)).body
	if !strings.Contains(body, `"code":"unavailable"`) && !strings.Contains(body, `"text":"new"`) {
		t.Errorf("the response is %s, expected unavailable or the session's write", body)
	}
}

// In stored format 2 both tiles have one ID, and n2 keeps the log of the removed one.
func TestUpgradeDoesNotReviveARemovedTile(t *testing.T) {
	f := startRelease(t, format2Commit, localcluster.Options{})
	f.writeKeys("east", "east-bridge", 10)
	f.waitUntilRedundant()
	checkNoError(t, f.selectNodes("n2").Stop())
	f.replaceEast(func() {
		// In stored format 2, central keeps the cells of east-bridge unless it has had an owner without that strip.
		waitUntil(t, func() error {
			return getError(f.getService("n0").Write(f.ctx, &sheafv1.WriteRequest{Tile: "central", Writes: listPositionWrites("west-tunnel", 1)}))
		})
	})
	checkNoError(t, f.Nodes().Stop())
	f.installWorkingTree()
	checkNoError(t, f.Nodes().Start(f.ctx))
	f.waitUntilRedundant()
	checkEqual(t, 0, len(f.readAgreed("east", "central-east").Cells))
}
