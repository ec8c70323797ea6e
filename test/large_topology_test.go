package test

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

type meteredConnection struct {
	net.Conn
	sentBytes *atomic.Int64
}

func (c meteredConnection) Write(data []byte) (int, error) {
	c.sentBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func TestLargeFileIsAppliedAsAPatch(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	var sentBytes atomic.Int64
	store := f.connect(client.Config{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return meteredConnection{connection, &sentBytes}, nil
	}})
	file := f.cloneTopology()
	for index := range 3000 {
		name := fmt.Sprint(strings.Repeat("x", 190), index)
		overlap := topology.OverlapSpec{Name: name, Tiles: []string{"west", "east"}, Strips: []topology.StripSpec{{Name: name}}}
		file.Overlaps = append(file.Overlaps, overlap)
	}
	formatNextGeneration := func() []byte {
		file.BaseGeneration = file.Generation
		file.Generation++
		var content bytes.Buffer
		checkNoError(t, file.WriteWithBase(&content))
		return content.Bytes()
	}
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	must(writer.Write(formatNextGeneration()))(t)
	checkNoError(t, writer.Close())
	checkNoError(t, store.ApplyTopology(f.ctx, compressed.Bytes(), client.ApplyOptions{}, nil))

	file.Overlaps[1500].Strips = append(file.Overlaps[1500].Strips, topology.StripSpec{Name: "added"})
	content := formatNextGeneration()
	sentBytes.Store(0)
	checkNoError(t, store.ApplyTopology(f.ctx, content, client.ApplyOptions{}, nil))
	if actual := sentBytes.Load(); actual > int64(len(content)/5) {
		t.Errorf("the client sent %d bytes for a file of %d, expected at most a fifth", actual, len(content))
	}
	f.writeKeys("west", "added", 1)
	var expected bytes.Buffer
	checkNoError(t, file.Write(&expected))
	if !bytes.Equal(must(store.GetTopologyFile(f.ctx))(t).File, expected.Bytes()) {
		t.Error("the cluster has another file than the one that was applied")
	}

	start, _, _ := bytes.Cut(formatNextGeneration(), []byte(`"added"`))
	invalid := bytes.Replace(formatNextGeneration(), []byte(`"added"`), []byte("7"), 1)
	err := store.ApplyTopology(f.ctx, invalid, client.ApplyOptions{}, nil)
	checkContains(t, fmt.Sprint(err), fmt.Sprintf("line %d, overlaps[1500].strips[1].name", bytes.Count(start, []byte("\n"))+1))
}

func TestOnlyANodeWithoutAClusterStateReadsTheOverlapsOfItsFile(t *testing.T) {
	f := newFixture(t, localcluster.Options{})
	// The creator's directory then holds a store, but no state.
	checkNoError(t, f.selectNodes("n2").Start(f.ctx))
	f.store = f.connect(client.Config{})
	f.waitForNodeStatus("n2", func(*sheafv1.GetNodeStatusResponse) bool { return true })
	f.selectNodes("n2").Kill()
	checkNoError(t, f.Nodes().Start(f.ctx, "--bootstrap"))
	f.waitUntilRedundant()
	f.writeKeys("east", "east-bridge", 10)

	outline, _, isFound := bytes.Cut(must(os.ReadFile(f.TopologyPath()))(t), []byte(`"overlaps"`))
	checkEqual(t, true, isFound)
	checkNoError(t, os.WriteFile(f.TopologyPath(), append(outline, `"overlaps": [unreadable`...), 0o600))
	f.restart("n2")
	f.waitUntilRedundant()
	f.checkKeys("east", "east-bridge", 10)
}
