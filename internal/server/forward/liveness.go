package forward

import (
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/directory"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// A silence is urgent for urgentDuration, which covers a failover and a test of the client port. It ends with an answer,
	// or after maxSuspicionGap without a suspicion.
	urgentDuration  = 400 * time.Millisecond
	maxSuspicionGap = 2 * maxRepeatFactor * maxSuspicionDelay
	// Each answer after an urgent suspicion doubles the tolerated silence, up to maxToleranceShift times, and each
	// toleranceDecayInterval halves it. A slow node thus causes about one urgent series in that interval.
	maxToleranceShift      = 4
	toleranceDecayInterval = time.Second

	// successorSearchInterval is about the duration of a failover. The searches for the tiles of one owner are that far apart, or
	// a quarter of the age of their series, up to maxSuccessorSearchInterval.
	successorSearchInterval    = 250 * time.Millisecond
	maxSuccessorSearchInterval = time.Second
)

// liveness is what all calls to one node share about its silences, so that the work which they cause does not grow with its tiles.
type liveness struct {
	// probeSlot holds a value while a probe of the node runs.
	probeSlot chan struct{}

	mutex sync.Mutex
	// nextVerdict is nil unless a call waits for it.
	nextVerdict *probeVerdict

	answeredAt time.Duration
	// silentSince is the time of the first suspicion of the present silence, or 0. hasUrgentSuspicion belongs to that silence.
	silentSince, suspectedAt time.Duration
	hasUrgentSuspicion       bool
	// toleranceExpiresAt is when the tolerated silence has decayed to the suspicion delay.
	toleranceExpiresAt time.Duration

	searchesBeganAt, nextSearchAt time.Duration
	// Until unlimitedSearchesUntil, each tile may search for itself.
	unlimitedSearchesUntil time.Duration
}

// probeVerdict may be read once isKnown is closed.
type probeVerdict struct {
	isKnown      chan struct{}
	isResponsive bool
}

func (v *probeVerdict) hasResult() bool {
	select {
	case <-v.isKnown:
		return true
	default:
		return false
	}
}

func (f *Forwarder) getLiveness(node *topology.Peer) *liveness {
	state, isKnown := f.livenessByNode.Load(node.ID)
	if !isKnown {
		state, _ = f.livenessByNode.LoadOrStore(node.ID, &liveness{probeSlot: make(chan struct{}, 1)})
	}
	return state.(*liveness)
}

// recordAnswer takes a response that node has given as the owner of any tile.
func (f *Forwarder) recordAnswer(node *topology.Peer) {
	l, now := f.getLiveness(node), f.Now()
	l.publishVerdict(true)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.hasUrgentSuspicion {
		l.toleranceExpiresAt = min(max(l.toleranceExpiresAt, now)+toleranceDecayInterval, now+maxToleranceShift*toleranceDecayInterval)
	}
	l.answeredAt, l.silentSince, l.hasUrgentSuspicion = now, 0, false
}

// recordSuspicion takes the suspicion of a call that has failed, or has waited for suspicionDelay.
func (l *liveness) recordSuspicion(now, suspicionDelay time.Duration) directory.Priority {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.silentSince == 0 || now-l.suspectedAt > maxSuspicionGap {
		l.silentSince, l.hasUrgentSuspicion = now, false
	}
	l.suspectedAt = now
	tolerance := suspicionDelay << (max(l.toleranceExpiresAt-now, 0) / toleranceDecayInterval)
	urgentAt := max(l.silentSince-suspicionDelay, l.answeredAt) + tolerance
	if now < urgentAt || now >= urgentAt+urgentDuration {
		return directory.PriorityRoutine
	}
	l.hasUrgentSuspicion = true
	return directory.PriorityUrgent
}

// reserveSearch reports whether a tile of the node may search for its successor now.
func (l *liveness) reserveSearch(now time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now < l.nextSearchAt {
		return now < l.unlimitedSearchesUntil
	}
	if l.nextSearchAt == 0 || now-l.nextSearchAt > maxSuccessorSearchInterval {
		l.searchesBeganAt = now
	}
	l.nextSearchAt = now + min(max((now-l.searchesBeganAt)/4, successorSearchInterval), maxSuccessorSearchInterval)
	return true
}

// recordSuccessor follows a search that has found another owner. The node's other tiles may have one too.
func (l *liveness) recordSuccessor(now time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.searchesBeganAt, l.unlimitedSearchesUntil = now, now+successorSearchInterval
}

func (l *liveness) getNextVerdict() *probeVerdict {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.nextVerdict == nil {
		l.nextVerdict = &probeVerdict{isKnown: make(chan struct{})}
	}
	return l.nextVerdict
}

func (l *liveness) publishVerdict(isResponsive bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if verdict := l.nextVerdict; verdict != nil {
		l.nextVerdict, verdict.isResponsive = nil, isResponsive
		close(verdict.isKnown)
	}
}
