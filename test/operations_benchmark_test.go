package test

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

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

func readPeakMegabytes(t testing.TB, node *localcluster.Node) float64 {
	status := must(must(procfs.NewProc(node.PID()))(t).NewStatus())(t)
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
