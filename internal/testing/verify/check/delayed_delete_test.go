package check

import (
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

func TestDeleteThatWaitsAtAPausedNode(t *testing.T) {
	const resumedAt = 30 * time.Second
	// loseWrite sends central a delete that fails with code, and then loses a write that west took at writtenAt.
	loseWrite := func(code connect.Code, pausedNode string, writtenAt time.Duration) func(*scenario) {
		return func(s *scenario) {
			for at := resumedAt; at < resumedAt+time.Second; at += 40 * time.Millisecond {
				s.records = append(s.records, &history.Record{Kind: history.KindProbe, Node: pausedNode, Stream: 2, Start: at, End: at + time.Microsecond})
			}
			s.deleteKey(central).fail(history.Failure{Code: code})
			s.now = writtenAt
			s.write(west, firstKey, 1)
			s.now += 2 * testPurgeDelay
			s.readLocal(west)
		}
	}
	runCases(t, []ruleCase{
		{"it removes a write from the pause", nil, loseWrite(connect.CodeDeadlineExceeded, central, resumedAt-time.Second)},
		{"it removes a write from after the pause", []Rule{RuleReadYourWrites}, loseWrite(connect.CodeDeadlineExceeded, central, resumedAt+5*time.Second)},
		{"another node was paused", []Rule{RuleReadYourWrites}, loseWrite(connect.CodeDeadlineExceeded, east, resumedAt-time.Second)},
		{"the node closed the connection", []Rule{RuleReadYourWrites}, loseWrite(connect.CodeUnavailable, central, resumedAt-time.Second)},
	})
}
