package client

import (
	"testing"
	"time"

	"connectrpc.com/connect"
)

func TestExpiredMemberReportsNoRefusalOfAnother(t *testing.T) {
	for refusal, expected := range map[connect.Code]connect.Code{
		connect.CodeFailedPrecondition: connect.CodeDeadlineExceeded,
		connect.CodeInvalidArgument:    connect.CodeDeadlineExceeded,
		connect.CodeUnavailable:        connect.CodeUnavailable,
	} {
		writer := &tileWriter{client: &Client{ctx: t.Context(), config: Config{RetryTimeout: time.Second}}, route: &route{tile: "t"}}
		member := &writeRequest{ctx: t.Context(), writer: writer, callTime: time.Now()}
		merged := &writeRequest{writer: writer, members: []*writeRequest{member}, lastError: newCodedError(refusal, "writes[1] is refused")}
		writer.requeue(merged)
		if actual := connect.CodeOf(writer.checkQueued(member, member.callTime.Add(time.Minute))); actual != expected {
			t.Errorf("after %v, an expired member has the code %v, expected %v", refusal, actual, expected)
		}
	}
}
