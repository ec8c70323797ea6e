package server

// signal wakes one goroutine. Notifications that it has not consumed yet merge into one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
