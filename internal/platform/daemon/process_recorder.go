package daemon

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/storage"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

// processHistoryInterval is the least time between two writes, which bounds their fsyncs while a large cluster restarts.
const processHistoryInterval = 250 * time.Millisecond

// processRecorder keeps the directory's storage.ProcessHistory. The node never reads it: it shows 'sheaf snapshot convert' that a
// node has run since its directory was copied, even if it shares no log with the nodes of the later directories.
type processRecorder struct {
	logger      *slog.Logger
	self        topology.NodeID
	getTopology func() *topology.Local
	// changes wakes run after a new process or a new cluster version.
	changes wait.Signal

	mutex   sync.Mutex
	history storage.ProcessHistory
}

func newProcessRecorder(config *Config, getTopology func() *topology.Local) *processRecorder {
	return &processRecorder{
		logger: config.Node.Logger, self: config.File.Local.Self.ID, getTopology: getTopology, changes: wait.NewSignal(),
		history: storage.ReadProcessHistory(filepath.Join(config.DataDirectory, storage.ProcessHistoryName)),
	}
}

// addProcess is the node's Config.OnProcess.
func (r *processRecorder) addProcess(node topology.NodeID, nonce uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.history.Add(uint64(node), nonce, node == r.self) {
		r.changes.Notify()
	}
}

// start must precede the event loop, so that no peer hears of this process before the directory has it. It records until stop is called.
func (r *processRecorder) start(directory *os.Root) (stop func()) {
	r.writeHistory(directory)
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() {
		for wait.Sleep(ctx, processHistoryInterval) == nil {
			select {
			case <-r.changes:
				r.writeHistory(directory)
			case <-ctx.Done():
			}
		}
	})
	return func() {
		cancel()
		tasks.Wait()
	}
}

// writeHistory leaves no file rather than one that may lack this process.
func (r *processRecorder) writeHistory(directory *os.Root) {
	local := r.getTopology()
	if !local.ClusterVersion.Supports(version.ProcessHistory) {
		return
	}
	r.mutex.Lock()
	maps.DeleteFunc(r.history, func(node uint64, _ []uint64) bool { return local.NodesByID[topology.NodeID(node)] == nil })
	content := r.history.Encode()
	r.mutex.Unlock()
	if err := storage.WriteProcessHistory(directory, content); err != nil {
		r.logger.Warn("cannot record which processes have run, so 'sheaf snapshot convert' may accept earlier directories beside this one",
			"error", errors.Join(err, storage.RemoveProcessHistory(directory)))
	}
}
