package test

import (
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestBaseFlagNamesTheVersionThatAFileWasEditedFrom(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	writeVersion := func(generation uint64, zone string) string {
		file := f.cloneTopology()
		file.Generation, file.Tiles[0].Labels = generation, map[string]string{"zone": zone}
		return writeTopologyFile(t, file)
	}
	apply := func(arguments ...string) commandResult {
		return f.runCommand(append([]string{"topology", "apply", "--address", f.Node("n2").ClientAddress()}, arguments...)...)
	}
	second, third := writeVersion(2, "a"), writeVersion(3, "b")
	apply(second).checkSuccess("generation 2 is applied")
	apply(third).checkFailure("counts as an edit of generation 1", "--base")
	apply(third, "--base", writeVersion(2, "never applied")).checkFailure("belongs to no generation")
	apply(third, "--base", second).checkSuccess("generation 3 is applied")
	apply(writeVersion(4, "c"), "--base", second).checkFailure("base_generation is 2, expected 3", `label "zone"`)
	apply(writeVersion(4, "c"), "--base", writeTopologyFile(t, &topology.File{})).checkFailure("--base")
	apply(writeVersion(4, "c"), "--base", third).checkSuccess("generation 4 is applied")
}
