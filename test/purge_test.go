package test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func startPurgingFixture(t *testing.T) *fixture {
	return startFixture(t, localcluster.Options{NodeFlags: []string{"--purge-delay", "200ms"}})
}

// watchFunction is client.Client.Watch, over any transport.
type watchFunction func(context.Context, *sheafv1.WatchRequest, func(*sheafv1.WatchEvent) error) error

func adaptStockWatch(service sheafv1connect.SheafServiceClient) watchFunction {
	return func(ctx context.Context, request *sheafv1.WatchRequest, handle func(*sheafv1.WatchEvent) error) error {
		stream, err := service.Watch(ctx, request)
		for err == nil && stream.Receive() {
			for _, event := range stream.Msg().Events {
				err = errors.Join(err, handle(event))
			}
		}
		if err != nil {
			return err
		}
		return stream.Err()
	}
}

func TestEveryWatchTransportReportsAPurge(t *testing.T) {
	f := startPurgingFixture(t)
	errPurged := errors.New("the purge is agreed")
	for name, watch := range map[string]watchFunction{
		"multiplexed": f.store.Watch, "grpc": adaptStockWatch(f.getService("n1")), "json": adaptStockWatch(f.newStockClient("n1")),
		"forwarded-grpc": adaptStockWatch(f.getService("n2")), "forwarded-json": adaptStockWatch(f.newStockClient("n2")),
	} {
		ctx, cancel := context.WithTimeout(f.ctx, hangTimeout)
		f.write("west", newPositionWrite("west-tunnel", name, 1))
		var latest *sheafv1.Cell
		isDeleted := false
		err := watch(ctx, &sheafv1.WatchRequest{Tile: "central", Overlaps: []string{"west-central"}}, func(event *sheafv1.WatchEvent) error {
			if event.Snapshot {
				latest = nil
			}
			if index := slices.IndexFunc(event.Cells, func(cell *sheafv1.Cell) bool { return cell.Key == name }); index >= 0 {
				latest = event.Cells[index]
			}
			if event.Status == agreed && !isDeleted {
				checkEqual(t, true, latest.GetValue() != nil)
				isDeleted = true
				f.write("west", client.Delete("west-tunnel", "position", name))
			} else if event.Status == agreed && latest.GetVersion() == nil {
				return errPurged
			}
			return nil
		})
		if cancel(); !errors.Is(err, errPurged) {
			t.Fatalf("%s: the watch ended with %v and the cell {%v}", name, err, latest)
		}
		// On a busy machine, a snapshot may report the purge instead.
		if latest != nil && (latest.Strip != "west-tunnel" || latest.Field != "position" || latest.Value != nil || latest.OverlapValue != nil || latest.Deleted) {
			t.Errorf("%s: the purge is {%v}, expected only a strip, a field and a key", name, latest)
		}
	}
}

func TestPurgedKeyCountsAsNeverWritten(t *testing.T) {
	f := startPurgingFixture(t)
	f.write("west", newPositionWrite("line-a", "train", 1), newPositionWrite("line-a", "kept", 2), newPositionWrite("west-depot", "train", 3))
	deletion := f.write("west", client.Delete("line-a", "position", "train"), client.Delete("west-depot", "position", "train"))[0]
	waitUntil(t, func() error {
		for _, tile := range []string{"west", "central", "east"} {
			if cells := f.readLocalCells(tile); len(cells) != 1 || cells["line-a/position/kept"] == nil {
				return fmt.Errorf("tile %s has %v, expected only the key that was not deleted", tile, cells)
			}
		}
		return nil
	})
	checkEqual(t, 1, len(f.readAgreed("east", "central-east").Cells))
	var metrics []byte
	for _, node := range f.Nodes() {
		response, err := clustertest.HTTPClient.Get(node.URL() + "/metrics")
		checkNoError(t, err)
		metrics = append(metrics, must(io.ReadAll(response.Body))(t)...)
		checkNoError(t, response.Body.Close())
	}
	checkContains(t, string(metrics), "\nsheaf_purged_keys_total 2\n")

	f.selectNodes("n0").Kill()
	f.restart("n0")
	f.wipeAndRestart("n2")
	checkEqual(t, 1, len(f.readAgreed("west", "west-central").Cells))
	write := newPositionWrite("line-a", "train", 4)
	write.Precondition = client.IfUnchanged(&sheafv1.Cell{Version: deletion.Version})
	_, err := f.store.Write(f.ctx, "east", write)
	checkCode(t, err, connect.CodeFailedPrecondition)
	write.Precondition = client.IfUnchanged(nil)
	checkEqual(t, 0, len(f.write("east", write)[0].Supersedes))
	waitUntil(t, func() error {
		if cell := f.readLocalCells("west")["line-a/position/train"]; cell.GetValue().GetInteger() != 4 || len(cell.Conflicts) > 0 {
			return fmt.Errorf("cell is {%v}, expected the new value alone", cell)
		}
		return nil
	})
}

func TestWatchCommandPrintsAPurge(t *testing.T) {
	f := startPurgingFixture(t)
	f.write("west", newPositionWrite("west-tunnel", "train", 1))
	ctx, cancel := context.WithTimeout(f.ctx, hangTimeout)
	command := exec.CommandContext(ctx, f.options.BinaryPath, "watch", "west", "--address", f.Node("n2").ClientAddress())
	lines := bufio.NewScanner(must(command.StdoutPipe())(t))
	checkNoError(t, command.Start())
	defer func() {
		cancel()
		_ = command.Wait() // It was killed.
	}()
	// On a busy machine, a snapshot may replace the report of a purge, so the key is deleted until one is printed.
	for lines.Scan() {
		switch line := strings.Join(strings.Fields(lines.Text()), " "); {
		case line == "west-tunnel position train purged -":
			return
		case strings.Contains(line, "snapshot"):
			f.write("west", client.Delete("west-tunnel", "position", "train"))
		}
	}
	t.Fatal("sheaf watch ended without printing a purge")
}
