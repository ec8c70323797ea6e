package server

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// net/http adds the length only to a small response.
func TestLargeUnaryResponseHasItsLength(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		for index := range 8 {
			cluster.west.commitWrites(t, newNoteWrite(fmt.Sprint(index), strings.Repeat("t", 60_000)))
		}
		for name, called := range map[string]*testNode{"owner": cluster.west, "forwarding node": cluster.central} {
			result := called.callJSON(t, "ReadTile", `{"tile": "west", "local": true}`)
			if actual := result.header.Get("Content-Length"); len(result.body) < 480_000 || actual != strconv.Itoa(len(result.body)) {
				t.Errorf("%s: Content-Length is %q and the body has %d bytes, expected all cells and their length", name, actual, len(result.body))
			}
		}
	})
}
