package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/multiplex"
)

// takeBatch acts as the sending goroutine, and describes each request of the next batch.
func takeBatch(t *testing.T, c *connection) (descriptions []string) {
	for frames := c.takeFrames(nil); len(frames) > 0; {
		var frame multiplex.Frame
		var request sheafv1.WriteRequest
		frame, frames = multiplex.CutFrame(frames)
		if err := proto.Unmarshal(frame.Payload, &request); err != nil {
			t.Fatal(err)
		}
		descriptions = append(descriptions, fmt.Sprintf("%s/%s %d after %v", request.Tile, request.Writes[0].Key, request.GetSequence(), request.AfterSequences))
	}
	return descriptions
}

func TestWritesThatExpireBehindABatchAreRefusedAndNoLongerNamed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address = "127.0.0.1:1"
		store, err := Connect(t.Context(), Config{Routes: map[string]string{"west": address, "east": address}, ResponseTimeout: time.Hour})
		if err != nil {
			t.Fatal(err)
		}
		defer store.Close()
		destination := store.router.table.Load().routesByTile["west"].target.Load().endpoint
		c := newConnection(destination, time.Hour)
		store.connections[destination] = c
		var outcomes []error
		startWrites := func(tiles ...string) {
			for _, tile := range tiles {
				store.WriteAsync(t.Context(), tile, []*sheafv1.Write{Put("strip", "position", "k", Integer(1))},
					func(_ []*sheafv1.WriteResult, err error) { outcomes = append(outcomes, err) })
			}
		}
		// The producers of both tiles are issued in one millisecond, and so have the same ID.
		startWrites("west", "east")
		takeBatch(t, c)
		startWrites("west", "west")
		time.Sleep(defaultRetryTimeout + time.Second)
		startWrites("west", "east", "east", "west")

		expected := []string{"west/k 4 after [1]", "east/k 2 after [1]", "east/k 3 after [2]", "west/k 5 after [4]"}
		if actual := takeBatch(t, c); !slices.Equal(actual, expected) {
			t.Errorf("the second batch is %q, expected %q", actual, expected)
		}
		if len(outcomes) != 2 || !errors.Is(outcomes[0], ErrRefused) || !errors.Is(outcomes[1], ErrRefused) {
			t.Errorf("the outcomes are %v, expected ErrRefused for the two expired writes", outcomes)
		}
		if request, err := c.removeAttempt(2); err != nil || request == nil || request.sequence != 4 {
			t.Errorf("response 2 goes to request %+v with error %v, expected sequence 4", request, err)
		}
	})
}

// The node refuses a request that names a sequence whose outcome it has forgotten.
func TestFrameInheritsOnlyPredecessorsWithinTheWindow(t *testing.T) {
	for sequence, expected := range map[uint64]string{producerWindow: "west/k 128 after [1]", producerWindow + 1: "west/k 129 after []"} {
		synctest.Test(t, func(t *testing.T) {
			body, err := proto.Marshal(&sheafv1.WriteRequest{Tile: "west", Writes: []*sheafv1.Write{Put("strip", "position", "k", Integer(1))}})
			if err != nil {
				t.Fatal(err)
			}
			first := &writeRequest{producer: &producer{id: "p"}, sequence: 1}
			removed := &writeRequest{body: body, producer: first.producer, sequence: 2, predecessors: []*writeRequest{first}}
			c := newConnection(endpoint{}, time.Hour)
			c.startWrite(removed)
			c.startWrite(&writeRequest{body: body, producer: first.producer, sequence: sequence, predecessors: []*writeRequest{removed}})
			c.writes.removeUnsent([]int{0})
			if actual := takeBatch(t, c); !slices.Equal(actual, []string{expected}) {
				t.Errorf("the batch is %q, expected only %q", actual, expected)
			}
		})
	}
}
