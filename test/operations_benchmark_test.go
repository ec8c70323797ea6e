package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"google.golang.org/protobuf/encoding/protojson"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// BenchmarkCalls times one call at a time with the given number of cells. In the city, a typical
// overlap has 25 cells and a tile 1,000.
func BenchmarkCalls(b *testing.B) {
	errSnapshotReceived := errors.New("snapshot received")
	for _, cellCount := range []int{25, 250, 1000, 10_000} {
		b.Run(fmt.Sprint(cellCount), func(b *testing.B) {
			f := startFixture(b, localcluster.Options{})
			f.writeKeys("west", "west-tunnel", cellCount)
			checkEqual(b, cellCount, len(f.readAgreed("central", "west-central").Cells))
			runOperation := func(name string, call func(b *testing.B)) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						call(b)
					}
				})
			}
			runOperation("overlap", func(b *testing.B) {
				must(f.store.ReadOverlap(f.ctx, &sheafv1.ReadOverlapRequest{Tile: "central", Overlap: "west-central"}))(b)
			})
			runOperation("tile", func(b *testing.B) { must(f.store.ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: "central"}))(b) })
			runOperation("watch", func(b *testing.B) {
				err := f.store.Watch(f.ctx, &sheafv1.WatchRequest{Tile: "west"}, func(*sheafv1.WatchEvent) error { return errSnapshotReceived })
				checkEqual(b, true, errors.Is(err, errSnapshotReceived))
			})
			runOperation("json", func(b *testing.B) { postJSON(b, f.Node("n1"), "ReadTile", []byte(`{"tile": "central"}`)) })
			runOperation("command", func(*testing.B) { f.runClientCommand("get", "central").checkSuccess() })

			request := &sheafv1.WriteRequest{Tile: "west"}
			for index := range cellCount {
				request.Writes = append(request.Writes, newPositionWrite("west-depot", fmt.Sprint(index), int64(index)))
			}
			requestJSON := must(protojson.Marshal(request))(b)
			runOperation("write", func(*testing.B) { f.write(request.Tile, request.Writes...) })
			runOperation("json-write", func(b *testing.B) { postJSON(b, f.Node("n0"), "Write", requestJSON) })
		})
	}
}

// postJSON receives the response and does not decode it.
func postJSON(b *testing.B, node *localcluster.Node, method string, request []byte) {
	response, err := clustertest.HTTPClient.Post(node.URL()+"/sheaf.v1.SheafService/"+method, "application/json", bytes.NewReader(request))
	checkNoError(b, err)
	defer response.Body.Close()
	must(io.Copy(io.Discard, response.Body))(b)
	checkEqual(b, http.StatusOK, response.StatusCode)
}

// BenchmarkRecovery times a killed node until it acknowledges a write, and until redundancy is restored.
// The node owns the keys of a border strip, and backs up two other nodes. With 100,000 keys and an empty
// disk, the target is to serve within 2 s.
func BenchmarkRecovery(b *testing.B) {
	for _, keyCount := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint(keyCount), func(b *testing.B) {
			f := startFixture(b, localcluster.Options{})
			f.writeKeys("west", "west-tunnel", keyCount)
			measureRecovery := func(name string, stopNode func(localcluster.Group) error) {
				b.Run(name, func(b *testing.B) {
					var servingSeconds, redundantSeconds []float64
					for b.Loop() {
						f.waitUntilRedundant()
						checkNoError(b, stopNode(f.selectNodes("n0")))
						startTime := time.Now()
						servingSeconds = append(servingSeconds, f.measureRestart().Seconds())
						f.waitUntilRedundant()
						redundantSeconds = append(redundantSeconds, time.Since(startTime).Seconds())
					}
					reportMedianAndWorst(b, "s-until-serving", servingSeconds)
					reportMedianAndWorst(b, "s-until-redundant", redundantSeconds)
				})
			}
			measureRecovery("kept", func(group localcluster.Group) error { group.Kill(); return nil })
			measureRecovery("wiped", localcluster.Group.Wipe)
			f.checkKeys("west", "west-tunnel", keyCount)
		})
	}
}

// BenchmarkStartWithCityTopology times one node of a city, until it accepts connections.
func BenchmarkStartWithCityTopology(b *testing.B) {
	for _, tileCount := range []int{2000, 20_000} {
		b.Run(fmt.Sprint(tileCount), func(b *testing.B) {
			city := must(generate.Generate(generate.Options{TileCount: tileCount}))(b)
			var ports localcluster.PortAllocator
			defer ports.Release()
			peerAddress, clientAddress, err := ports.AllocateNodeAddresses("all")
			checkNoError(b, err)
			// There are fewer free ports than nodes, so all nodes have the same two, at different loopback addresses.
			for index := range city.Nodes {
				host := fmt.Sprintf("127.0.%d.%d", index/250, 1+index%250)
				city.Nodes[index].PeerAddress = strings.Replace(peerAddress, "127.0.0.1", host, 1)
				city.Nodes[index].ClientAddress = strings.Replace(clientAddress, "127.0.0.1", host, 1)
			}
			cluster := must(localcluster.New(localcluster.Options{
				BinaryPath: clustertest.BuildBinary(b), TopologyPath: writeTopologyFile(b, city), DataDirectory: b.TempDir(),
				Machine: city.Nodes[0].Machine,
			}))(b)
			defer cluster.Close()
			node := cluster.Node(city.Nodes[0].Name)
			var seconds, peakMegabytes []float64
			for b.Loop() {
				seconds = append(seconds, measureStart(b, node, func() error {
					connection, err := net.Dial("tcp", city.Nodes[0].ClientAddress)
					if err != nil {
						return err
					}
					return connection.Close()
				}).Seconds())
				peakMegabytes = append(peakMegabytes, readPeakMegabytes(b, node))
				localcluster.Group{node}.Kill()
			}
			reportMedianAndWorst(b, "s-until-listening", seconds)
			reportMedianAndWorst(b, "peak-MB", peakMegabytes)
		})
	}
}

// BenchmarkSizing writes the given number of keys of a border strip again and again, so that the log is
// trimmed and checkpoints are taken. n0 owns the log and holds the cells, n1 backs up the log and holds the
// cells, and n2 only backs up the log.
func BenchmarkSizing(b *testing.B) {
	const minPassCount, minWriteCount = 5, 1_000_000
	for _, keyCount := range []int{1000, 100_000, 1_000_000} {
		b.Run(fmt.Sprint(keyCount), func(b *testing.B) {
			f := startFixture(b, localcluster.Options{})
			stopSampling := f.startDiskSampling()
			for b.Loop() {
				for range max(minPassCount, minWriteCount/keyCount) {
					f.writeKeys("west", "west-tunnel", keyCount)
				}
				f.waitUntilRedundant()
			}
			diskMegabytes := stopSampling()
			b.ReportMetric(0, "ns/op")
			for _, node := range f.Nodes() {
				b.ReportMetric(readPeakMegabytes(b, node), node.Name()+"-peak-resident-MB")
				b.ReportMetric(diskMegabytes[node.Name()], node.Name()+"-peak-disk-MB")
			}
		})
	}
}

func readPeakMegabytes(b *testing.B, node *localcluster.Node) float64 {
	status := must(must(procfs.NewProc(node.PID()))(b).NewStatus())(b)
	return float64(status.VmHWM) / 1e6
}

// startDiskSampling returns a function that ends the sampling, and returns the peak size of each node's
// data directory in MB.
func (f *fixture) startDiskSampling() (stop func() map[string]float64) {
	ctx, cancel := context.WithCancel(f.ctx)
	peaks := map[string]float64{}
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(pollInterval) {
			for _, node := range f.Nodes() {
				var megabytes float64
				entries, _ := os.ReadDir(node.DataDirectory()) // A failure loses one sample.
				for _, entry := range entries {
					if info, err := entry.Info(); err == nil { // The node may have deleted the file since.
						megabytes += float64(info.Size()) / 1e6
					}
				}
				peaks[node.Name()] = max(peaks[node.Name()], megabytes)
			}
		}
	})
	return func() map[string]float64 {
		cancel()
		sampler.Wait()
		return peaks
	}
}

func reportMedianAndWorst(b *testing.B, unit string, values []float64) {
	slices.Sort(values)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(values[len(values)/2], "median-"+unit)
	b.ReportMetric(values[len(values)-1], "worst-"+unit)
}
