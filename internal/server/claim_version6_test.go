package server

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// At cluster version 6 the called tile logs no route, and an ordinary request follows the claim.
func TestClaimRetryGetsItsFirstResultAtVersion6(t *testing.T) {
	for name, generations := range map[string][]blockDefinition{
		"forwarded":    {{"exclusive", "central"}},
		"to exclusive": {{"ordinary", "central"}, {"", "central"}, {"exclusive", "central"}},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				c := startClusterWithOptions(t, clusterOptions{configure: func(config *node.Config) { config.InitialClusterVersion = 6 }})
				firstFile := c.west.getFirstGeneration(t)
				request := newDispatcherRequest("west", 1, client.Put("block", "holder", "k", client.Text("first")))
				applyGeneration := func(index int) {
					_, err := c.west.applyEditsOfFirstGeneration(t, firstFile, uint64(index+2), setBaseGeneration(uint64(index+1)), generations[index].edit)
					requireNoError(t, err)
				}
				applyGeneration(0)
				first, err := c.west.client.Write(t.Context(), request)
				requireNoError(t, err)
				for index := 1; index < len(generations); index++ {
					applyGeneration(index)
				}
				_, err = c.west.client.Write(t.Context(), newDispatcherRequest("west", 2, newNoteWrite("k", "text")))
				requireNoError(t, err)
				retry, err := c.west.client.Write(t.Context(), request)
				if requireNoError(t, err); !proto.Equal(retry.Results[0], first.Results[0]) {
					t.Errorf("the retry has the results %v, expected %v", retry.Results, first.Results)
				}
			})
		})
	}
}

// K420. The tile forgets later producers of ordinary writes, so its watermark passes the stamp of one that only claims.
func TestExpiryAgeCoversAClaimFromBeforeTheFinalization(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		f := startRouteFixtureAtVersion6(t)
		f.applyBlock("exclusive", "central", true)
		producerID := fmt.Sprintf("@%d:claims", time.Now().UnixMilli())
		f.writeAsOrdinaryProducers(2 * routeFixtureProducerCount)
		time.Sleep(time.Minute)
		sentAt := time.Now()
		_, err := f.writeHolder(producerID)
		requireNoError(t, err)
		f.finalizeUpgrade()
		_, err = f.writeHolder(producerID)
		if refusal, isRefusal := errors.AsType[*connect.Error](err); isRefusal {
			if _, ageMs := sheafv1.ParseExpiryHeaders(refusal.Meta()); int64(ageMs) > time.Since(sentAt).Milliseconds() {
				t.Errorf("the expiry has the age %d ms, which permits a new ID for a claim that committed %v ago", ageMs, time.Since(sentAt))
			}
		}
	})
}
