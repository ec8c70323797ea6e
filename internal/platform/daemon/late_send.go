package daemon

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

// An iteration sends its datagrams at its end, so that they share packets. On a core that other work has nearly taken, an
// iteration of 20 ms of CPU time can last for 270 ms. The replies to the backups' probes would wait for all of it, and the
// tiles would fail over from a node that had answered (journal/decisions/needless-failovers.md).

// maxSendGap exceeds an ordinary iteration, also a paced one, and is a sixth of the default failure timeout.
const maxSendGap = 25 * time.Millisecond

// minLag spares an ordinary iteration the reports. It is below the lag that the node announces under any failure timeout above 30 ms.
const minLag = 10 * time.Millisecond

// sendIfLate sends what the node has queued, if nothing has left for maxSendGap before the node time now, or if the node
// announces that it lags.
func (l *eventLoop) sendIfLate(now time.Duration) {
	if l.disk == nil {
		return
	}
	isAnnounced := false
	if lag := now - l.unreadSince; lag > minLag {
		l.setNodeTime(now)
		isAnnounced = l.node.ReportLag(lag)
	}
	if now-l.sentAt <= maxSendGap && !isAnnounced {
		return
	}
	if datagrams := l.node.TakeDatagrams(); len(datagrams) > 0 {
		l.sendDatagrams(datagrams)
	}
}

func (l *eventLoop) sendDatagrams(datagrams []wire.Datagram) {
	l.transport.Send(l.now, datagrams)
	if len(datagrams) > 0 {
		l.sentAt = l.Now()
	}
}
