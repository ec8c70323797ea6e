package test

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func (f *fixture) checkHandoversFinished() {
	f.t.Helper()
	for _, node := range f.Nodes() {
		if log := string(must(os.ReadFile(node.LogPath()))(f.t)); strings.Contains(log, "the handover did not finish") {
			f.t.Fatalf("%s waited for its whole timeout:\n%s", node.Name(), log)
		}
	}
}

func TestSIGTERMHandsTilesOverAndEndsTheVote(t *testing.T) {
	f := startFixture(t, localcluster.Options{NodeFlags: withoutFailover})
	stopAndCheck := f.startLoad()
	checkNoError(t, f.selectNodes("n0").Stop())
	f.write("west", newPositionWrite("west-depot", "after", 1))
	stopAndCheck()
	status := must(f.store.GetClusterStatus(f.ctx, nil))(t)
	checkEqual(t, []uint64{0, 1}, []uint64{status.FailoverCount, status.HandoverCount})
	f.checkHandoversFinished()

	// The other two are now the only voters, so they restart without n0.
	f.selectNodes("n1", "n2").Kill()
	checkNoError(t, f.selectNodes("n1", "n2").Start(f.ctx, "--failure-timeout=150ms"))
	checkInteger(t, f.readLocalCells("west"), "west-depot/position/after", 1)
}

func TestStoppingEveryNodeAtOnceWaitsForNoHandover(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	stopAndCheck := f.startLoad()
	for range 10 {
		f.waitUntilRedundant()
		f.restart(f.Nodes().Names()...)
	}
	stopAndCheck()
	f.checkHandoversFinished()
}

func TestDeclareLostEndsTheWaitAfterAPowerCut(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	for tile, strip := range loadStrips {
		f.writeKeys(tile, strip, 100)
	}
	declareLost := func(machine string) commandResult {
		return f.runCommand("cluster", "declare-lost", machine, "--topology", f.TopologyPath())
	}
	declareLost("m9").checkFailure(`no machine "m9"`)
	declareLost("m0").checkFailure(`node "n0"`, "still answers")

	f.Nodes().Kill()
	checkNoError(t, f.selectNodes("n1").Start(f.ctx))
	declareLost("m0").checkFailure(`node "n2"`, "repeat the command")
	checkNoError(t, f.selectNodes("n2").Start(f.ctx))
	f.waitForNodeStatus("n2", func(status *sheafv1.GetNodeStatusResponse) bool {
		return strings.Contains(status.Detail, `machine "m0"`) && strings.Contains(status.Detail, "declare-lost")
	})
	declareLost("m0").checkSuccess("declared lost")
	for tile, strip := range loadStrips {
		f.checkKeys(tile, strip, 100)
		f.writeKeys(tile, strip, 200)
	}

	f.wipeAndRestart("n0")
	f.waitUntilRedundant()
	f.wipeAndRestart("n1")
	for tile, strip := range loadStrips {
		f.checkKeys(tile, strip, 200)
	}
}

func TestSIGHUPDoesNotEndANode(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	node := f.selectNodes("n0")[0]
	checkNoError(t, syscall.Kill(node.PID(), syscall.SIGHUP))
	for !strings.Contains(string(must(os.ReadFile(node.LogPath()))(t)), "ignored SIGHUP") {
		checkNoError(t, node.CheckRunning())
		checkNoError(t, f.ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
	checkNoError(t, f.selectNodes("n0").Stop())
}
