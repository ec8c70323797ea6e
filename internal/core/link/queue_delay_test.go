package link

import (
	"testing"
	"time"
)

// peerSet holds the estimators of one node, each with a steady round trip of 2 ms.
type peerSet struct {
	*pair
	estimators [4]RoundTrip
}

func newPeerSet(t *testing.T) *peerSet {
	s := &peerSet{pair: newPair(t)}
	for index := range s.estimators {
		s.estimators[index] = s.links[0].NewRoundTrip()
	}
	s.addSamples(s.estimators[:], 2*time.Millisecond, 50)
	return s
}

// addSamples gives each of estimators roundCount samples, one round trip apart.
func (s *peerSet) addSamples(estimators []RoundTrip, sample time.Duration, roundCount int) {
	for range roundCount {
		s.clock.Now += sample
		for index := range estimators {
			estimators[index].AddSample(sample)
		}
	}
}

func TestSharedQueueExtendsTheTimeoutOfAnIdlePeer(t *testing.T) {
	s := newPeerSet(t)
	const queuedRoundTrip = 30 * time.Millisecond
	s.addSamples(s.estimators[1:], queuedRoundTrip, 4)
	if actual := s.estimators[0].GetTimeout(0); actual <= queuedRoundTrip {
		t.Errorf("the timeout is %v, expected more than %v", actual, queuedRoundTrip)
	}
	s.addSamples(s.estimators[1:], 2*time.Millisecond, 100)
	if actual := s.estimators[0].GetTimeout(0); actual != minTimeout {
		t.Errorf("the timeout after the queue is %v, expected %v", actual, minTimeout)
	}
}

func TestOneSlowPeerIsNoQueue(t *testing.T) {
	s := newPeerSet(t)
	s.addSamples(s.estimators[1:2], 100*time.Millisecond, 20)
	if actual := s.estimators[0].GetTimeout(0); actual != minTimeout {
		t.Errorf("another peer's timeout is %v, expected %v", actual, minTimeout)
	}
}

func TestOwnPauseIsNoQueue(t *testing.T) {
	s := newPeerSet(t)
	s.addSamples(s.estimators[1:], 500*time.Millisecond, 1)
	if actual := s.estimators[0].GetTimeout(0); actual > 2*minTimeout {
		t.Errorf("the timeout is %v, expected at most %v", actual, 2*minTimeout)
	}
}
