package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

const (
	// batchDelay lets the second backup receive its next batch of records.
	batchDelay = time.Second
	// exclusionWait exceeds the time after which a stopped voter is excluded.
	exclusionWait = 4 * time.Second
)

// The steps are those of "Back up and restore" in docs/operate/operations.md.
func TestBackupAndRestore(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.writeKeys("west", "west-depot", 10)
	var restores []func()
	for _, name := range f.Nodes().Names() {
		f.runControlCommand("status", "--wait", "--can-restart", "m"+name[1:]).checkSuccess()
		checkNoError(t, f.selectNodes(name).Stop())
		restores = append(restores, copyDirectories(t, f.selectNodes(name)))
		f.restart(name)
	}
	f.waitUntilRedundant()
	checkNoError(t, f.Nodes().Stop())
	f.restart(f.Nodes().Names()...)
	f.waitUntilRedundant()
	checkNoError(t, f.Nodes().Stop())
	restoreLaterCopy := copyDirectories(t, f.selectNodes("n2"))

	for _, restore := range restores {
		restore()
	}
	f.restart(f.Nodes().Names()...)
	f.runControlCommand("status", "--wait").checkSuccess()
	f.store = f.connect(client.Config{})
	f.checkKeys("west", "west-depot", 10)
	f.writeKeys("east", "east-bridge", 10)

	f.selectNodes("n2").Kill()
	restoreLaterCopy()
	checkNoError(t, f.selectNodes("n2").Start(f.ctx))
	f.waitForNodeStatus("n2", func(status *sheafv1.GetNodeStatusResponse) bool {
		return strings.Contains(status.Detail, "another history")
	})
	f.wipeAndRestart("n2")
	f.waitUntilRedundant()
	f.checkKeys("east", "east-bridge", 10)
}

func TestRollingBackupOfAnEarlierReleaseIsRestored(t *testing.T) {
	t.Parallel()
	for _, commit := range []string{format2Commit, format3Commit} {
		t.Run(commit, func(t *testing.T) {
			f := startRelease(t, commit, localcluster.Options{})
			tiles := map[string]string{"west": "west-depot", "central": "line-a", "east": "east-bridge"}
			restoreBackup := f.takeRollingBackup(t, func() {
				for tile, strip := range tiles {
					f.writeKeys(tile, strip, 10)
				}
				time.Sleep(batchDelay)
			})
			checkNoError(t, f.Nodes().Stop())
			restoreBackup()
			f.installWorkingTree()
			f.restart(f.Nodes().Names()...)
			f.waitUntilRedundant()
			for tile, strip := range tiles {
				f.checkKeys(tile, strip, 10)
			}
		})
	}
}

// The log of n0 on the clone's n2 continues the cluster's own, as on the last copy of a rolling backup.
func TestDirectoryOfAFormat1CloneIsNotAdopted(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isRolling, trimsLog bool }{
		"stopped cluster": {false, false},
		"rolling backup":  {true, false},
		"trimmed log":     {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRelease(t, format1Commit, localcluster.Options{})
			writeValue := func(tile, strip string, value int64) {
				f.write(tile, client.Put(strip, "position", "key", client.Integer(value)))
				time.Sleep(batchDelay)
			}
			writeValue("west", "west-depot", 1)
			writeValue("east", "east-bridge", 0)
			restoreBackup := func() {}
			if test.isRolling {
				restoreBackup = f.takeRollingBackup(t, func() {})
				writeValue("east", "east-bridge", 1)
			}
			if test.trimsLog {
				writeValue("west", "west-depot", 1)
			}
			checkNoError(t, f.Nodes().Stop())
			restoreOthers, restoreLast := copyDirectories(t, f.selectNodes("n0", "n1")), copyDirectories(t, f.selectNodes("n2"))
			restoreBackup()
			f.restart(f.Nodes().Names()...)
			if f.waitUntilRedundant(); test.trimsLog {
				f.overwriteText(12)
			}
			writeValue("west", "west-depot", 2)
			checkNoError(t, f.Nodes().Stop())
			restoreOthers()
			f.installWorkingTree()
			f.checkConversionIsRefused("diverges")

			restoreLast()
			f.convertAndRestore()
			checkInteger(t, f.readLocalCells("west"), "west-depot/position/key", 1)
		})
	}
}

// takeRollingBackup calls prepareStop before each node stops, and returns a function that restores all copies.
func (f *releaseFixture) takeRollingBackup(t *testing.T, prepareStop func()) (restoreBackup func()) {
	var restores []func()
	for _, name := range f.Nodes().Names() {
		prepareStop()
		checkNoError(t, f.selectNodes(name).Stop())
		restores = append(restores, copyDirectories(t, f.selectNodes(name)))
		f.restart(name)
		f.waitUntilRedundant()
	}
	return func() {
		for _, restore := range restores {
			restore()
		}
	}
}

// checkUnsettled requires that the cluster does not settle in 8 s, and that its status contains expected.
func (f *fixture) checkUnsettled(expected string) {
	f.t.Helper()
	result := f.runControlCommand("status", "--wait", "--timeout", "8s")
	result.checkExitStatus(1)
	checkContains(f.t, collapseSpaces(result.stdout), "redundancy restored no")
	// A survey lacks the details of a node that answers late.
	waitUntil(f.t, func() error {
		if strings.Contains(result.stdout, expected) {
			return nil
		}
		result = f.runControlCommand("status")
		checkContains(f.t, collapseSpaces(result.stdout), "redundancy restored no")
		return fmt.Errorf("expected %q in:\n%s", expected, result.stdout)
	})
}

// n2 is upgraded on a copy from a history that a restore under stored format 3 has discarded, and that has more epochs.
func TestDiscardedCopyDoesNotWinTheUpgrade(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		discardedKeyCount int
		// Headers alone show the fork unless the discarded history has excluded n1.
		excludesVoter, trimsDiscardedLog bool
	}{
		"other records":     {60, true, false},
		"a shorter epoch":   {1, true, true},
		"no common records": {60, false, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startRelease(t, format3Commit, localcluster.Options{})
			f.waitUntilRedundant()
			f.Nodes().Kill()
			restoreBackup := copyDirectories(t, f.Nodes())
			runWithWrites := func(prefix string, keyCount int) {
				f.restart(f.Nodes().Names()...)
				f.waitUntilRedundant()
				f.store = f.connect(client.Config{})
				for index := range keyCount {
					f.write("west", client.Put("west-depot", "position", fmt.Sprint(prefix, index), client.Integer(1)))
				}
			}
			for index := range 4 {
				if runWithWrites("discarded", test.discardedKeyCount); index == 3 && test.trimsDiscardedLog {
					f.overwriteText(12)
				}
				if time.Sleep(batchDelay); index == 3 && test.excludesVoter {
					f.selectNodes("n1").Kill()
					time.Sleep(exclusionWait)
				}
				f.Nodes().Kill()
			}
			restoreDiscardedCopy := copyDirectories(t, f.selectNodes("n2"))
			restoreBackup()
			runWithWrites("kept", 30)
			time.Sleep(batchDelay)
			f.Nodes().Kill()
			restoreOwnDirectory := copyDirectories(t, f.selectNodes("n2"))

			restoreDiscardedCopy()
			f.installWorkingTree()
			checkNoError(t, f.Nodes().Start(f.ctx))
			f.checkUnsettled("another history")
			f.selectNodes("n2").Kill()
			restoreOwnDirectory()
			f.restart("n2")
			f.waitUntilRedundant()
			cells := f.readLocalCells("west")
			for index := range 30 {
				checkInteger(t, cells, fmt.Sprint("west-depot/position/kept", index), 1)
			}
		})
	}
}
