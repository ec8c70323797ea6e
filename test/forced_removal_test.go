package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// The example's tiles have all their replicas on n0, n1 and n2. A pause hides those from the operator, so the declaration is false.
func TestForcedRemovalNeedsADeclarationAndKeepsLaterWrites(t *testing.T) {
	for _, removesNodes := range []bool{false, true} {
		t.Run(fmt.Sprint("removes nodes: ", removesNodes), func(t *testing.T) {
			f := startControlledFixture(t, 3, localcluster.Options{RelayNetwork: true})
			lost, owner, survivor := f.selectNodes("n0", "n1", "n2"), f.getService("n2"), f.Node("n3").ClientAddress()
			f.runControlCommand("topology", "apply", f.editGeneration(addSouthBorder)).checkSuccess()
			f.readAgreed("south", "east-south")
			next := *f.topology
			next.Generation++
			next.Tiles, next.Overlaps = []topology.TileSpec{{Name: "south", Node: "n3", PrivateStrips: []string{"border"}}}, nil
			if removesNodes {
				next.Nodes = next.Nodes[3:]
			}
			path := writeTopologyFile(t, &next)
			apply := []string{"topology", "apply", "--delete-data", "--revert", "--abandon-writes", "--address", survivor, path}
			declare := []string{"cluster", "declare-lost", "m0", "m1", "m2", "--address", survivor}

			f.Network().Partition(lost.Names(), []string{"n3", "n4", "n5"})
			f.runCommand(apply...).checkFailure(`["m0" "m1" "m2"]`, "declare-lost")
			f.runCommand(declare...).checkFailure(`node "n0"`, "still answers")
			checkCode(t, f.store.RecordLostMachines(f.ctx, []string{"m0"}, nil), connect.CodeFailedPrecondition)
			lost.Pause()
			f.runCommand(declare...).checkSuccess("declared lost on 3 other nodes")
			f.runCommand("status", "--address", survivor).checkSuccess("declared lost", "m0, m1, m2")
			lost.Resume()
			f.runCommand(apply...).checkFailure("still answers")
			lost.Pause()
			f.runCommand(apply...).checkSuccess("generation 3 is applied")
			lost.Resume()

			write := &sheafv1.WriteRequest{Tile: "east", Writes: []*sheafv1.Write{newPositionWrite("border", "train-7", 4711)}}
			waitUntil(t, func() error { return getError(owner.Write(f.ctx, write)) })
			f.Network().Heal()
			if status := []string{"status", "--address", survivor}; removesNodes {
				f.waitForOutput(status, "removed nodes that run n0, n1, n2; their data directories hold abandoned logs")
			} else {
				f.waitForOutput(status, "abandoned logs n0:", ", n1:", ", n2:")
			}
			f.checkAbandonedFiles(lost, "border position train-7 4711 east")
			if _, err := owner.Write(f.ctx, write); err == nil {
				t.Error("the removed tile has acknowledged a write after its return")
			}
		})
	}
}

// checkAbandonedFiles requires that each of nodes lists one file, and that two of those print expectedRow.
func (f *fixture) checkAbandonedFiles(nodes localcluster.Group, expectedRow string) {
	f.t.Helper()
	var outputs []string
	var path string
	for _, name := range nodes.Names() {
		status := f.waitForNodeStatus(name, func(status *sheafv1.GetNodeStatusResponse) bool { return len(status.AbandonedFiles) == 1 })
		path = status.AbandonedFiles[0]
		outputs = append(outputs, collapseSpaces(f.runCommand("abandoned", path).checkSuccess()))
	}
	if len(slices.DeleteFunc(slices.Clone(outputs), func(output string) bool { return !strings.Contains(output, expectedRow) })) < 2 {
		f.t.Errorf("the files print %q, expected %q in two", outputs, expectedRow)
	}
	f.runCommand("abandoned", "--json", path).checkSuccess(`{"tile":"east"`)
	content, truncatedPath := must(os.ReadFile(path))(f.t), filepath.Join(f.t.TempDir(), "truncated")
	checkNoError(f.t, os.WriteFile(truncatedPath, content[:len(content)-1], 0o600))
	f.runCommand("abandoned", truncatedPath).checkFailure("damaged or incomplete")
	f.runCommand("abandoned", f.TopologyPath()).checkFailure("holds no abandoned logs")
}

func TestDeclareLostSucceedsWhileAnotherMachineIsDown(t *testing.T) {
	f := startControlledFixture(t, 3, localcluster.Options{})
	f.selectNodes("n0", "n3").Kill()
	declareLost := func(machine string) commandResult {
		return f.runCommand("cluster", "declare-lost", machine, "--address", f.Node("n4").ClientAddress())
	}
	declareLost("m0").checkSuccess(`machine "m0" is declared lost on 4 other nodes`)
	// m1 shares its tiles with m2, which has yet to be declared.
	f.selectNodes("n1", "n2").Kill()
	declareLost("m1").checkSuccess("declared lost on 2 other nodes")
	checkNoError(t, f.selectNodes("n0").Start(f.ctx))
	f.waitForClusterStatus(func(status *sheafv1.GetClusterStatusResponse) bool {
		return slices.Equal(status.Controller.GetLostMachines(), []string{"m1"})
	})
}
