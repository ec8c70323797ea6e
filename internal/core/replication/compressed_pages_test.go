package replication

import (
	"bytes"
	"fmt"
	"sync"
	"testing"
	"time"
)

func makeCompressibleRecord(label string, byteCount int) string {
	var record []byte
	for index := 0; len(record) < byteCount; index++ {
		record = fmt.Appendf(record, "%s %d, ", label, index)
	}
	return string(record[:byteCount])
}

func (c *testCluster) expectEqualLogs() {
	c.t.Helper()
	owned := &c.a.getLog().log
	for _, n := range []*testNode{c.b, c.c} {
		log := &n.getLog().log
		c.waitUntil("a backup has the whole log", func() bool { return log.end == owned.end })
		if !bytes.Equal(log.read(nil, log.start, log.end), owned.read(nil, owned.start, owned.end)) {
			c.t.Fatalf("the log of node %s differs from the owner's", n.local.Self.Name)
		}
	}
}

func TestPagedAppendsCarryTheLogWheneverTheTasksRun(t *testing.T) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for name, runInParallel := range map[string]func(func()){"never": func(func()) {}, "at once": func(task func()) { task() }, "concurrently": tasks.Go} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			h := c.a.host
			h.CoreCount, h.RunInParallel = minPipelinedCoreCount, runInParallel
			for _, byteCount := range []int{minPagedAppendBytes, 100, maxAppendSize + 1, 7 * pageSize} {
				c.check(c.a.write(makeCompressibleRecord("first", byteCount)))
			}
			c.expectEqualLogs()
			if actual, maxCount := len(h.compressedPages.byContent), int(c.a.getLog().log.end/pageSize); actual == 0 || actual > maxCount {
				t.Errorf("the cache has %d pages, expected 1 to %d", actual, maxCount)
			}
			c.runFor(2 * compressedPageLifetime)
			if count := len(h.compressedPages.byContent); count != 0 {
				t.Errorf("the cache of an idle node has %d pages, expected 0", count)
			}
		})
	}
}

func TestPagedAppendHasNoPageThatAnAbortHasReplaced(t *testing.T) {
	c := newTestCluster(t)
	h := c.a.host
	h.CoreCount, h.RunInParallel = minPipelinedCoreCount, func(task func()) { task() }
	c.check(c.a.write(makeCompressibleRecord("committed", 10*pageSize)))
	c.expectEqualLogs()
	c.a.owner.Append([]byte(makeCompressibleRecord("aborted", 10*pageSize)), finishFunc(func(error) {}))
	h.compressedPages.expiryTimer.SetAfter(time.Minute)
	c.a.owner.abort()
	c.waitUntil("the tile is writable again", func() bool { return c.a.owner.CheckWritable() == nil && c.isRedundant() })
	c.check(c.a.write(makeCompressibleRecord("repeated", 10*pageSize)))
	c.expectEqualLogs()
}
