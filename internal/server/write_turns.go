package server

// A connection that writes faster than the node can serve would fill the event loop's queue, and every other client would wait as
// long as it does. Each pipeline therefore has only a few writes in that queue. The others wait beside it, and join
// its end as those leave. They wait for no further admission, so the turns limit no throughput (journal/decisions/overload.md).

import (
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/fifo"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
)

// maxQueuedWriteCount writes take a core about 5 ms.
const maxQueuedWriteCount = 4 * node.MaxPrefetchCount

// writeGroup is the requests that one function of the event loop starts.
type writeGroup struct {
	writes []*pendingWrite
	// writeCount counts their writes, and size is their part of writePipeline.queuedBytes.
	writeCount, size int
}

// writeTurns is the part of a writePipeline that holds the groups which have not started.
type writeTurns struct {
	mutex  sync.Mutex
	groups fifo.Queue[writeGroup]
	// The event loop's queue has a function for each of the first queuedGroupCount groups. Each starts the oldest, since the
	// functions may pass each other.
	queuedGroupCount int
	// queuedWriteCount counts the writes of those groups. It is at least maxQueuedWriteCount while there are further ones.
	queuedWriteCount int
}

// submitGroup passes group to the event loop, now or in its turn.
func (p *writePipeline) submitGroup(group writeGroup) {
	p.queuedBytes.Add(int64(group.size))
	p.turns.mutex.Lock()
	defer p.turns.mutex.Unlock()
	p.turns.groups.Push(group)
	p.enqueueGroups(p.server.backend.Submit, group.writes[0].startTime)
}

// enqueueGroups calls submit for each group whose turn has come at now. It needs the mutex of p.turns.
func (p *writePipeline) enqueueGroups(submit func(func(*node.Node)), now time.Duration) {
	for t := &p.turns; t.queuedGroupCount < t.groups.Len() && t.queuedWriteCount < maxQueuedWriteCount; t.queuedGroupCount++ {
		t.queuedWriteCount += t.groups.Items()[t.queuedGroupCount].writeCount
		submit(func(n *node.Node) { p.startQueuedWrites(n, p.takeGroup(), now) })
	}
}

// takeGroup returns the oldest group, and gives its turn to another. It runs in the event loop.
func (p *writePipeline) takeGroup() writeGroup {
	t := &p.turns
	t.mutex.Lock()
	defer t.mutex.Unlock()
	group := t.groups.Pop()
	t.queuedGroupCount, t.queuedWriteCount = t.queuedGroupCount-1, t.queuedWriteCount-group.writeCount
	if t.queuedGroupCount < t.groups.Len() {
		p.enqueueGroups(p.server.backend.SubmitAdmitted, p.server.backend.Now())
	}
	return group
}
