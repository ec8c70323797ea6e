package server

import (
	"errors"
	"fmt"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// The node east refuses the first attempt, while a hedged one could commit at west.
func TestWriteThatAHedgedAttemptMayCommitIsNotReportedAsRefused(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		east := startCluster(t).east
		newClient := func(procedure string) *connect.Client[sheafv1.WriteRequest, sheafv1.WriteResponse] {
			return connect.NewClient[sheafv1.WriteRequest, sheafv1.WriteResponse](east.grpcClient, east.url+procedure, connect.WithGRPC())
		}
		for _, test := range []struct {
			userAgent, tile        string
			hasSequence, isRefused bool
		}{
			{"app grpc-node-js/1.14.0", "west", true, false},
			{"grpc-java-netty/1.70.0", "west", true, false},
			{"grpc-java-netty/1.70.0", "west", false, true},
			{"grpc-java-netty/1.70.0", "unknown", true, false},
			{"grpc-java-netty/1.70.0", "unknown", false, true},
			{"grpc-go/1.70.0", "west", true, true},
			{"Go-http-client/2.0", "west", true, true},
		} {
			message := newWestRequest(newPositionWrite("k", 1))
			if message.Tile = test.tile; test.hasSequence {
				message.ProducerId, message.Sequence = "gateway", new(uint64(1))
			}
			request := connect.NewRequest(message)
			request.Header().Set("User-Agent", test.userAgent)
			request.Header().Set(sheafv1.ForwardHeader, sheafv1.ForwardNever)
			_, err := newClient(sheafv1connect.SheafServiceWriteProcedure).CallUnary(t.Context(), request)
			if failure, isFailure := errors.AsType[*connect.Error](err); !isFailure || (failure.Meta().Get(sheafv1.OutcomeHeader) != "") != test.isRefused {
				t.Errorf("%+v: Write has the error %v with the wrong %s", test, err, sheafv1.OutcomeHeader)
			}

			stream := newClient(sheafv1connect.SheafServiceWriteStreamProcedure).CallBidiStream(t.Context())
			stream.RequestHeader().Set("User-Agent", test.userAgent)
			stream.RequestHeader().Set(sheafv1.ForwardHeader, sheafv1.ForwardNever)
			requireNoError(t, errors.Join(stream.Send(message), stream.CloseRequest()))
			response, err := stream.Receive()
			requireNoError(t, errors.Join(err, stream.CloseResponse()))
			if response.Error == nil || (response.Outcome == sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED) != test.isRefused {
				t.Errorf("%+v: WriteStream has the response %v", test, response)
			}
		}
	})
}

// K267.
func TestHedgedAttemptDoesNotMeetAPreconditionThatHasFailed(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		c := startCluster(t)
		for index, called := range []*testNode{c.west, c.east} {
			key := fmt.Sprint("k", index)
			c.west.commitWrites(t, newPositionWrite(key, 1))
			write := newPositionWrite(key, 2)
			write.Precondition = new(sheafv1.Precondition)
			message := newWestRequest(write)
			message.ProducerId, message.Sequence = "gateway", new(uint64(index+1))
			newClient := func(procedure string) *connect.Client[sheafv1.WriteRequest, sheafv1.WriteResponse] {
				return connect.NewClient[sheafv1.WriteRequest, sheafv1.WriteResponse](called.grpcClient, called.url+procedure, connect.WithGRPC())
			}
			sendAttempt := func(previousCount string) error {
				request := connect.NewRequest(message)
				request.Header().Set("User-Agent", "grpc-java-netty/1.70.0")
				request.Header().Set("Grpc-Previous-Rpc-Attempts", previousCount)
				_, err := newClient(sheafv1connect.SheafServiceWriteProcedure).CallUnary(t.Context(), request)
				return err
			}
			checkGRPCRefusal(t, sendAttempt("0"), connect.CodeFailedPrecondition, "precondition")
			stream := newClient(sheafv1connect.SheafServiceWriteStreamProcedure).CallBidiStream(t.Context())
			stream.RequestHeader().Set("User-Agent", "grpc-java-netty/1.70.0")
			requireNoError(t, errors.Join(stream.Send(message), stream.CloseRequest()))
			response, err := stream.Receive()
			requireNoError(t, errors.Join(err, stream.CloseResponse()))
			if response.Outcome != sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED {
				t.Errorf("WriteStream has the response %v, expected a refusal", response)
			}

			// The precondition holds for this key.
			write.Key += "-absent"
			checkCode(t, "the hedged attempt", sendAttempt("1"), connect.CodeUnknown)
			requireNoError(t, sendAttempt("0"))
		}
	})
}
