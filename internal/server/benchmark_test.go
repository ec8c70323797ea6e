package server

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/platform/envelope"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// The benchmarks report the CPU time of the whole process: the client, the server and three nodes
// without a disk or a network.

func startCPUTimer(b *testing.B) (report func(operationCount int, unit string)) {
	b.ReportAllocs()
	b.ResetTimer()
	startSeconds, _ := measureProcess()
	return func(operationCount int, unit string) {
		seconds, _ := measureProcess()
		b.ReportMetric((seconds-startSeconds)*1e6/float64(operationCount), "cpu-µs/"+unit)
	}
}

// BenchmarkWriteStream keeps 4,096 writes in flight. Its client sends prepared gRPC frames.
func BenchmarkWriteStream(b *testing.B) {
	for _, test := range []struct{ writesPerRequest, requestsPerFrame int }{{1, 1}, {1, 32}, {64, 1}} {
		b.Run(fmt.Sprintf("writes=%d/requests=%d", test.writesPerRequest, test.requestsPerFrame), func(b *testing.B) {
			west := startClusterWithOptions(b, clusterOptions{usesRealTime: true}).west
			var frame []byte
			for requestIndex := range test.requestsPerFrame {
				request := newWestRequest()
				for index := range test.writesPerRequest {
					write := newPositionWrite(fmt.Sprintf("train-%018d", requestIndex+index), 1)
					write.Strip, request.Writes = "west-depot", append(request.Writes, write)
				}
				data, err := proto.Marshal(request)
				requireNoError(b, err)
				frame = append(binary.BigEndian.AppendUint32(append(frame, 0), uint32(len(data))), data...)
			}
			reader, writer := io.Pipe()
			defer writer.Close()
			response, err := west.grpcClient.Post(west.url+sheafv1connect.SheafServiceWriteStreamProcedure, "application/grpc", reader)
			requireNoError(b, err)
			defer response.Body.Close()

			writesPerFrame := test.writesPerRequest * test.requestsPerFrame
			frameCount, window := b.N/writesPerFrame+1, make(chan struct{}, 4096/writesPerFrame)
			defer startCPUTimer(b)(frameCount*writesPerFrame, "write")
			go func() {
				for range frameCount {
					window <- struct{}{}
					_, _ = writer.Write(frame)
				}
			}()
			responses := bufio.NewReaderSize(response.Body, 64<<10)
			for range frameCount {
				for range test.requestsPerFrame {
					skipCommittedResponse(b, responses)
				}
				<-window
			}
		})
	}
}

func skipCommittedResponse(b *testing.B, responses *bufio.Reader) {
	data, err := responses.Peek(envelope.PrefixBytes)
	if err == nil {
		data, err = responses.Peek(envelope.PrefixBytes + int(binary.BigEndian.Uint32(data[1:])))
	}
	if failure, _ := codec.DecodeWriteError(data[min(envelope.PrefixBytes, len(data)):]); err != nil || failure != nil {
		b.Fatalf("response %q and error %v, expected a commit", data, err)
	}
	_, _ = responses.Discard(len(data))
}

func BenchmarkUnary(b *testing.B) {
	west := startClusterWithOptions(b, clusterOptions{usesRealTime: true}).west
	for index := range 25 {
		west.commitWrites(b, newPositionWrite(fmt.Sprint("train-", index), 1))
	}
	callJSON := func(method, body string) func(*testing.B) {
		return func(b *testing.B) {
			if result := west.callJSON(b, method, body); result.status != http.StatusOK {
				b.Fatal(result.body)
			}
		}
	}
	for name, call := range map[string]func(*testing.B){
		"Write/grpc":       func(b *testing.B) { west.commitWrites(b, newPositionWrite("train-0", 1)) },
		"Write/json":       callJSON("Write", formatRequest(validWrite)),
		"ReadOverlap/grpc": func(b *testing.B) { west.readAgreed(b) },
		"ReadOverlap/json": callJSON("ReadOverlap", `{"tile": "west", "overlap": "west-central"}`),
	} {
		b.Run(name, func(b *testing.B) {
			defer startCPUTimer(b)(b.N, "call")
			for range b.N {
				call(b)
			}
		})
	}
}
