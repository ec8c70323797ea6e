package client_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

func TestSteadyResponseOutlastsResponseTimeout(t *testing.T) {
	const responseTimeout, cellCount = 3 * time.Second, 200
	// Concatenated messages decode as one with all their cells.
	part, _ := proto.Marshal(&sheafv1.ReadTileResponse{Cells: []*sheafv1.Cell{{Key: "k"}}})
	sendParts := func(send func()) {
		for range cellCount {
			send()
			time.Sleep(2 * responseTimeout / cellCount)
		}
	}
	for _, name := range []string{"multiplexed", "behind another response", "ordinary"} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				// A failed write to the client shows in the result of its read.
				address := startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					switch controller := http.NewResponseController(writer); {
					case request.URL.Path == sheafv1connect.SheafServiceReadTileProcedure:
						writer.Header().Set("Content-Type", "application/proto")
						sendParts(func() { _, _ = writer.Write(part); _ = controller.Flush() })
					case request.URL.Path == multiplex.Path && name != "ordinary":
						connection, buffers, _ := controller.Hijack()
						defer connection.Close()
						_, _ = fmt.Fprintf(connection, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", multiplex.Protocol)
						call, _ := multiplex.NewReader(buffers, multiplex.MaxRequestBytes).ReadFrame()
						sendFrame := func(kind multiplex.Kind, payload []byte) {
							_, _ = connection.Write(multiplex.AppendFrame(nil, multiplex.Frame{Kind: kind, CallID: call.CallID, Payload: payload}))
						}
						if name == "multiplexed" {
							sendParts(func() { sendFrame(multiplex.KindFragment, part) })
						} else {
							sendParts(func() {
								_, _ = connection.Write(multiplex.AppendFrame(nil, multiplex.Frame{Kind: multiplex.KindFragment, CallID: call.CallID + 100, Payload: part}))
							})
							sendFrame(multiplex.KindFragment, bytes.Repeat(part, cellCount))
						}
						sendFrame(multiplex.KindResponse, nil)
					default:
						http.NotFound(writer, request)
					}
				}))
				store := connectInMemory(t, client.Config{
					Routes: map[string]string{tileName: address}, ResponseTimeout: responseTimeout, DisableRetries: true,
				})
				if response, err := store.ReadTile(t.Context(), &sheafv1.ReadTileRequest{Tile: tileName}); len(response.GetCells()) != cellCount {
					t.Errorf("the read has %d cells and the error %v, expected %d cells", len(response.GetCells()), err, cellCount)
				}
			})
		})
	}
}

func TestCallOfAFrozenNodeIsNotRepeatedOverHTTP1(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		// A dial of this listener succeeds, as it does for a frozen process.
		listener := memnet.Listen(t, "127.0.0.1:0")
		defer listener.Close()
		address := listener.Addr().String()
		store := connectInMemory(t, client.Config{Routes: map[string]string{tileName: address}, ResponseTimeout: 200 * time.Millisecond})
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if _, err := store.Service(address).GetTopologyFile(ctx, &sheafv1.GetTopologyFileRequest{}); err == nil || ctx.Err() != nil {
			t.Errorf("the call ended with %v, expected a failure after the unanswered ping", err)
		}
	})
}
