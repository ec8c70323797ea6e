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
	// If isApplied, a read lists the delete before the loss.
	loseWrite := func(code connect.Code, pausedNode string, writtenAt time.Duration, isApplied bool) func(*scenario) {
		return func(s *scenario) {
			for at := resumedAt; at < resumedAt+time.Second; at += 40 * time.Millisecond {
				s.records = append(s.records, &history.Record{Kind: history.KindProbe, Node: pausedNode, Stream: 2, Start: at, End: at + time.Microsecond})
			}
			deletion := s.deleteKey(central).fail(history.Failure{Code: code})
			s.now = writtenAt
			s.write(west, firstKey, 1)
			if isApplied {
				deletion.version.Timestamp = s.timestamp + 1
				s.readLocal(central, newCell(deletion))
			}
			s.now += 2 * testPurgeDelay
			s.readLocal(west)
		}
	}
	runCases(t, []ruleCase{
		{"it removes a write from the pause", nil, loseWrite(connect.CodeDeadlineExceeded, central, resumedAt-time.Second, true)},
		{"it removes a write from after the pause", []Rule{RuleReadYourWrites}, loseWrite(connect.CodeDeadlineExceeded, central, resumedAt+5*time.Second, true)},
		{"the paused node was killed", []Rule{RuleReadYourWrites}, loseWrite(connect.CodeDeadlineExceeded, central, resumedAt-time.Second, false)},
		{"another node was paused", []Rule{RuleReadYourWrites}, loseWrite(connect.CodeDeadlineExceeded, east, resumedAt-time.Second, true)},
		{"the node closed the connection", []Rule{RuleReadYourWrites}, loseWrite(connect.CodeUnavailable, central, resumedAt-time.Second, true)},
	})
}
