package server

import (
	"flag"
	"log"
	"runtime"
	"strconv"
	"testing"
)

// maxParallelTestCount is the default of -parallel. The nodes of all tests share this process's heap and scheduler, so
// more tests at once can stall an event loop beyond the commit timeout.
const maxParallelTestCount = 4

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelTestCount))); err != nil {
		log.Fatal(err)
	}
	m.Run()
}
