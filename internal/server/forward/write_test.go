package forward

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

func TestOnlyRefusedAndSequencedWritesAreSentAgain(t *testing.T) {
	unknown, refused := &node.Error{Code: node.CodeUnavailable}, &node.Error{Code: node.CodeUnavailable, IsRefused: true, IsNotOwner: true}
	writesByLetter := map[rune]*Write{
		'c': {}, 'r': {Err: refused}, 'u': {Err: unknown}, 's': {Err: unknown, HasSequence: true},
		'i': {Err: &node.Error{Code: node.CodeInvalidArgument, IsRefused: true}}, 'p': {Err: &node.Error{Code: node.CodeFailedPrecondition, IsRefused: true}},
	}
	for letters, expected := range map[string][]int{
		"crs": {1, 2}, "u": nil, "sur": {2}, "rc": nil, "rir": {0, 2}, "rpr": {2},
	} {
		var writes []*Write
		for _, letter := range letters {
			writes = append(writes, new(*writesByLetter[letter]))
		}
		var actual []int
		for _, retry := range selectRetries(writes) {
			actual = append(actual, slices.Index(writes, retry))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("of %q, the writes %v are sent again, expected %v", letters, actual, expected)
		}
	}
}

func TestWriteWaitsForAFormerOwnerOnlyIfItResponds(t *testing.T) {
	const electionDuration, answerDelay = 200 * time.Millisecond, 400 * time.Millisecond
	for name, test := range map[string]struct {
		isFrozen, hasSequence bool
		// expectedOwner is "" for an unknown outcome.
		expectedOwner    string
		expectedDuration time.Duration
	}{
		"frozen, with a sequence":        {true, true, "n1", electionDuration},
		"frozen, without a sequence":     {true, false, "", electionDuration},
		"responsive, without a sequence": {false, false, "n0", answerDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			handlersByNode := map[string]http.Handler{"n1": newFakeOwner(0)}
			if !test.isFrozen {
				handlersByNode["n0"] = newFakeOwner(answerDelay)
			}
			c, startTime := newTestCall(t, handlersByNode), time.Now()
			time.AfterFunc(electionDuration, func() { c.setOwner("n1", 2) })
			write := &Write{HasSequence: test.hasSequence, Deadline: c.Now() + 2*time.Second}
			requireNoError(t, c.Write(t.Context(), []*Write{write}, nil))
			var owner string
			if write.Err == nil {
				owner = write.Owner.Node.Name
			}
			if _, isRefused := codec.ClassifyError(write.Err); isRefused || owner != test.expectedOwner || time.Since(startTime) != test.expectedDuration {
				t.Errorf("%s: owner %q and error %v after %v of simulated time, expected %+v", name, owner, write.Err, time.Since(startTime), test)
			}
		})
	}
}
