package test

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// collapseSpaces removes the alignment of a table.
func collapseSpaces(text string) string { return strings.Join(strings.Fields(text), " ") }

func TestExampleValuesThroughCLI(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.runClientCommand("put", "west", "west-tunnel", "position", "train-7", "2000").checkSuccess("@west")
	f.runCommand("put", "west", "line-a", "signal-offset", "s1", "1000", "--topology", f.TopologyPath()).checkSuccess()
	f.runClientCommand("status", "--wait").checkSuccess("2 of 2", "3 of 3")

	table := f.runClientCommand("get", "central", "--overlap", "west-central", "--require-agreed", "--timeout", "5s").checkSuccess("agreed at version")
	checkContains(t, collapseSpaces(table), "west-tunnel position train-7 50000 2000", "line-a signal-offset s1 76000 1000")
	var tile sheafv1.ReadTileResponse
	checkNoError(t, protojson.Unmarshal([]byte(f.runClientCommand("get", "east", "line-a", "--json").checkSuccess()), &tile))
	checkInteger(t, indexCells(tile.Cells), "line-a/signal-offset/s1", 76000)

	f.runClientCommand("delete", "central", "west-tunnel", "position", "train-7").checkSuccess("@central", "@west")
	table = f.runClientCommand("get", "west", "west-tunnel", "position", "train-7", "--timeout", "5s").checkSuccess()
	checkContains(t, collapseSpaces(table), "train-7 deleted yes")
	f.runCommand("__complete", "put", "--address", f.Node("n0").ClientAddress(), "").checkSuccess("central\n", "west\n")
}

func TestCLIParsesValuesAndPreconditions(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	put := func(arguments ...string) commandResult {
		return f.runClientCommand("put", append([]string{"west", "west-depot"}, arguments...)...)
	}
	version := strings.Fields(put("position", "k", "1", "--if-unwritten").checkSuccess())[2]
	put("position", "k", "2", "--if-unwritten").checkFailure("write refused", "failed_precondition")
	put("position", "k", "-150", "--if-version", version).checkSuccess(version)
	put("position", "k", "3", "--if-version", version).checkFailure("failed_precondition")
	put("occupancy", "k", "-.5").checkSuccess()
	put("note", "k\x1b[2J", "--", "--red\x1b[31m\n\u202e").checkSuccess()
	put("note", "digits", "007").checkSuccess()

	put("note", "-5", "\u009b31m\x7f\U000e0001").checkSuccess()
	f.runClientCommand("get", "west", "west-depot", "note", "-5", "--json").checkSuccess(`"\u009b31m\u007f\udb40\udc01"`)
	f.runClientCommand("delete", "west", "west-depot", "note", "-5").checkSuccess()

	put("position", "k", "1.5").checkFailure(`value is "1.5", expected a decimal integer`)
	put("occupancy", "k", "NaN").checkFailure("invalid_argument")
	put("speed", "k", "1").checkFailure(`field is "speed"`, "position")
	put("position", "k").checkFailure("TILE STRIP FIELD KEY VALUE")
	put("position", "k", "4", "--if-version", "").checkFailure("TIMESTAMP@ORIGIN")
	f.runClientCommand("get", "nowhere").checkFailure(`tile "nowhere"`)

	checkContains(t, collapseSpaces(f.runClientCommand("get", "west", "west-depot").checkSuccess()),
		"position k -150", "occupancy k -0.5", `note digits "007"`, `note "k\x1b[2J" "--red\x1b[31m\n\u202e"`)
}

func TestCLIWatchPrintsChangesUntilInterrupted(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	command := exec.CommandContext(f.ctx, f.options.BinaryPath, "watch", "central", "west-central", "--topology", f.TopologyPath())
	lines := bufio.NewScanner(must(command.StdoutPipe())(t))
	checkNoError(t, command.Start())
	defer time.AfterFunc(hangTimeout, func() { _ = command.Process.Kill() }).Stop()
	waitForLine := func(expected string) {
		t.Helper()
		for lines.Scan() {
			if strings.Contains(collapseSpaces(lines.Text()), expected) {
				return
			}
		}
		t.Fatalf("the output ended without %q", expected)
	}
	waitForLine("snapshot of 0 cells")
	f.write("west", newPositionWrite("west-tunnel", "train-7", 2000))
	waitForLine("west-tunnel position train-7 50000")
	f.selectNodes("n1").Kill()
	waitForLine("west-central unsettled (node unreachable)")
	waitForLine("west-central agreed")
	f.write("west", newPositionWrite("west-tunnel", "train-7", 3000))
	waitForLine("west-tunnel position train-7 49000")
	checkNoError(t, command.Process.Signal(os.Interrupt))
	checkNoError(t, command.Wait())
}

func TestCLIStatusNamesMissingNodesAndGuardsStops(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.runClientCommand("status", "--wait", "--can-stop", "m0").checkSuccess("machine m0 can stop")
	f.runClientCommand("status", "--wait", "--can-stop", "m9").checkFailure(`machine "m9" is not in`)

	// The controller revises a tile's route once it has been created. A node that has not stored that is read-only after a restart.
	waitUntil(t, func() error {
		response, err := f.getService("n1").LocateTile(f.ctx, &sheafv1.LocateTileRequest{Tile: "central"})
		if err == nil && response.Route.GetRevision() <= 1 {
			return fmt.Errorf("the route is {%v}, expected a revision above 1", response.Route)
		}
		return err
	})
	f.writeKeys("central", "west-tunnel", 1)
	f.waitUntilOwner("central", "n1")
	f.selectNodes("n0", "n1").Kill()
	checkNoError(t, f.selectNodes("n1").Start(f.ctx))
	f.waitForNodeStatus("n1", func(status *sheafv1.GetNodeStatusResponse) bool { return strings.Contains(status.Detail, "n0") })
	// These parts follow from the absence of n0 alone, so the first status must have them even if n1 answers late.
	checkContains(t, collapseSpaces(f.runClientCommand("status").checkSuccess()), "settled no", "redundancy restored no")
	f.waitForOutput([]string{"status", "--address", f.Node("n2").ClientAddress()},
		"settled no", "no answer from n0", "redundancy restored no", "overlaps agreed 0 of 2", "central-east unsettled", "n1 m1 1 recovering")
	f.runClientCommand("status", "--can-stop", "m2").checkFailure("must not stop", "n0")
	f.runClientCommand("status", "--wait", "--timeout", "100ms").checkFailure("--timeout of 100ms passed")

	f.restart("n0")
	var status sheafv1.GetClusterStatusResponse
	checkNoError(t, protojson.Unmarshal([]byte(f.runClientCommand("status", "--wait", "--json").checkSuccess()), &status))
	if !status.Settled || !status.RedundancyRestored || status.Energy != 0 {
		t.Errorf("status is {%v}, expected a settled, redundant cluster with no energy", &status)
	}
}
