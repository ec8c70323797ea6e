package test

import (
	"fmt"
	"sync"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// The clients have only Routes, and pipeline their claims with ordinary writes.
func TestOneClaimWinsThroughNginx(t *testing.T) {
	for name, listenOptions := range map[string]string{"HTTP1": "", "HTTP2": "http2"} {
		t.Run(name, func(t *testing.T) {
			file := must(topology.Load(exampleTopologyPath))(t)
			file.Fields = append(file.Fields, topology.FieldSpec{Name: "holder", Type: "text", Exclusive: new(true)})
			f := startFixture(t, localcluster.Options{TopologyPath: writeTopologyFile(t, file)})
			proxy, tiles := f.startNginx(listenOptions, "n0", "n1", "n2"), []string{"west", "central", "east"}
			var stores []*client.Client
			for _, tile := range tiles {
				store := must(client.Connect(f.ctx, client.Config{Routes: map[string]string{tile: proxy}, RetryTimeout: hangTimeout}))(t)
				t.Cleanup(store.Close)
				stores = append(stores, store)
			}
			for round := range 20 {
				key, errs := fmt.Sprint("block-", round), make([]error, len(tiles))
				var calls sync.WaitGroup
				writeAsync := func(index int, write *sheafv1.Write, done func(error)) {
					calls.Add(1)
					stores[index].WriteAsync(f.ctx, tiles[index], []*sheafv1.Write{write}, func(_ []*sheafv1.WriteResult, err error) {
						defer calls.Done()
						done(err)
					})
				}
				requireSuccess := func(err error) {
					if err != nil {
						t.Errorf("round %d: %v", round, err)
					}
				}
				for index, tile := range tiles {
					writeAsync(index, newPositionWrite("line-a", tile, 1), requireSuccess)
					writeAsync(index, client.Claim("line-a", "holder", key, client.Text(tile), nil), func(err error) { errs[index] = err })
					writeAsync(index, client.Delete("line-a", "holder", "released-"+tile), requireSuccess)
					writeAsync(index, newPositionWrite("line-a", tile, 2), requireSuccess)
				}
				if round == 10 {
					f.selectNodes("n1").Kill() // It owns central, the deciding tile.
				}
				calls.Wait()
				var winners []string
				for index, err := range errs {
					if err == nil {
						winners = append(winners, tiles[index])
					} else {
						checkCode(t, err, connect.CodeFailedPrecondition)
					}
				}
				holder := f.readAgreedCells("central")["line-a/holder/"+key]
				checkEqual(t, []string{holder.GetValue().GetText()}, winners)
			}
		})
	}
}
