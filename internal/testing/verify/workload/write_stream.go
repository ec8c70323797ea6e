package workload

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// streamReopenShare of the batches close their stream, so that the next one goes to another node.
const streamReopenShare = 0.05

type writeStream struct {
	*connect.BidiStreamForClientSimple[sheafv1.WriteRequest, sheafv1.WriteResponse]
	route  route
	id     uint64
	cancel context.CancelFunc
}

// sendPipelined sends requests on the producer's stream before it reads any response, records each attempt,
// and returns their failures.
func (p *producer) sendPipelined(ctx context.Context, requests []*sheafv1.WriteRequest) []*history.Failure {
	output := p.workload.history
	failures := make([]*history.Failure, len(requests))
	var streamErr error
	if p.stream == nil {
		streamContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
		route := p.workload.chooseLiveRoute(p.random, p.target)
		streamContext, _, _ = route.newCall(streamContext, history.KindWrite)
		stream, err := route.grpc.WriteStream(streamContext)
		if err != nil {
			cancel()
			for index := range failures {
				failures[index] = &history.Failure{Code: connect.CodeUnavailable, Refused: true}
			}
			return failures
		}
		p.stream = &writeStream{stream, route, p.workload.streamCount.Add(1), cancel}
	}
	timeout := time.AfterFunc(callTimeout, p.stream.cancel)
	records := make([]*history.Record, len(requests))
	for index, request := range requests {
		records[index] = &history.Record{
			Kind: history.KindWrite, Node: p.stream.route.name, NeverForward: p.stream.route.neverForward,
			Stream: p.stream.id, Request: request, Start: output.Now(),
		}
		// Receive returns the cause of a failed Send.
		_ = p.stream.Send(request)
	}
	for index, record := range records {
		var response *sheafv1.WriteResponse
		if streamErr == nil {
			response, streamErr = p.stream.Receive()
		}
		if streamErr != nil {
			record.Failure = describeError(streamErr)
			// The end of the stream is no verdict on one request, unless there never was a connection.
			record.Failure.Refused = record.Failure.Refused && !record.Failure.FromNode
			record.Failure.FromNode = false
		} else if record.Failure = describeOutcome(response); record.Failure == nil {
			record.Response = response
			p.target.state.noteSession(response.GetSession())
		}
		output.Append(record)
		failures[index] = record.Failure
	}
	isMisrouted := slices.ContainsFunc(failures, func(failure *history.Failure) bool { return failure != nil && failure.NotOwner })
	if !timeout.Stop() || streamErr != nil || isMisrouted || p.random.Float64() < streamReopenShare {
		p.closeStream()
	}
	return failures
}

func describeOutcome(response *sheafv1.WriteResponse) *history.Failure {
	if response.GetOutcome() == sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED {
		return nil
	}
	failure := &history.Failure{
		Message: response.GetError().GetMessage(), FromNode: true, NotOwner: response.GetError().GetNotOwner(),
		Refused: response.GetOutcome() == sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED,
	}
	if failure.Code.UnmarshalText([]byte(response.GetError().GetCode())) != nil {
		failure.Code = connect.CodeUnknown
	}
	return failure
}

func (p *producer) closeStream() {
	if p.stream != nil {
		// Every response has been read or given up, so errors carry no information.
		_ = p.stream.CloseRequest()
		p.stream.cancel()
		_ = p.stream.CloseResponse()
		p.stream = nil
	}
}
