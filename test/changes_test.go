package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// listKeysAndValues reads the lines of 'sheaf changes'.
func listKeysAndValues(output string) string {
	var pairs []string
	for line := range strings.Lines(output) {
		columns := strings.Split(line, "\t")
		pairs = append(pairs, columns[6]+"="+columns[7])
	}
	return strings.Join(pairs, " ")
}

func TestCLIChangesResumeFromTheirCursorFile(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	cursorPath := filepath.Join(t.TempDir(), "cursors.json")
	readChanges := func(flags ...string) commandResult {
		return f.runClientCommand("changes", append(flags, "--until-now", "--cursor-file", cursorPath)...)
	}
	f.write("west", newPositionWrite("west-tunnel", "skipped", 1))
	checkEqual(t, "", readChanges("--from-now").checkSuccess())
	f.write("west", newPositionWrite("west-tunnel", "a", 2), newPositionWrite("west-depot", "b", 3))
	f.selectNodes("n0").Kill()
	f.write("west", newPositionWrite("west-tunnel", "a", 4))
	checkEqual(t, "a=2 b=3 a=4", listKeysAndValues(readChanges("--from-now").checkSuccess()))

	f.write("east", newPositionWrite("east-bridge", "c", 5))
	f.Nodes().Kill()
	f.restart(f.Nodes().Names()...)
	output := readChanges("--json").checkSuccess(`"tile":"east"`, `"key":"c","value":{"integer":"5"}`)
	checkEqual(t, 1, strings.Count(output, `"key"`))
	checkEqual(t, "", readChanges().checkSuccess())

	checkNoError(t, os.WriteFile(cursorPath, append([]byte("\ufeff"), must(os.ReadFile(cursorPath))(t)...), 0o600))
	checkEqual(t, "", readChanges().checkSuccess())
	checkNoError(t, os.WriteFile(cursorPath, []byte("{"), 0o600))
	readChanges().checkFailure("--cursor-file")
}

func TestChangesBeginWithTheFinalization(t *testing.T) {
	f := startRollingFixture(t)
	tile := f.topology.Tiles[0].Name
	strip := f.listStrips(tile)[0]
	f.write(tile, newPositionWrite(strip, "previous", 1))
	f.restartWith(f.workingTreePath, f.MachineNames()...)
	f.runControlCommand("changes", tile, "--until-now").checkFailure("sheaf cluster finalize-upgrade")
	f.runControlCommand("cluster", "finalize-upgrade").checkSuccess("version 7")
	f.checkVersions(7)
	f.write(tile, newPositionWrite(strip, "finalized", 2))
	checkEqual(t, "previous=1 finalized=2", listKeysAndValues(f.runControlCommand("changes", tile, "--until-now").checkSuccess()))
}

// BenchmarkChanges times the reading of all retained changes of "west" through each interface.
func BenchmarkChanges(b *testing.B) {
	for _, size := range []struct{ requestCount, writeCount int }{{1, 1}, {50_000, 1}, {200, 1000}} {
		b.Run(fmt.Sprintf("requests=%d/writes=%d", size.requestCount, size.writeCount), func(b *testing.B) {
			f := startFixture(b, localcluster.Options{})
			must(f.readChangesWithGoClient())(b)
			f.writeSeparateRequests(size.requestCount, listPositionWrites("west-depot", size.writeCount))
			expectedCount := size.requestCount * size.writeCount
			f.timeCall(b, "go", expectedCount, f.readChangesWithGoClient)
			f.timeCall(b, "grpc", expectedCount, f.prepareStockChanges("n0", newHTTP2Client(), connect.WithGRPC()))
			f.timeCall(b, "grpc-forwarded", expectedCount, f.prepareStockChanges("n2", newHTTP2Client(), connect.WithGRPC()))
			f.timeCall(b, "json", expectedCount, f.prepareStockChanges("n2", http.DefaultClient, connect.WithProtoJSON()))
			f.timeCall(b, "cli", expectedCount, f.prepareChangesCommand("\n"))
			f.timeCall(b, "cli-json", expectedCount, f.prepareChangesCommand(`"key"`, "--json"))
			f.timeCall(b, "typescript", expectedCount, f.openTypeScriptClient().changes)
		})
	}
}

// writeSeparateRequests uses a stock client, because the Go client merges concurrent calls.
func (f *fixture) writeSeparateRequests(requestCount int, writes []*sheafv1.Write) {
	const workerCount = 32
	service, failures := f.newGRPCClient("n0"), make([]error, workerCount)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for index := worker; index < requestCount && failures[worker] == nil; index += workerCount {
				_, failures[worker] = service.Write(f.ctx, &sheafv1.WriteRequest{Tile: "west", Writes: writes})
			}
		})
	}
	workers.Wait()
	checkNoError(f.t, errors.Join(failures...))
}

var (
	westChangesRequest = &sheafv1.StreamChangesRequest{Tiles: []string{"west"}}
	errCaughtUp        = errors.New("every tile has caught up")
)

func countChangedCells(response *sheafv1.StreamChangesResponse) (count int) {
	for _, part := range response.Tiles {
		for _, change := range part.Changes {
			count += len(change.Writes)
		}
	}
	return count
}

func (f *fixture) readChangesWithGoClient() (count int, err error) {
	err = f.store.StreamChanges(f.ctx, westChangesRequest, func(response *sheafv1.StreamChangesResponse) error {
		count += countChangedCells(response)
		if response.BehindTileCount == 0 {
			return errCaughtUp
		}
		return nil
	})
	if errors.Is(err, errCaughtUp) {
		return count, nil
	}
	return count, err
}

func (f *fixture) prepareStockChanges(node string, httpClient *http.Client, option connect.ClientOption) func() (int, error) {
	service := sheafv1connect.NewChangeServiceClient(httpClient, f.Node(node).URL(), option)
	return func() (count int, _ error) {
		ctx, cancel := context.WithCancel(f.ctx)
		defer cancel()
		stream, err := service.StreamChanges(ctx, westChangesRequest)
		if err != nil {
			return 0, err
		}
		for stream.Receive() {
			count += countChangedCells(stream.Msg())
			if stream.Msg().BehindTileCount == 0 {
				break
			}
		}
		return count, stream.Err()
	}
}

// prepareChangesCommand returns a call that counts separator in the output.
func (f *fixture) prepareChangesCommand(separator string, flags ...string) func() (int, error) {
	return func() (int, error) {
		arguments := append([]string{"changes", "west", "--until-now", "--address", f.Node("n2").ClientAddress()}, flags...)
		_, output, stop := f.startProgram(f.options.BinaryPath, arguments...)
		defer stop()
		var text bytes.Buffer
		_, err := text.ReadFrom(output)
		return bytes.Count(text.Bytes(), []byte(separator)), err
	}
}
