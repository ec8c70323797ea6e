package server

import (
	"bytes"
	"net"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// K230.
func TestRetransmittedWriteDoesNotReplaceALaterOne(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithOptions(t, clusterOptions{hasSpare: true})
		entry, owner := cluster.spare, cluster.west
		entry.server.forwarder.OwnerTimeout = forward.MinOwnerTimeout
		writePosition := func(member *testNode, position int64) error {
			_, err := member.client.Write(t.Context(), newWestRequest(newPositionWrite("train", position)))
			return err
		}
		requireNoError(t, writePosition(entry, 1))

		// The reset of the HTTP/2 stream, which is written at the deadline, stays lost.
		retransmissions, endTime := make(chan func(), 100), time.Now().Add(time.Second)
		entry.onLoss.Store(new(func(connection net.Conn, data []byte) {
			if data = bytes.Clone(data); time.Now().Before(endTime) {
				retransmissions <- func() { _, _ = connection.Write(data) }
			}
		}))
		entry.unreachable.Store(owner)
		if err := writePosition(entry, 2); connect.CodeOf(err) != connect.CodeUnavailable || len(retransmissions) == 0 {
			t.Fatalf("error %v after %d lost segments, expected unavailable after at least 1", err, len(retransmissions))
		}
		requireNoError(t, writePosition(owner, 3))
		for len(retransmissions) > 0 {
			(<-retransmissions)()
		}
		time.Sleep(time.Second)
		if actual := owner.readWestCells(t, &sheafv1.ReadTileRequest{})[0].Value.GetInteger(); actual != 3 {
			t.Errorf("position is %d, expected 3", actual)
		}
	})
}

func TestOwnerStartsNoWriteAfterTheStartDeadline(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		owner := startCluster(t).west
		client := sheafv1connect.NewForwardServiceClient(owner.httpClient, owner.url)
		data, err := proto.Marshal(newWestRequest(newPositionWrite("train", 1)))
		requireNoError(t, err)
		forwardWrite := func(processID uint64, timeout time.Duration) *sheafv1.ForwardWritesResponse {
			deadline := &sheafv1.ProcessTime{ProcessId: processID, ClockNs: int64(owner.Now() + timeout)}
			response, err := client.ForwardWrites(t.Context(), &sheafv1.ForwardWritesRequest{Requests: [][]byte{data}, StartDeadline: deadline})
			requireNoError(t, err)
			return response
		}
		processID := owner.server.processID
		if response := forwardWrite(processID+1, time.Hour); !response.IsLate || response.SendTime.GetProcessId() != processID {
			t.Errorf("response to the deadline of another process is %v, expected is_late and process_id %d", response, processID)
		}
		time.AfterFunc(20*time.Millisecond, owner.pauseEventLoop(t))
		if response := forwardWrite(processID, 10*time.Millisecond); len(response.Responses) != 1 {
			t.Errorf("response of a paused event loop is %v, expected 1 result", response)
		} else if _, isRefused := codec.DecodeWriteError(response.Responses[0]); !isRefused {
			t.Errorf("response of a paused event loop is %v, expected a refusal", response)
		}
		if cells := owner.readWestCells(t, &sheafv1.ReadTileRequest{}); len(cells) != 0 {
			t.Errorf("cells are %v, expected none", cells)
		}
	})
}

func TestWriteIsForwardedWithAnOldClockReading(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		spare := startClusterWithOptions(t, clusterOptions{hasSpare: true}).spare
		spare.server.forwarder.OwnerTimeout = forward.MinOwnerTimeout
		for _, idleDuration := range []time.Duration{0, 2 * time.Second, 8 * time.Second} {
			time.Sleep(idleDuration)
			if result := spare.callJSON(t, "Write", formatRequest(validWrite)); result.status != http.StatusOK {
				t.Errorf("write after %v gave %+v, expected status 200", idleDuration, result)
			}
		}
	})
}
