package test

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func TestClusterAtVersion5MixesThreeReleases(t *testing.T) {
	f := startRollingFixture(t)
	machines := f.MachineNames()
	stopAndCheck := f.startCheckedLoad()
	// The controller prefers the last node. With 0971154d it would finalize to version 6.
	f.restartWith(clustertest.BuildRelease(t, clustertest.Format6Commit), machines[3])
	f.restartWith(f.workingTreePath, machines[1:3]...)
	f.checkVersions(5, machines[0], machines[3])
	f.changeTopologyAndPlacement(0)
	f.restartWith(f.workingTreePath, machines[0])
	f.runControlCommand("cluster", "finalize-upgrade").checkFailure("the previous release still runs on " + f.Machine(machines[3])[0].Name())
	f.checkStoredFormat(5, f.Nodes())

	f.restartWith(f.workingTreePath, machines[3])
	f.runControlCommand("cluster", "finalize-upgrade").checkSuccess("the cluster is at version 7")
	f.checkStoredFormat(7, f.Nodes())
	stopAndCheck()
}

// The nodes are killed once one has marked its directory. The revision usually follows later, and either order must end at version 6.
func TestFinalizationThatTheReleaseOfVersion6HasBegunIsCompleted(t *testing.T) {
	f := startRollingFixture(t)
	machines, releasePath := f.MachineNames(), clustertest.BuildRelease(t, clustertest.Format6Commit)
	stopAndCheck := f.startCheckedLoad()
	f.restartWith(releasePath, machines...)
	f.waitUntilAgreedUnderLoad()
	ctx, cancel := context.WithTimeout(f.ctx, hangTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, releasePath, "cluster", "finalize-upgrade", "--topology", f.TopologyPath(), "--credentials", f.options.CredentialsDirectory)
	checkNoError(t, command.Start())
	isMarked := func(node *localcluster.Node) bool { return readStoredFormat(t, node) == 6 }
	for !slices.ContainsFunc(f.Nodes(), isMarked) {
		checkNoError(t, wait.Sleep(ctx, time.Millisecond))
	}
	f.Nodes().Kill()
	cancel()
	_ = command.Wait() // The command was killed, or had completed.

	for _, machine := range machines[1:] {
		f.Machine(machine).SetBinaryPath(f.workingTreePath)
	}
	f.restart(f.Nodes().Names()...)
	f.checkVersions(6, machines[0])
	f.checkStoredFormat(6, f.Nodes())
	f.createAdminToken()
	f.restartWith(f.workingTreePath, machines[0])
	f.runControlCommand("cluster", "finalize-upgrade").checkSuccess("the cluster is at version 7")
	f.checkStoredFormat(7, f.Nodes())
	stopAndCheck()
}

// waitUntilAgreedUnderLoad waits until every node is ready, redundancy is restored and every overlap is agreed.
// "status --wait" alone also requires two surveys without a write between them, which a load permits only by chance.
func (f rollingFixture) waitUntilAgreedUnderLoad() {
	f.t.Helper()
	f.runControlCommand("status", "--wait", "--can-stop", f.MachineNames()[0]).checkSuccess()
	waitUntil(f.t, func() error {
		status, err := f.store.GetClusterStatus(f.ctx, &sheafv1.GetClusterStatusRequest{})
		if err == nil && (!status.RedundancyRestored || status.UnsettledOverlapCount > 0) {
			return fmt.Errorf("the status is {%v}, expected restored redundancy and no unsettled overlap", status)
		}
		return err
	})
}

func TestMixedClusterAtVersion6KeepsItsFeatures(t *testing.T) {
	f := startRollingFixtureAt(t, 6)
	f.restartWith(f.workingTreePath, f.MachineNames()[:2]...)
	f.runControlCommand("status", "--wait").checkSuccess()
	for _, tile := range []string{"t0", "t7"} {
		f.write(tile, newPositionWrite("depot-"+tile, "key", 1), client.Check("depot-"+tile, "position", "other", client.IfUnchanged(nil)))
		checkEqual(t, "key=1", listKeysAndValues(f.runControlCommand("changes", tile, "--until-now").checkSuccess()))
	}
	f.runControlCommand("token", "create", "reader", "--role", "read").checkSuccess()
	path := filepath.Join(t.TempDir(), "snapshot")
	f.runControlCommand("snapshot", "save", path).checkSuccess()
	runProgram(t, f.releasePath, "snapshot", "inspect", path).checkSuccess()
	f.checkStoredFormat(6, f.Nodes())
}

func TestSnapshotsOfEachClusterVersionAreRestored(t *testing.T) {
	for _, clusterVersion := range []uint32{5, 6, 7} {
		t.Run(fmt.Sprint(clusterVersion), func(t *testing.T) {
			f := startRelease(t, releaseCommits[min(clusterVersion, 6)], localcluster.Options{})
			f.writeToAllTiles("key", 1)
			if clusterVersion == 7 {
				checkNoError(t, f.Nodes().Stop())
				f.installWorkingTree()
				f.restartAllNodes()
				f.runControlCommand("cluster", "finalize-upgrade").checkSuccess("version 7")
			}
			savedPath := filepath.Join(t.TempDir(), "snapshot")
			if clusterVersion > 5 {
				f.runControlCommand("snapshot", "save", savedPath).checkSuccess()
			}
			checkNoError(t, f.Nodes().Stop())
			f.installWorkingTree()
			f.convertAndRestore()
			checkInteger(t, f.readLocalCells("west"), "west-depot/position/key", 1)
			if clusterVersion > 5 {
				target := f.startRestoreTarget(savedPath, localcluster.Options{})
				target.runRestore(savedPath).checkSuccess()
				checkInteger(t, target.readLocalCells("west"), "west-depot/position/key", 1)
			}
		})
	}
}
