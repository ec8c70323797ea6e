package test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

const (
	format1Directory = "testdata/format-1"
	// format1Checksum covers the files of the three nodes. See the README beside them.
	format1Checksum = "172fbe0217cfdd29db3f6d611309124fb15580a5c33a4f489f5bf99f248dde86"
)

func TestFormat1FilesAreUnchanged(t *testing.T) {
	hash := sha256.New()
	for _, path := range must(filepath.Glob(filepath.Join(format1Directory, "nodes/*/*")))(t) {
		fmt.Fprintln(hash, path)
		hash.Write(must(os.ReadFile(path))(t))
	}
	checkEqual(t, format1Checksum, fmt.Sprintf("%x", hash.Sum(nil)))
}

func TestFormat1DataDirectoriesOpen(t *testing.T) {
	// With one directory left out, that node's log comes from the replicas of its backups.
	for _, wipedNode := range []string{"none", "n0", "n1", "n2"} {
		t.Run("wiped="+wipedNode, func(t *testing.T) {
			f := newFixture(t, localcluster.Options{TopologyPath: filepath.Join(format1Directory, "topology.json")})
			for _, node := range f.Nodes() {
				if node.Name() != wipedNode {
					checkNoError(t, os.CopyFS(node.DataDirectory(), os.DirFS(filepath.Join(format1Directory, "nodes", node.Name()))))
				}
			}
			f.restart(f.Nodes().Names()...)
			f.store = f.connect(client.Config{})
			f.waitUntilRedundant()
			for _, node := range f.Nodes() {
				// A node sets aside the files that it cannot read, and its backups would hide that.
				checkEqual(t, 0, len(must(filepath.Glob(filepath.Join(node.DataDirectory(), "damaged-*")))(t)))
			}
			f.checkFormat1Retries()
			for _, tile := range f.topology.Tiles {
				expected := readFormat1Message(t, tile.Name, new(sheafv1.ReadTileResponse))
				actual := must(f.store.ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: tile.Name, Local: true}))(t)
				checkEqual(t, expected.Cells, actual.Cells)
			}
		})
	}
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
