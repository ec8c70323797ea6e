package purge

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// startMesh returns a line with one more overlap of the strip "line" for each pair of tiles that are not neighbours.
func startMesh(t *testing.T, tileCount int, adjustments ...func(*node.Config)) line {
	t.Helper()
	file := compileLine(t, 1, tileCount, tileCount).File
	for second := range tileCount {
		for first := range second - 1 {
			file.Overlaps = append(file.Overlaps, topology.OverlapSpec{
				Name: fmt.Sprintf("mesh%d-%d", first, second), Tiles: []string{getTileName(first), getTileName(second)}, Strips: []topology.StripSpec{{Name: "line"}},
			})
		}
	}
	compiled, err := topology.Compile(file)
	if err != nil {
		t.Fatal(err)
	}
	return startTopology(t, compiled, adjustments...)
}

// The overlaps outside the spanning tree keep the broadcast writes in their backlogs until their next probe.
func TestBroadcastWritesInBacklogDoNotDelayPurge(t *testing.T) {
	l, names := startMesh(t, 4, func(config *node.Config) { config.ProbeInterval = time.Hour }), listKeyNames(2000)
	l.write(1, "line", written, names...)
	l.write(3, "line", deleted, "k")
	for deadline := l.Now() + 2*purgeDelay + purgeDelay/4; l.Now() < deadline; {
		l.write(1, "line", written, names...)
		l.RunFor(500 * time.Millisecond)
	}
	l.require(l.inspect(3, "line", "k").IsEmpty(), "the key to be purged within about twice the purge delay")
}
