package test

import (
	"flag"
	"log"
	"runtime"
	"strconv"
	"testing"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/isolation"
)

// minParallelCount bounds the default of -parallel. The tests mostly wait, and two at a time come close to the
// 10 minutes that go test gives a package.
const minParallelCount = 4

func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(runtime.GOMAXPROCS(0), minParallelCount))); err != nil {
		log.Fatal(err)
	}
	isolation.RunPackage(m)
}
