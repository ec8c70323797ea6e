package test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

const roundsPerMebibyte = 4

// overwriteText writes mebibyteCount MiB to the same 16 keys of west-depot, and returns the last text.
func (f *fixture) overwriteText(mebibyteCount int) (text string) {
	f.t.Helper()
	return f.overwriteRounds(0, roundsPerMebibyte*mebibyteCount)
}

// overwriteRounds is overwriteText for roundCount requests, each with the text of its number.
func (f *fixture) overwriteRounds(firstRound, roundCount int) (text string) {
	f.t.Helper()
	for round := firstRound; round < firstRound+roundCount; round++ {
		text = strings.Repeat(fmt.Sprintf("%8d", round), 2<<10)
		var writes []*sheafv1.Write
		for key := range 16 {
			writes = append(writes, client.Put("west-depot", "note", fmt.Sprint(key), client.Text(text)))
		}
		f.write("west", writes...)
	}
	return text
}

func TestDamagedFileIsRepairedFromBackups(t *testing.T) {
	// The damage hits the middle of the used part, since a log segment ends in preallocated zeros.
	findMiddle := func(content []byte) int { return len(bytes.TrimRight(content, "\x00")) / 2 }
	for name, damage := range map[string]func([]byte) []byte{
		"flipped bit": func(content []byte) []byte { content[findMiddle(content)] ^= 0x10; return content },
		"truncation":  func(content []byte) []byte { return content[:findMiddle(content)] },
	} {
		t.Run(name, func(t *testing.T) {
			const keyCount = 300
			f := startFixture(t, localcluster.Options{})
			directory := f.Node("n0").DataDirectory()
			for len(must(filepath.Glob(filepath.Join(directory, "checkpoint*")))(t)) == 0 {
				f.overwriteText(1)
			}
			for tile, strip := range loadStrips {
				f.writeKeys(tile, strip, keyCount)
			}
			f.waitUntilRedundant()
			node := f.selectNodes("n0")
			checkNoError(t, node.Stop())
			checkNoError(t, node.Save())
			for _, path := range must(filepath.Glob(filepath.Join(directory, "*")))(t) {
				checkNoError(t, node.RollBack())
				content := must(os.ReadFile(path))(t)
				if len(content) == 0 {
					continue
				}
				t.Log("damaging", filepath.Base(path))
				checkNoError(t, os.WriteFile(path, damage(content), 0o600))
				f.restart("n0")
				f.checkKeys("west", "west-depot", keyCount)
				checkEqual(t, keyCount, len(f.readAgreed("west", "west-central").Cells))
				f.waitUntilRedundant()
			}
			// The repaired node has damaged no peer and is a sound backup again.
			f.wipeAndRestart("n1")
			for tile, strip := range loadStrips {
				f.checkKeys(tile, strip, keyCount)
			}
		})
	}
}

func TestDataDirectoryInUseOrForeignIsRefused(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.writeKeys("west", "west-depot", 10)
	runNode := func(topologyPath, name string) commandResult {
		return f.runCommand("node", "--topology", topologyPath, "--name", name, "--data-dir", f.Node("n0").DataDirectory(), "--bootstrap")
	}
	// Other addresses leave the directory's lock as the only cause of a failure.
	other := f.cloneTopology()
	for index := range other.Nodes {
		f.assignAddresses(&other.Nodes[index], fmt.Sprint("other-", index))
	}
	runNode(writeTopologyFile(f.t, other), "n0").checkFailure("in use by another process")

	checkNoError(t, f.selectNodes("n0").Stop())
	runNode(writeTopologyFile(f.t, other), "n1").checkFailure("belongs to another node", "n0")
	other.ClusterID = "other"
	runNode(writeTopologyFile(f.t, other), "n0").checkFailure("belongs to another node", "example")

	f.restart("n0")
	f.checkKeys("west", "west-depot", 10)
}

func (f *fixture) checkDirectorySizes(maxBytes int64) {
	f.t.Helper()
	for _, node := range f.Nodes() {
		var size int64
		for _, entry := range must(os.ReadDir(node.DataDirectory()))(f.t) {
			if info, err := entry.Info(); !errors.Is(err, fs.ErrNotExist) {
				size += must(info, err)(f.t).Size()
			}
		}
		if size > maxBytes {
			f.t.Errorf("node %s uses %d bytes after the overwrites, expected at most %d", node.Name(), size, maxBytes)
		}
	}
}

func TestDiskUseStaysBoundedUnderOverwrites(t *testing.T) {
	const writtenMebibytes, stepMebibytes, maxDirectoryBytes = 128, 2, 48 << 20
	// A replica that lags by more than a step may add 16 MiB to each log, and four times that to each directory.
	const maxLagBytes = 64 << 20
	f := startFixture(serialTest{t}, localcluster.Options{})
	for step := range writtenMebibytes / stepMebibytes {
		f.overwriteRounds(step*stepMebibytes*roundsPerMebibyte, stepMebibytes*roundsPerMebibyte)
		f.waitUntilRedundant()
	}
	f.checkDirectorySizes(maxDirectoryBytes)
	// Without the pauses of the steps, a node that frees space only while it is idle exceeds even this limit.
	text := f.overwriteRounds(writtenMebibytes*roundsPerMebibyte, writtenMebibytes*roundsPerMebibyte)
	f.waitUntilRedundant()
	f.checkDirectorySizes(maxDirectoryBytes + maxLagBytes)
	f.wipeAndRestart("n0")
	if f.readLocalCells("west")["west-depot/note/15"].GetValue().GetText() != text {
		t.Error("the last overwrite is missing after a wipe")
	}
}
