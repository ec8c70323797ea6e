package test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// startJSONWatch sends a watch over HTTP/1.1, and returns its first message without the prefix.
func startJSONWatch(t *testing.T, address, request string) string {
	body := strings.NewReader(fmt.Sprintf("\x00\x00\x00\x00%c%s", len(request), request))
	httpClient := http.Client{Transport: new(http.Transport), Timeout: hangTimeout}
	response, err := httpClient.Post("http://"+address+"/sheaf.v1.SheafService/Watch", "application/connect+json", body)
	checkNoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	reader := bufio.NewReader(response.Body)
	prefix := must(reader.Peek(5))(t)
	return string(must(io.ReadAll(io.LimitReader(reader, 5+int64(prefix[3])<<8+int64(prefix[4]))))(t)[5:])
}

func TestWatchesLeaveDescriptorsForStorage(t *testing.T) {
	const descriptorLimit = 256
	f := startFixture(t, localcluster.Options{BinaryPath: writeWrapper(t, fmt.Sprint("ulimit -n ", descriptorLimit))})
	var lastMessage string
	for range descriptorLimit + 50 {
		lastMessage = startJSONWatch(t, f.Node("n0").ClientAddress(), `{"tile": "west", "overlaps": ["west-central"]}`)
	}
	checkContains(t, lastMessage, "resource_exhausted", "stream_connections")

	// These writes fill several segments, each of which needs a new descriptor.
	for range 400 {
		f.write("west", client.Put("west-depot", "note", "key", client.Text(strings.Repeat("x", 60_000))))
	}
	f.waitUntilRedundant()
	checkNoError(t, f.Nodes().CheckRunning())
}

func TestWatchThroughNginxIsNotBuffered(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	// With these heartbeats, a buffer of nginx would take half an hour to fill.
	checkContains(t, startJSONWatch(t, f.startNginx("", "n0"), `{"tile": "west", "heartbeatIntervalMs": 60000}`), `"snapshot":true`)
}

func TestNodesKeepTheirMemoryLimitUnderUnreadWatchesAndLargeBatches(t *testing.T) {
	const maxResidentMegabytes, watchCount, writerCount = 300, 200, 64
	f := startFixture(t, localcluster.Options{Environment: []string{"GOMEMLIMIT=215MiB"}})
	f.writeKeys("west", "west-tunnel", 40_000)
	const request = `{"tile": "west"}`
	for range watchCount {
		connection := must(net.Dial("tcp", f.Node("n2").ClientAddress()))(t)
		defer connection.Close()
		must(fmt.Fprintf(connection, "POST /sheaf.v1.SheafService/Watch HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/connect+json\r\n"+
			"Content-Length: %d\r\n\r\n\x00\x00\x00\x00%c%s", 5+len(request), len(request), request))(t)
	}
	batch, service := &sheafv1.WriteRequest{Tile: "west", Writes: listPositionWrites("west-depot", 10_000)}, f.newStockClient("n0")
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() { _, _ = service.Write(f.ctx, batch) }) // The node may refuse it.
	}
	writers.Wait()
	f.write("west", newPositionWrite("west-depot", "last", 1))
	for _, node := range f.Nodes() {
		if peak := readPeakMegabytes(t, node); peak > maxResidentMegabytes {
			t.Errorf("node %s has taken %.0f MB, expected at most %d", node.Name(), peak, maxResidentMegabytes)
		}
	}
}
