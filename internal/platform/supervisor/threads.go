package supervisor

import (
	"fmt"
	"os"

	"github.com/prometheus/procfs"
)

const (
	// With more than manyNodesThreshold nodes, each gets GOMAXPROCS=2. The Go runtime creates threads
	// for every core of the host while a node loads its topology, and never ends them: 17 threads per
	// node on 32 cores, against 10 (journal/decisions/local-cluster.md).
	manyNodesThreshold = 500
	// minThreadsPerNode includes the thread of this process that waits for the node.
	minThreadsPerNode = 12
)

// limitThreads returns the environment that nodeCount nodes need to fit in the host's thread IDs, or
// an error if they cannot. Exhausting the IDs would make every program on the host fail to fork.
func limitThreads(nodeCount int) (environment []string, err error) {
	if nodeCount <= manyNodesThreshold {
		return nil, nil
	}
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	limits, err := filesystem.SysctlInts("kernel.pid_max")
	if err != nil {
		return nil, err
	}
	if threadCount := nodeCount * minThreadsPerNode; threadCount > limits[0] {
		return nil, fmt.Errorf("%d nodes need about %d threads and kernel.pid_max is %d: use fewer nodes or raise it", nodeCount, threadCount, limits[0])
	}
	if os.Getenv("GOMAXPROCS") != "" {
		return nil, nil
	}
	return []string{"GOMAXPROCS=2"}, nil
}
