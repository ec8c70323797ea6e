package server

import (
	"testing"

	"google.golang.org/protobuf/proto"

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
