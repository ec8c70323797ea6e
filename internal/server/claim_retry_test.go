package server

import (
	"testing"
	"time"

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
		"K429 field becomes ordinary": {0, []retryLayout{
			define("bcd", ""), define("cd", ""), define("bcd", "bc"), claim, {"bd", "", ""}, {"bcd", "bc", "ordinary"},
		}},
	} {
		t.Run(name, func(t *testing.T) {
			memnet.RunOnFakeClock(t, func(t *testing.T) {
				r := startRetryRun(t, 1, func(*node.Config) {})
				r.startProducer("c", 0, test.clockLead)
				for _, step := range test.steps {
					if step == claim {
						r.commitClaim("c")
					} else if r.applyLayout(step); r.layout != step {
						t.Fatalf("the layout is %+v, expected %+v", r.layout, step)
					}
				}
				time.Sleep(time.Second)
				r.deliverRequest(r.requests[len(r.requests)-1])
				r.commitClaim("c")
			})
		})
	}
}

func (r *retryRun) commitClaim(tile string) {
	time.Sleep(3 * time.Second)
	operation := &retryOperation{}
	if r.sendNewRequest(tile, operation, 4); operation.version == nil {
		r.t.Fatalf("the claim has not committed: %q", operation.history)
	}
}
