package server

import (
	"context"
	"errors"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestGRPCRetryAppliesOnlyAWriteWithASequence(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		newClient := func(procedure string) *connect.Client[sheafv1.WriteRequest, sheafv1.WriteResponse] {
			return connect.NewClient[sheafv1.WriteRequest, sheafv1.WriteResponse](west.grpcClient, west.url+procedure, connect.WithGRPC())
		}
		unary := newClient(sheafv1connect.SheafServiceWriteProcedure)
		sendRetry := func(message *sheafv1.WriteRequest) (*connect.Response[sheafv1.WriteResponse], error) {
			request := connect.NewRequest(message)
			request.Header().Set("Grpc-Previous-Rpc-Attempts", "1")
			return unary.CallUnary(t.Context(), request)
		}
		checkUnknownOutcome := func(err error, expected connect.Code) {
			t.Helper()
			if failure, isFailure := errors.AsType[*connect.Error](err); !isFailure || failure.Code() != expected || failure.Meta().Get(sheafv1.OutcomeHeader) != "" {
				t.Errorf("the error is %v, expected %v without the header %s", err, expected, sheafv1.OutcomeHeader)
			}
		}
		message := newWestRequest(newPositionWrite("k", 1))
		_, err := sendRetry(message)
		checkUnknownOutcome(err, connect.CodeUnknown)

		stream := newClient(sheafv1connect.SheafServiceWriteStreamProcedure).CallBidiStream(t.Context())
		stream.RequestHeader().Set("Grpc-Previous-Rpc-Attempts", "1")
		requireNoError(t, errors.Join(stream.Send(message), stream.CloseRequest()))
		_, err = stream.Receive()
		checkUnknownOutcome(err, connect.CodeUnknown)

		message.ProducerId, message.Sequence = "gateway", new(uint64(1))
		response, err := sendRetry(message)
		requireNoError(t, err)
		if superseded := response.Msg.Results[0].Supersedes; len(superseded) > 0 {
			t.Errorf("the write supersedes %v, expected that no retry without a sequence has committed", superseded)
		}
		message.Tile = "unknown"
		_, err = sendRetry(message)
		checkUnknownOutcome(err, connect.CodeNotFound)

		_, err = unary.CallUnary(t.Context(), connect.NewRequest(newWestRequest()))
		if failure, isFailure := errors.AsType[*connect.Error](err); !isFailure || failure.Meta().Get("Grpc-Retry-Pushback-Ms") != "-1" {
			t.Errorf("the refusal %v of a request without a sequence does not forbid a retry", err)
		}
	})
}

func TestRepeatedWriteStreamReportsNoRefusal(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		west := startCluster(t).west
		client := connect.NewClient[sheafv1.WriteRequest, sheafv1.WriteResponse](west.grpcClient, west.url+sheafv1connect.SheafServiceWriteStreamProcedure, connect.WithGRPC())
		message := newWestRequest(newPositionWrite("k", 1))
		message.Tile, message.ProducerId, message.Sequence = "unknown", "gateway", new(uint64(1))
		for attemptCount, expected := range map[string]sheafv1.WriteOutcome{"0": sheafv1.WriteOutcome_WRITE_OUTCOME_REFUSED, "1": sheafv1.WriteOutcome_WRITE_OUTCOME_UNKNOWN} {
			stream := client.CallBidiStream(t.Context())
			stream.RequestHeader().Set("Grpc-Previous-Rpc-Attempts", attemptCount)
			requireNoError(t, errors.Join(stream.Send(message), stream.CloseRequest()))
			response, err := stream.Receive()
			requireNoError(t, errors.Join(err, stream.CloseResponse()))
			if response.Outcome != expected || response.Error.GetCode() != connect.CodeNotFound.String() {
				t.Errorf("the response after %s attempts is %v, expected not_found with %v", attemptCount, response, expected)
			}
		}
	})
}

func TestRepeatedWriteStreamNamesTheOwner(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startCluster(t)
		stream, err := cluster.east.client.WriteStream(withRetryHeaders(t.Context()))
		requireNoError(t, err)
		message := newWestRequest(newPositionWrite("k", 1))
		message.ProducerId, message.Sequence = "gateway", new(uint64(1))
		waitUntil(t, "east knows the owner of west", func() bool { return cluster.east.getTileOwner("west").View.Load().Node != nil })
		requireNoError(t, errors.Join(stream.Send(message), stream.CloseRequest()))
		response, err := stream.Receive()
		requireNoError(t, errors.Join(err, stream.CloseResponse()))
		if expected := cluster.west.local.Self.ClientAddress; response.Outcome != sheafv1.WriteOutcome_WRITE_OUTCOME_UNKNOWN || response.Error.GetOwnerAddress() != expected {
			t.Errorf("the response is %v, expected an unknown outcome and the owner %s", response, expected)
		}
	})
}

func withRetryHeaders(ctx context.Context) context.Context {
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set("Grpc-Previous-Rpc-Attempts", "1")
	call.RequestHeader().Set(sheafv1.ForwardHeader, sheafv1.ForwardNever)
	return ctx
}
