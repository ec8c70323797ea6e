package test

import (
	"fmt"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// No tile learns a write of the other group, and the two groups of machines share no tile's log.
func TestConversionRefusesDirectoriesOfTwoStops(t *testing.T) {
	f := startFixture(t, localcluster.Options{TopologyPath: writeSplitTopology(t), NodeFlags: []string{"--disable-balancing"}})
	checkNoError(t, f.Nodes().Stop())
	var restoresOfFirstStop []func()
	for _, names := range [][]string{{"n0", "n1", "n2"}, {"n3", "n4", "n5"}, {"n1"}} {
		restoresOfFirstStop = append(restoresOfFirstStop, copyDirectories(t, f.selectNodes(names...)))
	}
	f.restartAllNodes()
	waitUntil(t, func() error {
		status, err := f.store.GetClusterStatus(f.ctx, nil)
		if err == nil && (len(status.UnreachableNodes) > 0 || status.LowestRevision < clusterstate.MinGapSize) {
			return fmt.Errorf("the status is %v, expected that every node knows of the restart", status)
		}
		return err
	})
	// Each write also makes that state durable in one group. The pause keeps n1 from being excluded at the stop.
	f.write("west", newPositionWrite("west-depot", "train", 2))
	f.write("east", newPositionWrite("east-bridge", "other", 2))
	f.Nodes().Pause()
	f.Nodes().Kill()
	restoreSecondStop := copyDirectories(t, f.Nodes())
	for _, restoreFirstStop := range restoresOfFirstStop {
		restoreSecondStop()
		restoreFirstStop()
		f.checkConversionIsRefused(conflictAdvice)
		_, result := f.runConvertWithFlags(f.TopologyPath(), f.listDataDirectories(), "--rolling-copy")
		result.checkFailure(conflictAdvice)
	}
	checkNoError(t, f.selectNodes("n1").Wipe())
	f.convertAndRestore()
	checkInteger(t, f.readLocalCells("west"), "west-depot/position/train", 2)
}

// The clone overwrites every key that differs, and trims the log, so neither the bytes nor the cells show the fork.
func TestConversionRefusesACloneBesideOneDirectoryOfTheOriginal(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{format2Commit, format3Commit, format5Commit} {
		t.Run(commit, func(t *testing.T) {
			f := startRelease(t, commit, localcluster.Options{})
			f.Nodes().Pause()
			restoreCopy := copyDirectories(t, f.Nodes())
			f.Nodes().Resume()
			f.write("west", newPositionWrite("west-depot", "key", 2))
			f.Nodes().Kill()
			restoreOriginal := copyDirectories(t, f.selectNodes("n0"))
			restoreCopy()
			f.restartAllNodes()
			f.write("west", newPositionWrite("west-depot", "key", 3))
			f.overwriteText(12)
			checkNoError(t, f.Nodes().Stop())
			restoreOriginal()
			checkNoError(t, f.selectNodes("n1").Wipe())
			f.checkConversionIsRefused(`(node "n0")`, conflictAdvice)
		})
	}
}

func TestConversionAcceptsARollingCopyOnlyWithItsFlag(t *testing.T) {
	f := startRelease(t, format5Commit, localcluster.Options{})
	f.writeToAllTiles("key", 1)
	restoreBackup := f.takeRollingBackup(t, func() {})
	checkNoError(t, f.Nodes().Stop())
	restoreBackup()
	f.checkConversionIsRefused("has run since", "--rolling-copy")
	_, result := f.runConvertWithFlags(f.TopologyPath(), f.listDataDirectories(), "--rolling-copy")
	result.checkSuccess("verified")
}
