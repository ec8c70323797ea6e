package test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// nodeBinaryPath lets these benchmarks measure another release.
var nodeBinaryPath = os.Getenv("SHEAF_NODE_BINARY")

func (f *fixture) sumNodeStatuses() (cellCount, failoverCount uint64) {
	for _, node := range f.Nodes() {
		status := f.waitForNodeStatus(node.Name(), func(*sheafv1.GetNodeStatusResponse) bool { return true })
		cellCount, failoverCount = cellCount+status.CellCount, failoverCount+status.FailoverCount
	}
	return cellCount, failoverCount
}

func (f *fixture) reportSizes(b *testing.B, phase string) {
	b.ReportMetric(float64(f.Nodes().ReadUsage().ResidentBytes)/1e6, phase+"-resident-MB")
	b.ReportMetric(float64(f.Nodes().MeasureDiskBytes())/1e6, phase+"-disk-MB")
}

// BenchmarkDeletedKeys creates and then deletes 3,000,000 keys of a border that keeps 1,000 others. It reports
// the sizes of the three nodes together at the start, when both tiles have the deletes, and one and two minutes later.
func BenchmarkDeletedKeys(b *testing.B) {
	const keptCount, deletedCount, batchSize = 1000, 3_000_000, 2000
	f := startFixture(b, localcluster.Options{BinaryPath: nodeBinaryPath})
	f.writeKeys("west", "west-tunnel", keptCount)
	reportSizes := func(phase string) {
		f.reportSizes(b, phase)
		b.ReportMetric(float64(proto.Size(f.readAgreed("central", "west-central")))/1e3, phase+"-read-KB")
	}
	initialCellCount := 2 * uint64(len(f.readAgreed("central", "west-central").Cells))
	reportSizes("0-start")
	for _, isDelete := range []bool{false, true} {
		for first := 0; first < deletedCount; first += batchSize {
			writes := make([]*sheafv1.Write, batchSize)
			for index := range writes {
				if writes[index] = newPositionWrite("west-tunnel", fmt.Sprintf("trip-%09d", first+index), 1); isDelete {
					writes[index].Value, writes[index].Delete = nil, true
				}
			}
			f.write("west", writes...)
		}
	}
	f.waitUntilSettled("west-tunnel", "central")
	deletedAt := time.Now()
	f.reportSizes(b, "1-deleted")
	for index, phase := range []string{"2-minute", "3-two-minutes"} {
		for deadline := deletedAt.Add(time.Duration(index+1) * time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
			cellCount, failoverCount := f.sumNodeStatuses()
			if b.ReportMetric(float64(failoverCount), "failovers"); cellCount > initialCellCount {
				b.ReportMetric(time.Since(deletedAt).Seconds(), "s-with-deleted-cells")
			}
		}
		reportSizes(phase)
	}
	f.checkKeys("west", "west-tunnel", keptCount)
	b.ReportMetric(0, "ns/op")
}

// waitUntilSettled waits for a round on each overlap of tile that carries strip. It lists no cells.
func (f *fixture) waitUntilSettled(strip, tile string) {
	request := &sheafv1.ReadTileRequest{Tile: tile, Keys: []*sheafv1.CellKey{{Strip: strip, Field: "position", Key: "absent"}}, TimeoutMs: readTimeoutMs}
	waitUntil(f.t, func() error {
		response, err := f.store.ReadTile(f.ctx, request)
		for _, overlap := range response.GetOverlaps() {
			if overlap.Status != agreed {
				return fmt.Errorf("overlap %s is unsettled: %v", overlap.Overlap, overlap.Reason)
			}
		}
		return err
	})
}

// BenchmarkKeyOfManyWriters writes a key of a line-wide strip 800 times, at one tile or at each of 800 in turn. It
// then times the three nodes' CPU for further writes of that key at one tile: at once, and again after 45 s
// with one write a second.
func BenchmarkKeyOfManyWriters(b *testing.B) {
	const tileCount, laterWriteCount, writeInterval = 800, 100, 50 * time.Millisecond
	for _, writerCount := range []int{1, tileCount} {
		b.Run(fmt.Sprint(writerCount), func(b *testing.B) {
			corridor := must(generate.Generate(generate.Options{Shape: generate.ShapeCorridor, TileCount: tileCount, Deployment: generate.Deployment{NodeCount: 3}}))(b)
			f := startFixture(b, localcluster.Options{BinaryPath: nodeBinaryPath, TopologyPath: writeTopologyFile(b, corridor)})
			var previous *sheafv1.Version
			// writeInTurn waits until the tile has the previous write, so that there is no conflict.
			writeInTurn := func(tileIndex int) {
				tile := corridor.Tiles[tileIndex].Name
				waitUntil(b, func() error {
					if cell := f.readLocalCells(tile)["line/note/train"]; !proto.Equal(cell.GetVersion(), previous) {
						return fmt.Errorf("tile %s has {%v}, expected the version {%v}", tile, cell, previous)
					}
					return nil
				})
				previous = f.write(tile, client.Put("line", "note", "train", client.Text(tile)))[0].Version
			}
			measureWrites := func(phase string, count int, getWriter func(index int) int) {
				initial := f.Nodes().ReadUsage().CPUTime
				ticker := time.NewTicker(writeInterval)
				defer ticker.Stop()
				for index := range count {
					<-ticker.C
					writeInTurn(getWriter(index))
				}
				time.Sleep(time.Second)
				b.ReportMetric((f.Nodes().ReadUsage().CPUTime-initial).Seconds()*1000/float64(count), phase+"-CPU-ms/write")
				b.ReportMetric(float64(f.Nodes().ReadUsage().ResidentBytes)/1e6, phase+"-resident-MB")
			}
			getLastWriter := func(int) int { return writerCount - 1 }
			measureWrites("0-in-turn", tileCount, func(index int) int { return index % writerCount })
			measureWrites("1-at-once", laterWriteCount, getLastWriter)
			for range 45 {
				time.Sleep(time.Second)
				writeInTurn(writerCount - 1)
			}
			measureWrites("2-later", laterWriteCount, getLastWriter)
			b.ReportMetric(0, "ns/op")
		})
	}
}
