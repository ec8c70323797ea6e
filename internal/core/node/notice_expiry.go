package node

import (
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
)

// A restored node cannot tell the removal notice of a node that has run on through the restore from a true one. If the cluster
// needs it to elect the controller that would refute the notice, only a restart would end the wait.
//
// A node that no controller has confirmed keeps searching for one, so every member in its reach repeats a true notice. If none
// does, and none of its replicas has had an owner since its start, it drops the notice. It is then where a restart would leave it.
// Any other node may be a verified voter of a removed tile, and keeps its notice.

// noticeLifetime covers several searches.
const noticeLifetime = 15 * time.Second

func (n *Node) renewNotice() {
	if n.HasCurrentState() {
		return
	}
	if n.noticeTimer == nil {
		n.noticeTimer = new(timer.Timer)
		n.clock.Init(n.noticeTimer, n.expireNotice)
	}
	n.noticeTimer.SetAfter(noticeLifetime)
}

func (n *Node) expireNotice() {
	if n.HasCurrentState() || n.installed.HasSeenRemoval() || n.host.HasHadOwner() || n.removalGeneration == 0 {
		return
	}
	n.removalGeneration, n.noticeHistory, n.isNoticeOfOtherHistory = 0, nil, false
	n.config.Logger.Info("the node acts as a member again, because no peer has repeated the notice of its removal", "timeout", noticeLifetime)
}
