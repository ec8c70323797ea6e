package verify

import (
	"context"
	"sync"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/workload"
)

// load runs the clients of the latest generation of the topology. It is not safe for concurrent use.
type load struct {
	// spawn runs task in a goroutine, and returns its context and the function that cancels it.
	spawn   func(group *sync.WaitGroup, task func(context.Context)) (context.Context, context.CancelFunc)
	clients *workload.Workload
	branch  *workload.Branch

	probes, readers, writers     sync.WaitGroup
	cancelProbes                 []context.CancelFunc
	cancelReaders, cancelWriters context.CancelFunc
}

func newLoad(ctx context.Context) *load {
	return &load{
		cancelReaders: func() {}, cancelWriters: func() {}, branch: &workload.Branch{},
		spawn: func(group *sync.WaitGroup, task func(context.Context)) (context.Context, context.CancelFunc) {
			taskContext, cancel := context.WithCancel(ctx)
			group.Go(func() { task(taskContext) })
			return taskContext, cancel
		},
	}
}

// startProbes probes the nodes of clients that have no probe yet, until stop.
func (l *load) startProbes(clients *workload.Workload) {
	_, cancel := l.spawn(&l.probes, clients.RunProbes)
	l.cancelProbes = append(l.cancelProbes, cancel)
}

// start replaces the readers and writers with those of clients. The old ones finish their calls meanwhile.
func (l *load) start(clients *workload.Workload) {
	l.cancelReaders()
	l.cancelWriters()
	readContext, cancelReaders := l.spawn(&l.readers, clients.RunReaders)
	l.clients, l.cancelReaders = clients, cancelReaders
	l.branch.Workload.Store(clients)
	_, l.cancelWriters = l.spawn(&l.writers, func(ctx context.Context) {
		l.writers.Go(func() { l.branch.Run(ctx) })
		l.writers.Go(func() { clients.RunDispatch(ctx) })
		clients.RunWriters(ctx, readContext)
	})
}

func (l *load) stopReaders() {
	l.cancelReaders()
	l.readers.Wait()
}

func (l *load) stopWriters() {
	l.cancelWriters()
	l.writers.Wait()
}

// stop ends every client.
func (l *load) stop() {
	l.stopWriters()
	l.stopReaders()
	for _, cancel := range l.cancelProbes {
		cancel()
	}
	l.probes.Wait()
}
