package client

import "testing"

func (p *producerPool) assignAnySequence(request *writeRequest) bool {
	producer := p.chooseProducer(request)
	if producer != nil {
		p.assignSequence(request, producer)
	}
	return producer != nil
}

// An abandoned attempt may still reach the node. Only a commit of a higher sequence of its producer
// makes the node refuse it, so its key must not move to another producer before then.
func TestKeyStaysOnProducerOfAbandonedAttempt(t *testing.T) {
	const keyHash = 1
	for name, isEarlierCommit := range map[string]bool{"a later request is refused": false, "an earlier request commits": true} {
		pool := producerPool{pins: map[uint64]keyPin{}}
		assign := func(hash uint64) *writeRequest {
			request := &writeRequest{keyHashes: []uint64{hash}}
			if !pool.assignAnySequence(request) {
				t.Fatalf("%s: key %d got no sequence", name, hash)
			}
			return request
		}
		other, abandoned := assign(keyHash), assign(keyHash)
		if !isEarlierCommit {
			other, abandoned = abandoned, other
		}
		expected := abandoned.producer
		abandoned.mayHaveCommitted = true
		pool.releaseSequence(abandoned, false)
		pool.releaseSequence(other, isEarlierCommit)

		for index := range uint64(producerFillLimit) {
			assign(keyHash + 1 + index)
		}
		last := assign(keyHash)
		if last.producer != expected {
			t.Errorf("%s: the key moved to producer %q, expected %q", name, last.producer.id, expected.id)
		}
		pool.releaseSequence(last, true)
		if _, isPinned := pool.pins[keyHash]; isPinned {
			t.Errorf("%s: the key is still pinned after a later commit", name)
		}
	}
}

func TestBusyKeysLeaveAFullWindow(t *testing.T) {
	const keyCount = 25
	pool := producerPool{pins: map[uint64]keyPin{}}
	fillWindows := func() (requests []*writeRequest) {
		for {
			request := &writeRequest{keyHashes: []uint64{uint64(len(requests) % keyCount)}}
			if !pool.assignAnySequence(request) {
				return requests
			}
			requests = append(requests, request)
		}
	}
	for _, request := range fillWindows() {
		pool.releaseSequence(request, true)
	}
	if actual, expected := len(fillWindows()), 8*producerWindow; actual < expected {
		t.Errorf("%d keys have %d requests in flight, expected at least %d", keyCount, actual, expected)
	}
}
