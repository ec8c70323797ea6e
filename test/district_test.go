package test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// startLine runs a corridor, whose tiles all share the strip "line".
func startLine(t testing.TB, tileCount, nodeCount int, options localcluster.Options) (f *fixture, tiles []string) {
	deployment := generate.Deployment{NodeCount: nodeCount, MachineCount: nodeCount, GroupsNeighbours: true}
	file := must(generate.Generate(generate.Options{
		ClusterID: "line", Shape: generate.ShapeCorridor, TileCount: tileCount, OverlapCount: tileCount - 1, Deployment: deployment,
	}))(t)
	for _, tile := range file.Tiles {
		tiles = append(tiles, tile.Name)
	}
	options.TopologyPath = writeTopologyFile(t, file)
	return startFixture(t, options), tiles
}

// lineConsole follows the strip "line" through the Go client.
type lineConsole struct {
	mutex sync.Mutex
	lineResult
	// isAgreed is by overlap, and by "" for the strip. values is by key.
	isAgreed map[string]bool
	values   map[string]float64
	err      error
}

// lineResult describes the events since the line was first agreed. Each value is taken as the wall time of its write.
type lineResult struct {
	LatenciesMs                       []float64
	OverlapEventCount, UnsettledCount int
}

func (f *fixture) startLineConsole(ctx context.Context, store *client.Client, requests ...*sheafv1.WatchRequest) *lineConsole {
	c := &lineConsole{isAgreed: map[string]bool{}, values: map[string]float64{}}
	for _, request := range requests {
		go func() {
			err := store.Watch(ctx, request, func(event *sheafv1.WatchEvent) error {
				c.use(func() { c.applyEvent(event) })
				return nil
			})
			c.use(func() { c.err = err })
		}()
	}
	c.waitUntilAgreed(f, 0)
	c.use(func() { c.lineResult = lineResult{} })
	return c
}

func (c *lineConsole) use(function func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	function()
}

func (c *lineConsole) applyEvent(event *sheafv1.WatchEvent) {
	if event.Overlap+event.Strip != "" {
		c.isAgreed[event.Overlap] = event.Status == agreed
	}
	for _, cell := range event.Cells {
		c.values[cell.Key] = cell.Value.GetNumber()
		c.LatenciesMs = append(c.LatenciesMs, float64(time.Now().UnixMicro())/1000-cell.Value.GetNumber())
	}
	if event.Overlap != "" {
		c.OverlapEventCount++
		if event.Status != agreed {
			c.UnsettledCount++
		}
	}
}

func (c *lineConsole) waitUntilAgreed(f *fixture, keyCount int) {
	f.t.Helper()
	waitUntil(f.t, func() (err error) {
		c.use(func() {
			checkNoError(f.t, c.err)
			unsettledCount := 0
			for _, overlap := range f.topology.Overlaps {
				if !c.isAgreed[overlap.Name] {
					unsettledCount++
				}
			}
			if unsettledCount > 0 || len(c.values) < keyCount {
				err = fmt.Errorf("the console has %d unsettled overlaps and %d keys, expected 0 and %d", unsettledCount, len(c.values), keyCount)
			}
		})
		return err
	})
}

func newTrainWrite(train int) *sheafv1.Write {
	return client.Put("line", generate.FieldOccupancy, fmt.Sprint("train-", train), client.Number(float64(time.Now().UnixMicro())/1000))
}

func TestDistrictMovesAwayFromItsNode(t *testing.T) {
	for name, fail := range map[string]func(*fixture, string){
		"killed":  func(f *fixture, node string) { f.selectNodes(node).Kill() },
		"paused":  func(f *fixture, node string) { f.selectNodes(node).Pause() },
		"cut off": func(f *fixture, node string) { f.Network().Isolate([]string{node}) },
	} {
		t.Run(name, func(t *testing.T) {
			f, tiles := startLine(t, 12, 4, localcluster.Options{RelayNetwork: true})
			f.write(tiles[0], newTrainWrite(0))
			store := f.connect(client.Config{})
			address := must(store.GetAddress(f.ctx, tiles[0]))(t)
			c := f.startLineConsole(f.ctx, store, &sheafv1.WatchRequest{Tiles: tiles, Strips: []string{"line"}})
			index := slices.IndexFunc(f.Nodes(), func(node *localcluster.Node) bool { return node.ClientAddress() == address })
			fail(f, f.Nodes()[index].Name())
			for train, tile := range tiles {
				f.write(tile, newTrainWrite(train+1))
			}
			c.waitUntilAgreed(f, len(tiles)+1)
		})
	}
}

func TestWatchCommandFollowsAStrip(t *testing.T) {
	f, tiles := startLine(t, 5, 3, localcluster.Options{})
	f.write(tiles[3], newTrainWrite(7))
	f.write(tiles[1], client.Put("depot-t1", generate.FieldNote, "door", client.Text("open")))
	_, output, stop := f.startProgram(clustertest.BuildBinary(t), "watch", "--strips", "line,depot-t1", "--address", f.Node("n0").ClientAddress())
	defer stop()
	var text string
	for _, expected := range []string{"strip line at t0", "train-7", "strip depot-t1 at t1", `"open"`, "t3-t4 at t3  agreed"} {
		for !strings.Contains(text, expected) {
			text += must(output.ReadString('\n'))(t)
		}
	}
	f.runClientCommand("watch", "--strips", "north").checkFailure(`no tile has the strip "north"`)
	f.runClientCommand("watch", "t0", "--tiles", "t1").checkFailure("expected exactly one of tile and tiles")
}

// runTrains moves trainCount trains along the tiles, each with ten writes a second, and returns the number of writes.
func (f *fixture) runTrains(tiles []string, trainCount int, duration time.Duration) int {
	const interval, stepsPerTile = 100 * time.Millisecond, 20
	var group sync.WaitGroup
	stepCount, startTime := int(duration/interval), time.Now()
	for train := range trainCount {
		group.Go(func() {
			for step := range stepCount {
				time.Sleep(time.Until(startTime.Add(interval*time.Duration(step) + interval*time.Duration(train)/time.Duration(trainCount))))
				if _, err := f.store.Write(f.ctx, tiles[(train*len(tiles)/trainCount+step/stepsPerTile)%len(tiles)], newTrainWrite(train)); err != nil {
					f.t.Error(err)
				}
			}
		})
	}
	group.Wait()
	time.Sleep(interval * 3)
	return trainCount * stepCount
}

// startBrowserConsole returns the function that ends it.
func (f *fixture) startBrowserConsole(tileCount int) func() lineResult {
	chromiumPath, err := exec.LookPath(cmp.Or(os.Getenv("CHROMIUM_PATH"), "chromium"))
	if _, moduleErr := os.Stat(filepath.Join(typeScriptDirectory, "node_modules")); cmp.Or(err, moduleErr) != nil {
		f.t.Skipf("needs 'npm ci' in client/typescript, and Chromium: %v", cmp.Or(err, moduleErr))
	}
	runProgram(f.t, "npm", "--prefix", typeScriptDirectory, "run", "build").checkSuccess()
	script := filepath.Join(typeScriptDirectory, "build/line_console.js")
	input, output, stop := f.startProgram("env", "CHROMIUM_PATH="+chromiumPath, "node", script, fmt.Sprint(tileCount), f.Node("n0").URL())
	checkEqual(f.t, "ready\n", must(output.ReadString('\n'))(f.t))
	return func() (result lineResult) {
		defer stop()
		must(fmt.Fprintln(input))(f.t)
		checkNoError(f.t, json.Unmarshal(must(output.ReadBytes('\n'))(f.t), &result))
		return result
	}
}

// BenchmarkLineConsole follows 40 trains at 10 Hz along 71 tiles, for 8 s.
func BenchmarkLineConsole(b *testing.B) {
	const tileCount, trainCount, duration = 71, 40, 8 * time.Second
	for _, name := range []string{"nobody", "streams", "district", "browser"} {
		b.Run(name, func(b *testing.B) {
			f, tiles := startLine(b, tileCount, 4, localcluster.Options{})
			requests, finish := []*sheafv1.WatchRequest{{Tiles: tiles, Strips: []string{"line"}}}, func() lineResult { return lineResult{} }
			if name == "streams" {
				requests = nil
				for _, overlap := range f.topology.Overlaps {
					requests = append(requests, &sheafv1.WatchRequest{Tile: overlap.Tiles[0], Overlaps: []string{overlap.Name}})
				}
			}
			if name == "browser" {
				finish = f.startBrowserConsole(tileCount)
			} else if name != "nobody" {
				c := f.startLineConsole(f.ctx, f.connect(client.Config{}), requests...)
				finish = func() (result lineResult) {
					c.use(func() { result = c.lineResult })
					return result
				}
			}
			usage := f.Nodes().ReadUsage()
			writeCount := f.runTrains(tiles, trainCount, duration)
			b.ReportMetric((f.Nodes().ReadUsage().CPUTime-usage.CPUTime).Seconds()/duration.Seconds(), "node-cores")
			if result := finish(); len(result.LatenciesMs) > 0 {
				latencies := slices.Sorted(slices.Values(result.LatenciesMs))
				b.ReportMetric(float64(len(latencies))/float64(writeCount), "deliveries/write")
				b.ReportMetric(latencies[len(latencies)/2], "p50-ms")
				b.ReportMetric(latencies[len(latencies)*99/100], "p99-ms")
				b.ReportMetric(100*float64(result.UnsettledCount)/float64(result.OverlapEventCount), "unsettled-%")
			}
		})
	}
}

// BenchmarkDistrictStart times a watch of a whole city until each overlap has been agreed.
func BenchmarkDistrictStart(b *testing.B) {
	for _, tileCount := range []int{20, 200, 2000} {
		b.Run(fmt.Sprint(tileCount, "-tiles"), func(b *testing.B) {
			f, request := startMeasuredCity(b, tileCount, 5*tileCount, 8), new(sheafv1.WatchRequest)
			for _, tile := range f.topology.Tiles {
				request.Tiles = append(request.Tiles, tile.Name)
			}
			for b.Loop() {
				ctx, cancel := context.WithCancel(f.ctx)
				f.startLineConsole(ctx, f.store, request)
				cancel()
			}
			c, usage := f.startLineConsole(f.ctx, f.store, request), f.Nodes().ReadUsage()
			time.Sleep(3 * time.Second)
			b.ReportMetric((f.Nodes().ReadUsage().CPUTime-usage.CPUTime).Seconds()/3, "idle-node-cores")
			c.use(func() { b.ReportMetric(100*float64(c.UnsettledCount)/float64(c.OverlapEventCount), "unsettled-%") })
		})
	}
}
