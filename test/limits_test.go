package test

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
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
	wrapperPath := filepath.Join(t.TempDir(), "sheaf")
	script := fmt.Sprintf("#!/bin/sh\nulimit -n %d\nexec %q \"$@\"\n", descriptorLimit, clustertest.BuildBinary(t))
	checkNoError(t, os.WriteFile(wrapperPath, []byte(script), 0o700))
	f := startFixture(t, localcluster.Options{BinaryPath: wrapperPath})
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
