package daemon

import "sync/atomic"

// surveyFilter finds the intervals of a periodic measurement in which the node has gathered no status of other nodes. The garbage of
// those calls follows the size of the cluster. Counted as load, that of one dashboard would let an idle node's heap grow by 100 MB
// (journal/decisions/dashboard-focus.md).
type surveyFilter struct {
	begunCount, endedCount atomic.Uint64
	// sampledEndedCount belongs to the caller of isUndisturbed.
	sampledEndedCount uint64
}

// beginSurvey is the server's Config.BeginSurvey.
func (f *surveyFilter) beginSurvey() (end func()) {
	f.begunCount.Add(1)
	return func() { f.endedCount.Add(1) }
}

// isUndisturbed reports whether no survey has run since the previous call.
func (f *surveyFilter) isUndisturbed() bool {
	previous := f.sampledEndedCount
	f.sampledEndedCount = f.endedCount.Load()
	return f.begunCount.Load() == previous
}
