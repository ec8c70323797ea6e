package client

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// refusingStrips keeps the requests for a strip that refuses writes out of the producers' windows, which the requests for
// other strips need. One request, the probe, tries the strip. The others are held until it ends, or until the next retry round.
type refusingStrips struct {
	// probes has an entry for each refusing strip. A probe counts only while it has a sequence.
	probes map[string]*writeRequest
	// held also has the requests that must follow one of its others, and heldKeys has the key hashes of all.
	held     []*writeRequest
	heldKeys map[uint64]bool
}

// recordRefusal takes a request that will be retried.
func (s *refusingStrips) recordRefusal(request *writeRequest) {
	_, text, _ := strings.Cut(request.lastError.Error(), stripRefusalMessage+" ")
	quoted, _ := strconv.QuotedPrefix(text) // Unquote rejects the empty result of a failure.
	strip, err := strconv.Unquote(quoted)
	if err != nil || !slices.Contains(request.strips, strip) || s.hasProbe(strip) {
		return
	}
	if s.probes == nil {
		s.probes = map[string]*writeRequest{}
	}
	s.probes[strip] = request
}

func (s *refusingStrips) hasProbe(strip string) bool {
	probe := s.probes[strip]
	return probe != nil && probe.producer != nil
}

func (s *refusingStrips) hasHeldKey(request *writeRequest) bool {
	return slices.ContainsFunc(request.keyHashes, func(hash uint64) bool { return s.heldKeys[hash] })
}

// concerns reports that request would be held, or would become a probe.
func (s *refusingStrips) concerns(request *writeRequest) bool {
	isRefusing := func(strip string) bool { return s.probes[strip] != nil }
	return len(s.probes) > 0 && (slices.ContainsFunc(request.strips, isRefusing) || s.hasHeldKey(request))
}

// holdIfBlocked reports whether it has taken request.
func (s *refusingStrips) holdIfBlocked(request *writeRequest) bool {
	if len(s.probes) == 0 || !slices.ContainsFunc(request.strips, s.hasProbe) && !s.hasHeldKey(request) {
		return false
	}
	if s.held = append(s.held, request); s.heldKeys == nil {
		s.heldKeys = map[uint64]bool{}
	}
	for _, hash := range request.keyHashes {
		s.heldKeys[hash] = true
	}
	return true
}

// offerProbe takes a request that has just got a sequence.
func (s *refusingStrips) offerProbe(request *writeRequest) {
	for _, strip := range request.strips {
		if _, isRefusing := s.probes[strip]; isRefusing {
			s.probes[strip] = request
		}
	}
}

// forgetStrips takes a request whose attempt was its last, and reports whether one of its strips counted as refusing.
func (s *refusingStrips) forgetStrips(request *writeRequest) bool {
	count := len(s.probes)
	for _, strip := range request.strips {
		delete(s.probes, strip)
	}
	return len(s.probes) < count
}

func (s *refusingStrips) takeHeld() []*writeRequest {
	held := s.held
	s.held, s.heldKeys = nil, nil
	return held
}

// A new owner refuses a strip until it has exchanged a few messages with the neighbour. An exponential backoff would add
// about half of that time again, so for synchronizationDuration the probes are at most synchronizationBackoff apart.
const (
	synchronizationDuration = time.Second
	synchronizationBackoff  = 10 * time.Millisecond
)

// limitBackoffAtNewOwner runs before a retry round for a refusing strip. It needs the mutex.
func (w *tileWriter) limitBackoffAtNewOwner() {
	if time.Since(w.targetChangedAt) < synchronizationDuration {
		w.backoff.nextDelay = min(w.backoff.nextDelay, synchronizationBackoff)
	}
}
