package client_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

// The interceptor answers in place of the seeds, so no connection is opened.
func TestTopologyFetchAsksOneFurtherSeedPerHedgeDelay(t *testing.T) {
	seeds := []string{"127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"}
	topology := &sheafv1.GetTopologyResponse{Generation: 1, Nodes: []*sheafv1.NodeRoute{{Name: "n0", ClientAddress: seeds[0]}}}
	for latency, expected := range map[time.Duration]int64{99 * time.Millisecond: 1, 101 * time.Millisecond: 2, 250 * time.Millisecond: 3} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			answerRequests := connect.UnaryInterceptorFunc(func(connect.UnaryFunc) connect.UnaryFunc {
				return func(context.Context, connect.AnyRequest) (connect.AnyResponse, error) {
					requestCount.Add(1)
					time.Sleep(latency)
					return connect.NewResponse(topology), nil
				}
			})
			store, err := client.Connect(t.Context(), client.Config{Seeds: seeds, CallOptions: []connect.ClientOption{connect.WithInterceptors(answerRequests)}})
			if err != nil {
				t.Fatal(err)
			}
			defer store.Close()
			time.Sleep(time.Minute)
			if actual := requestCount.Load(); actual != expected {
				t.Errorf("latency %v caused %d topology requests, expected %d", latency, actual, expected)
			}
		})
	}
}
