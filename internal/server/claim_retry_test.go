package server

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// Tile c is called. Among tiles that join together, the first by name decides.
func TestRetryCommitsOnceAcrossAChangeOfTheDecidingTile(t *testing.T) {
	define := func(tiles, members string) retryLayout { return retryLayout{tiles, members, "exclusive"} }
	var claim retryLayout // The zero value stands for a claim.
	for name, test := range map[string]struct {
		clockLead time.Duration
		steps     []retryLayout
	}{
		"K426 successor knows the producer": {0, []retryLayout{
			define("abc", "abc"), define("abc", "bc"), claim, define("abc", ""), define("abc", "abc"), claim, define("abc", "bc"),
		}},
		"K427 first deciding tile has a reused name": {0, []retryLayout{
			define("abc", ""), define("bc", ""), define("abc", "abc"), claim, define("abc", "bc"),
		}},
		"K427 successor has a reused name": {0, []retryLayout{
			define("abc", ""), define("ac", ""), define("abc", "abc"), claim, define("abc", "bc"),
		}},
		"K428 field is added again": {time.Minute, []retryLayout{
			define("abc", "abc"), claim, {"abc", "abc", ""}, define("abc", "abc"), define("abc", "bc"),
		}},
		"K429 called tile is added again and decides": {0, []retryLayout{
			define("bcd", ""), define("cd", ""), define("bcd", "bc"), claim, define("bd", ""), define("bcd", "cd"),
		}},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				r := startRetryRun(t, 1, func(*node.Config) {})
				r.startProducer("c", 0, test.clockLead)
				for _, step := range test.steps {
					if step == claim {
						r.commitClaim()
					} else if r.applyLayout(step); r.layout != step {
						t.Fatalf("the layout is %+v, expected %+v", r.layout, step)
					}
				}
				time.Sleep(time.Second)
				r.deliverRequest(r.requests[len(r.requests)-1])
				r.commitClaim()
			})
		})
	}
}

// commitClaim calls tile c.
func (r *retryRun) commitClaim() {
	time.Sleep(3 * time.Second)
	operation := &retryOperation{}
	if r.sendNewRequest("c", operation, 4); operation.version == nil {
		r.t.Fatalf("the claim has not committed: %q", operation.history)
	}
}

// K512. A client that has written a field before its definition sends its claims and other requests under the same IDs.
// Tile a has a reused name, and decides.
func TestStampOfADecidingTileRefusesNoOrdinaryWriteOfAGoClient(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		r := startRetryRun(t, 1, func(*node.Config) {})
		for _, layout := range []retryLayout{{"ac", "", ""}, {"c", "", ""}, {"ac", "ac", ""}} {
			r.applyLayout(layout)
		}
		store, claim := connectStore(t, r.west), client.Put("block", "holder", "k", client.Text("train"))
		_, err := store.Write(t.Context(), "c", claim)
		if connect.CodeOf(err) != connect.CodeNotFound {
			t.Fatalf("the write of an undefined field returned %v, expected not_found", err)
		}
		r.applyLayout(retryLayout{"ac", "ac", "exclusive"})
		for range 3 {
			for _, write := range []*sheafv1.Write{claim, client.Put("block", "note", "k", client.Text("text"))} {
				_, err = store.Write(t.Context(), "c", write)
				requireNoError(t, err)
			}
		}
		const pipelinedCount = 200
		failures := make(chan error, pipelinedCount)
		for index := range pipelinedCount {
			write := client.Put("block", []string{"holder", "note"}[index%2], fmt.Sprint(index%7), client.Text("text"))
			store.WriteAsync(t.Context(), "c", []*sheafv1.Write{write}, func(_ []*sheafv1.WriteResult, err error) { failures <- err })
		}
		for range pipelinedCount {
			requireNoError(t, <-failures)
		}
	})
}

// K480. The bound of the removed log covers neither a stamp that is far ahead, nor one that comes after its window.
func TestDuplicateOfAnExpiredWriteIsNotForwardedAsAClaim(t *testing.T) {
	for name, test := range map[string]struct{ clockLead, delay time.Duration }{
		"stamp ahead": {15 * time.Minute, 0}, "after the window": {0, 2 * addedTileRetention},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				r := startRetryRun(t, 1, func(config *node.Config) { config.ProducerRetention = addedTileRetention })
				for _, layout := range []retryLayout{{"ac", "", ""}, {"a", "", ""}, {"ac", "ac", "ordinary"}} {
					r.applyLayout(layout)
				}
				time.Sleep(test.delay)
				r.startProducer("c", 0, test.clockLead)
				expired := r.producers["c"]
				r.commitClaim()
				if len(r.requests) != 2 {
					t.Fatalf("the write took %d requests, expected an expiry and a renewal", len(r.requests))
				}
				requireNoError(t, connectStore(t, r.west).MoveTile(t.Context(), "c", "n2", nil))
				r.applyLayout(retryLayout{"ac", "ac", ""})
				r.applyLayout(retryLayout{"ac", "ac", "exclusive"})
				r.deliverRequest(r.requests[0])
				r.producers["c"] = expired
				if r.commitClaim(); r.producers["c"] != expired {
					t.Error("the next sequence of the expired ID needed a new ID, expected it to be forwarded")
				}
			})
		})
	}
}

// writeAsOrdinaryProducers adds count entries to the called tile's own table.
func (f *routeFixture) writeAsOrdinaryProducers(count int) {
	for range count {
		time.Sleep(2 * time.Millisecond)
		request := newDispatcherRequest("yard", 1, client.Put("sidings", "note", "k", client.Text("text")))
		request.ProducerId = fmt.Sprintf("@%d:ordinary", time.Now().UnixMilli())
		_, err := f.east.client.Write(f.t.Context(), request)
		requireNoError(f.t, err)
	}
}

// K482. The producer has the route of a sequence below or above the one that the tile counts itself.
func TestForgottenWriteOfAProducerWithRoutesDoesNotCommitAgain(t *testing.T) {
	for _, routedSequence := range []uint64{1, 3} {
		t.Run(fmt.Sprint(routedSequence), func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				f, producerID := startRouteFixture(t), fmt.Sprintf("@%d:gateway", time.Now().UnixMilli())
				writeSequence := func(sequence uint64) error {
					request := newDispatcherRequest("yard", sequence, client.Put("block", "holder", "k", client.Text("train")))
					request.ProducerId = producerID
					_, err := f.east.client.Write(t.Context(), request)
					return err
				}
				for index, fieldKind := range []string{"exclusive", "ordinary", "exclusive"} {
					f.applyBlock("", "central", true)
					f.applyBlock(fieldKind, "central", true)
					if sequence := uint64(index + 1); sequence == 2 || sequence == routedSequence {
						requireNoError(t, writeSequence(sequence))
					}
				}
				f.writeAsOrdinaryProducers(2 * routeFixtureProducerCount)
				checkGRPCRefusal(t, writeSequence(2), connect.CodeOutOfRange, "no longer know")
			})
		})
	}
}

// K483. The tile's watermark passes the stamp after the claim, with a producer that was last used before it.
func TestExpiryAgeCoversAClaimOfASharedRoute(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		f := startRouteFixture(t)
		f.applyBlock("exclusive", "central", true)
		f.writeAsNewProducers(routeFixtureProducerCount)
		producerID := fmt.Sprintf("@%d:shared", time.Now().UnixMilli())
		f.writeAsOrdinaryProducers(routeFixtureProducerCount)
		time.Sleep(5 * time.Second)
		sentAt := time.Now()
		_, err := f.writeHolder(producerID)
		requireNoError(t, err)
		f.writeAsOrdinaryProducers(1)
		time.Sleep(100 * time.Millisecond)
		_, err = f.writeHolder(producerID)
		if refusal, isRefusal := errors.AsType[*connect.Error](err); isRefusal {
			if _, ageMs := sheafv1.ParseExpiryHeaders(refusal.Meta()); int64(ageMs) > time.Since(sentAt).Milliseconds() {
				t.Errorf("the expiry has the age %d ms, which permits a new ID for a claim that committed %v ago", ageMs, time.Since(sentAt))
			}
		}
	})
}

// K484. The field may become exclusive again, and the shared route then admits a duplicate.
func TestSharedRouteExpiresAnOrdinaryWriteWithTheAge0(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		f := startRouteFixture(t)
		f.applyBlock("exclusive", "central", true)
		f.writeAsNewProducers(2 * routeFixtureProducerCount)
		f.applyBlock("", "central", true)
		f.applyBlock("ordinary", "central", true)
		_, err := f.writeHolder("@1:late")
		checkGRPCRefusal(t, err, connect.CodeOutOfRange, "has expired")
		if refusal, isRefusal := errors.AsType[*connect.Error](err); isRefusal {
			if _, ageMs := sheafv1.ParseExpiryHeaders(refusal.Meta()); ageMs != 0 {
				t.Errorf("the expiry has the age %d ms, expected 0", ageMs)
			}
		}
	})
}
