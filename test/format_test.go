package test

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

const (
	format1Directory       = "testdata/format-1"
	killedFormat1Directory = "testdata/format-1-killed"
)

func TestFormat1FilesAreUnchanged(t *testing.T) {
	// Each checksum covers the files of the nodes. See the README beside them.
	for directory, checksum := range map[string]string{
		format1Directory:       "172fbe0217cfdd29db3f6d611309124fb15580a5c33a4f489f5bf99f248dde86",
		killedFormat1Directory: "32f7cd0116cddd3ddc9738956515962924600bb651deb8475746e34c144c89a0",
	} {
		hash := sha256.New()
		for _, path := range must(filepath.Glob(filepath.Join(directory, "nodes/*/*")))(t) {
			fmt.Fprintln(hash, path)
			hash.Write(must(os.ReadFile(path))(t))
		}
		checkEqual(t, checksum, fmt.Sprintf("%x", hash.Sum(nil)))
	}
}

// startFormat1Fixture converts and restores a copy of the data directories in directory, of which wipedNode's is left out.
func startFormat1Fixture(t *testing.T, directory, wipedNode string) *fixture {
	// The tests compare deleted keys too. Those of the fixture are older than the default delay, and would be purged within seconds.
	f := newFixture(t, localcluster.Options{TopologyPath: filepath.Join(directory, "topology.json"), NodeFlags: []string{"--purge-delay", "876000h"}})
	for _, node := range f.Nodes() {
		if node.Name() != wipedNode {
			copyFormat1Directory(t, directory, node)
		}
	}
	f.convertAndRestore()
	return f
}

func copyFormat1Directory(t *testing.T, directory string, node *localcluster.Node) {
	t.Helper()
	checkNoError(t, os.CopyFS(node.DataDirectory(), os.DirFS(filepath.Join(directory, "nodes", node.Name()))))
}

func TestFormat1DataDirectoriesOpen(t *testing.T) {
	// With one directory left out, that node's log comes from the replicas of its backups.
	for _, wipedNode := range []string{"none", "n0", "n1", "n2"} {
		t.Run("wiped="+wipedNode, func(t *testing.T) {
			f := startFormat1Fixture(t, format1Directory, wipedNode)
			f.checkFormat1Retries()
			for _, tile := range f.topology.Tiles {
				expected := readFormat1Message(t, tile.Name, new(sheafv1.ReadTileResponse))
				actual := must(f.store.ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: tile.Name, Local: true}))(t)
				checkEqual(t, expected.Cells, actual.Cells)
			}
		})
	}
}

func TestFormat1ClusterThatWasKilledKeepsItsAcknowledgedWrites(t *testing.T) {
	for _, wipedNode := range []string{"none", "n0", "n1", "n2", "n3"} {
		t.Run("wiped="+wipedNode, func(t *testing.T) {
			f := startFormat1Fixture(t, killedFormat1Directory, wipedNode)
			var versions map[string]uint64
			checkNoError(t, json.Unmarshal(must(os.ReadFile(filepath.Join(killedFormat1Directory, "versions.json")))(t), &versions))
			for _, overlap := range f.topology.Overlaps {
				if actual := f.readAgreed(overlap.Tiles[1], overlap.Name).Version; actual <= versions[overlap.Name] {
					t.Errorf("overlap %s has version %d, expected more than %d", overlap.Name, actual, versions[overlap.Name])
				}
			}
			for line := range bytes.Lines(must(os.ReadFile(filepath.Join(killedFormat1Directory, "writes.jsonl")))(t)) {
				f.checkRecordedWrite(line)
			}
		})
	}
}

// checkRecordedWrite repeats one request of writes.jsonl. An acknowledged one must have its cells and its
// receipt. Any other must have all of these or none.
func (f *fixture) checkRecordedWrite(line []byte) {
	f.t.Helper()
	var record struct{ Request, Response json.RawMessage }
	var request sheafv1.WriteRequest
	checkNoError(f.t, errors.Join(json.Unmarshal(line, &record), protojson.Unmarshal(record.Request, &request)))
	cells := f.readLocalCells(request.Tile)
	repeated := must(f.getService("n0").Write(f.ctx, &request))(f.t)
	getCell := func(write *sheafv1.Write) *sheafv1.Cell { return cells[write.Strip+"/"+write.Field+"/"+write.Key] }
	if record.Response != nil {
		var expected sheafv1.WriteResponse
		checkNoError(f.t, protojson.Unmarshal(record.Response, &expected))
		checkEqual(f.t, expected.Results, repeated.Results)
	}
	for index, write := range request.Writes {
		if record.Response == nil && getCell(request.Writes[0]) == nil {
			checkEqual(f.t, true, getCell(write) == nil)
			continue
		}
		checkEqual(f.t, write.Value, getCell(write).GetValue())
		checkEqual(f.t, repeated.Results[index].Version, getCell(write).GetVersion())
	}
}

func TestNodeRefusesAFormat1DirectoryAndLeavesItUnchanged(t *testing.T) {
	f := startFormat1Fixture(t, format1Directory, "none")
	f.writeKeys("west", "west-depot", 100)
	expectedCells := f.readAgreedCells("west")
	f.Nodes().Kill()
	checkNoError(t, f.selectNodes("n0").Wipe())
	copyFormat1Directory(t, format1Directory, f.Node("n0"))
	directory := f.Node("n0").DataDirectory()
	expectedFiles := hashFiles(t, directory)
	f.runCommand("node", "--topology", f.TopologyPath(), "--name", "n0", "--data-dir", directory).checkFailure("sheaf snapshot convert --topology")
	checkEqual(t, expectedFiles, hashFiles(t, directory))
	checkNoError(t, f.selectNodes("n0").Wipe())
	f.restart(f.Nodes().Names()...)
	checkEqual(t, expectedCells, f.readAgreedCells("west"))
}

// checkFormat1Retries repeats requests of the producer "gateway", whose sequences 1, 3 and 4 committed.
// The cells that are compared afterwards show that no retry was applied.
func (f *fixture) checkFormat1Retries() {
	f.t.Helper()
	for sequence := range uint64(4) {
		request := &sheafv1.WriteRequest{Tile: "west", ProducerId: "gateway", Sequence: proto.Uint64(sequence + 1),
			Writes: []*sheafv1.Write{newPositionWrite("west-tunnel", "retried", -1)}}
		if request.GetSequence() == 2 {
			_, err := f.getService("n0").Write(f.ctx, request)
			checkCode(f.t, err, connect.CodeAborted)
			continue
		}
		expected := readFormat1Message(f.t, fmt.Sprint("sequence-", request.GetSequence()), new(sheafv1.WriteResponse)).Results
		// These receipts have no digest, so only the number of writes is compared.
		request.Writes = slices.Repeat(request.Writes, len(expected))
		checkEqual(f.t, expected, must(f.getService("n0").Write(f.ctx, request))(f.t).Results)
	}
}

func readFormat1Message[Message proto.Message](t testing.TB, name string, message Message) Message {
	t.Helper()
	checkNoError(t, protojson.Unmarshal(must(os.ReadFile(filepath.Join(format1Directory, "expected", name+".json")))(t), message))
	return message
}
