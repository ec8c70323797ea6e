package test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// clientInterface makes calls for the tile "west" in one way. Each returns the number of results or cells that it has decoded.
type clientInterface struct {
	// prepareWrite returns a call that writes that many private keys, or nil if the interface cannot.
	prepareWrite          func(writeCount int) func() (int, error)
	readOverlap, readTile func() (int, error)
	// watch ends with its first event, the snapshot.
	watch func() (int, error)
	// changes reads the retained changes. Only the TypeScript client sets it, for BenchmarkChanges.
	changes func() (int, error)
}

// clientInterfaces call n0, the owner, or else n2, which forwards.
var clientInterfaces = []struct {
	name string
	open func(*fixture) clientInterface
}{
	{"go", (*fixture).openGoClient},
	{"grpc", func(f *fixture) clientInterface { return f.openStockClient(f.newGRPCClient("n0")) }},
	{"grpc-forwarded", func(f *fixture) clientInterface { return f.openStockClient(f.newGRPCClient("n2")) }},
	{"json", func(f *fixture) clientInterface { return f.openStockClient(f.newStockClient("n0")) }},
	{"json-forwarded", func(f *fixture) clientInterface { return f.openStockClient(f.newStockClient("n2")) }},
	{"cli", (*fixture).openCommandLine},
	{"typescript", (*fixture).openTypeScriptClient},
}

// BenchmarkInterfaces times one call at a time, and the CPU time of all nodes for it. In the city, a typical overlap has
// 25 cells and a tile 1,000. The TypeScript client needs 'npm ci' in client/typescript.
func BenchmarkInterfaces(b *testing.B) {
	for _, cellCount := range []int{1, 25, 1000, 10_000} {
		for _, entry := range clientInterfaces {
			b.Run(fmt.Sprintf("cells=%d/%s", cellCount, entry.name), func(b *testing.B) {
				f := startFixture(b, localcluster.Options{})
				f.writeKeys("west", "west-tunnel", cellCount)
				f.readAgreed("west", "west-central")
				calls := entry.open(f)
				f.timeCall(b, "overlap", cellCount, calls.readOverlap)
				f.timeCall(b, "tile", cellCount, calls.readTile)
				f.timeCall(b, "watch", cellCount, calls.watch)
				if write := calls.prepareWrite(cellCount); write != nil {
					f.timeCall(b, "write", cellCount, write)
				}
			})
		}
	}
}

func (f *fixture) timeCall(b *testing.B, name string, expectedCount int, call func() (int, error)) {
	sumCPUSeconds := func() (seconds float64) {
		for _, node := range f.Nodes() {
			seconds += must(f.store.GetNodeStatus(f.ctx, node.ClientAddress()))(b).CpuSeconds
		}
		return seconds
	}
	b.Run(name, func(b *testing.B) {
		var milliseconds []float64
		startSeconds := sumCPUSeconds()
		for b.Loop() {
			startTime := time.Now()
			checkEqual(b, expectedCount, must(call())(b))
			milliseconds = append(milliseconds, 1000*time.Since(startTime).Seconds())
		}
		b.ReportMetric(1000*(sumCPUSeconds()-startSeconds)/float64(b.N), "node-cpu-ms")
		reportMedianAndWorst(b, "ms", milliseconds)
	})
}

// BenchmarkFrozenOwner times a write that begins as the owner freezes, and is repeated until it succeeds. A stock
// client sends no sequence, and cannot leave the node that it calls.
func BenchmarkFrozenOwner(b *testing.B) {
	for _, entry := range clientInterfaces {
		if entry.name == "grpc" || entry.name == "json" {
			continue
		}
		b.Run(entry.name, func(b *testing.B) {
			var milliseconds []float64
			for b.Loop() {
				f := startFixture(b, localcluster.Options{})
				write := entry.open(f).prepareWrite(1)
				must(write())(b)
				f.selectNodes("n0").Pause()
				startTime := time.Now()
				for _, err := write(); err != nil; _, err = write() {
					if time.Since(startTime) > hangTimeout {
						b.Fatal(err)
					}
				}
				milliseconds = append(milliseconds, 1000*time.Since(startTime).Seconds())
				f.Nodes().Kill()
			}
			reportMedianAndWorst(b, "ms", milliseconds)
		})
	}
}

var (
	westOverlapRequest = &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central"}
	errFirstEvent      = errors.New("the first event has arrived")
)

func (f *fixture) openGoClient() clientInterface {
	return clientInterface{
		prepareWrite: func(writeCount int) func() (int, error) {
			writes := listPositionWrites("west-depot", writeCount)
			return func() (int, error) {
				results, err := f.store.Write(f.ctx, "west", writes...)
				return len(results), err
			}
		},
		readOverlap: func() (int, error) {
			response, err := f.store.ReadOverlap(f.ctx, westOverlapRequest)
			return len(response.GetCells()), err
		},
		readTile: func() (int, error) {
			response, err := f.store.ReadTile(f.ctx, &sheafv1.ReadTileRequest{Tile: "west"})
			return len(response.GetCells()), err
		},
		watch: func() (cellCount int, err error) {
			err = f.store.Watch(f.ctx, &sheafv1.WatchRequest{Tile: "west"}, func(event *sheafv1.WatchEvent) error {
				cellCount = len(event.Cells)
				return errFirstEvent
			})
			if errors.Is(err, errFirstEvent) {
				err = nil
			}
			return cellCount, err
		},
	}
}

func newHTTP2Client() *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: transport}
}

func (f *fixture) newGRPCClient(node string) sheafv1connect.SheafServiceClient {
	return sheafv1connect.NewSheafServiceClient(newHTTP2Client(), f.Node(node).URL(), connect.WithGRPC())
}

func (f *fixture) openStockClient(service sheafv1connect.SheafServiceClient) clientInterface {
	return clientInterface{
		prepareWrite: func(writeCount int) func() (int, error) {
			request := &sheafv1.WriteRequest{Tile: "west", Writes: listPositionWrites("west-depot", writeCount)}
			return func() (int, error) {
				response, err := service.Write(f.ctx, request)
				return len(response.GetResults()), err
			}
		},
		readOverlap: func() (int, error) {
			response, err := service.ReadOverlap(f.ctx, westOverlapRequest)
			return len(response.GetCells()), err
		},
		readTile: func() (cellCount int, _ error) {
			for request := (&sheafv1.ReadTileRequest{Tile: "west"}); ; {
				page, err := service.ReadTile(f.ctx, request)
				if cellCount, request.PageToken = cellCount+len(page.GetCells()), page.GetNextPageToken(); request.PageToken == "" {
					return cellCount, err
				}
			}
		},
		watch: func() (int, error) {
			ctx, cancel := context.WithCancel(f.ctx)
			defer cancel()
			stream, err := service.Watch(ctx, &sheafv1.WatchRequest{Tile: "west"})
			if err != nil {
				return 0, err
			}
			if !stream.Receive() {
				return 0, stream.Err()
			}
			return len(stream.Msg().Events[0].Cells), nil
		},
	}
}

// openCommandLine starts a process for each call, and counts a property in the first line of its JSON output.
func (f *fixture) openCommandLine() clientInterface {
	prepareCommand := func(property string, arguments ...string) func() (int, error) {
		return func() (int, error) {
			_, output, stop := f.startProgram(f.options.BinaryPath, append(arguments, "--json", "--address", f.Node("n2").ClientAddress())...)
			defer stop()
			line, err := output.ReadString('\n')
			return strings.Count(line, strconv.Quote(property)), err
		}
	}
	return clientInterface{
		prepareWrite: func(writeCount int) func() (int, error) {
			if writeCount > 1 {
				return nil
			}
			return prepareCommand("version", "put", "west", "west-depot", "position", "0", "0")
		},
		readOverlap: prepareCommand("key", "get", "west", "--overlap", "west-central"),
		readTile:    prepareCommand("key", "get", "west"),
		watch:       prepareCommand("key", "watch", "west"),
	}
}

func (f *fixture) startProgram(path string, arguments ...string) (input io.Writer, output *bufio.Reader, stop func()) {
	command := exec.Command(path, arguments...)
	command.Stderr = os.Stderr
	input, output = must(command.StdinPipe())(f.t), bufio.NewReader(must(command.StdoutPipe())(f.t))
	checkNoError(f.t, command.Start())
	return input, output, func() {
		_ = command.Process.Kill() // It may have exited.
		_ = command.Wait()
	}
}

// openTypeScriptClient starts one process, which makes a call for each line of its input.
func (f *fixture) openTypeScriptClient() clientInterface {
	if _, err := os.Stat(filepath.Join(typeScriptDirectory, "node_modules")); err != nil {
		f.t.Skipf("needs 'npm ci' in client/typescript: %v", err)
	}
	runProgram(f.t, "npm", "--prefix", typeScriptDirectory, "run", "build").checkSuccess()
	input, output, stop := f.startProgram("node", filepath.Join(typeScriptDirectory, "build/benchmark.js"), f.Node("n0").URL(), f.Node("n1").URL(), f.Node("n2").URL())
	f.t.Cleanup(stop)
	prepareCall := func(name string, writeCount int) func() (int, error) {
		return func() (count int, err error) {
			if _, err = fmt.Fprintln(input, name, writeCount); err == nil {
				_, err = fmt.Fscanln(output, &count)
			}
			return count, err
		}
	}
	return clientInterface{
		prepareWrite: func(writeCount int) func() (int, error) { return prepareCall("write", writeCount) },
		readOverlap:  prepareCall("readOverlap", 0), readTile: prepareCall("readTile", 0), watch: prepareCall("watch", 0),
		changes: prepareCall("changes", 0),
	}
}
