package test

import (
	"strings"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestTwoEmptyDisksNeedAnAcceptance(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	for tile, strip := range loadStrips {
		f.writeKeys(tile, strip, 10)
	}
	f.waitUntilRedundant()
	accept := func(arguments ...string) commandResult {
		return f.runCommand(append([]string{"cluster", "accept-data-loss", "--topology", f.TopologyPath()}, arguments...)...)
	}
	accept().checkFailure("--all")
	accept("absent").checkFailure("no tile of these names", "absent")
	accept("--all").checkSuccess("no tile waits")

	f.Nodes().Kill()
	checkNoError(t, f.selectNodes("n0", "n1").Wipe())
	checkNoError(t, f.Nodes().Start(f.ctx))
	f.waitForNodeStatus("n2", func(status *sheafv1.GetNodeStatusResponse) bool {
		return strings.Contains(status.Detail, "accept-data-loss") && !status.RedundancyRestored
	})
	accept("--all").checkSuccess("(cluster state) goes on")
	for tile, strip := range loadStrips {
		f.checkKeys(tile, strip, 10)
	}
	f.waitUntilRedundant()
}
