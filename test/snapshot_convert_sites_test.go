package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

// Each write is in two sites, but the command counted the missing machines.
func TestConversionNeedsNoDirectoryOfOneSite(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ring.json")
	generate := runProgram(t, clustertest.BuildBinary(t), "topology", "generate", "--shape", "ring", "--tiles", "6", "--machines", "6")
	checkNoError(t, os.WriteFile(path, []byte(generate.checkSuccess()), 0o600))
	file := must(topology.Load(path))(t)
	for index := range file.Nodes {
		file.Nodes[index].Site, file.Nodes[index].Backups = fmt.Sprint("site-", index/2), nil
	}
	f := startFixture(t, localcluster.Options{TopologyPath: writeTopologyFile(t, file)})
	stripsByTile := map[string]string{}
	for _, overlap := range f.topology.Overlaps {
		stripsByTile[overlap.Tiles[0]] = overlap.Strips[0].Name
		f.writeKeys(overlap.Tiles[0], overlap.Strips[0].Name, 10)
	}
	f.waitUntilRedundant()
	f.Nodes().Pause()
	f.Nodes().Kill()

	restoreThird := copyDirectories(t, f.selectNodes("n2"))
	checkNoError(t, f.selectNodes("n0", "n1", "n2").Wipe())
	f.checkConversionIsRefused("only that of one machine or site may be")
	restoreThird()
	f.convertAndRestore()
	for tile, strip := range stripsByTile {
		f.checkKeys(tile, strip, 10)
	}
}
