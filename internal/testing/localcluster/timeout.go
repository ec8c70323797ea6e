package localcluster

import (
	"fmt"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// defaultOperationTimeout bounds a hang, and allows for the start of 2,000 nodes on a busy machine.
const defaultOperationTimeout = 4 * time.Minute

func (g Group) getTimeout() time.Duration {
	if len(g) == 0 {
		return defaultOperationTimeout
	}
	return g[0].operationTimeout
}

// runWithTimeout abandons operation after the timeout, because a wait for a process cannot be cancelled.
func (g Group) runWithTimeout(operationName string, operation func() error) error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-time.After(g.getTimeout()):
		return fmt.Errorf("%s did not finish within %s%s", operationName, g.getTimeout(), g.describeThreads())
	}
}

// mustFinish is runWithTimeout for an operation that only sends signals and waits for their effect.
func (g Group) mustFinish(operationName string, operation func()) {
	if err := g.runWithTimeout(operationName, func() error { operation(); return nil }); err != nil {
		panic(err)
	}
}

// describeThreads returns a line for each running node, with the name and the proc(5) state of each thread.
func (g Group) describeThreads() string {
	var description strings.Builder
	for _, node := range g {
		threads, err := procfs.AllThreads(node.PID())
		if err != nil {
			continue
		}
		fmt.Fprintf(&description, "\nthreads of node %s:", node.Name())
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil {
				fmt.Fprintf(&description, " %s (%s)", stat.Comm, stat.State)
			}
		}
	}
	return description.String()
}
