package forward

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/server/quota"
)

func TestReadGivesUpAFrozenOwnerButNotASlowOne(t *testing.T) {
	const readTimeout, slowDelay = 100 * time.Millisecond, 5 * time.Second
	for name, test := range map[string]struct {
		handlersByNode          map[string]http.Handler
		allowsStale, isAnswered bool
		expectedDuration        time.Duration
	}{
		"frozen":                   {nil, false, false, readTimeout + MinOwnerTimeout},
		"slow":                     {map[string]http.Handler{"n0": newFakeOwner(slowDelay)}, false, true, slowDelay},
		"frozen, with allow_stale": {map[string]http.Handler{"n1": newFakeOwner(0)}, true, true, readTimeout + staleOwnerTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, startTime := newTestCall(t, test.handlersByNode), time.Now()
			err := c.Read(t.Context(), &Read{
				Request:    &sheafv1.ReadTileRequest{Tile: "west", AllowStale: test.allowsStale},
				RunLocally: func(bool) error { return &node.Error{Code: node.CodeUnavailable, IsNotOwner: true} },
			})
			if (err == nil) != test.isAnswered || time.Since(startTime) != test.expectedDuration {
				t.Errorf("%s: error %v after %v of simulated time, expected %+v", name, err, time.Since(startTime), test)
			}
			time.Sleep(time.Minute) // The calls in the background end.
		})
	}
}

// The owner is cut off from its backups, and answers each read as unavailable after its confirmation has timed out.
func TestReadAtAnUnconfirmedOwnerEndsAtTheOwnerTimeout(t *testing.T) {
	const readTimeout, confirmTimeout, message = 100 * time.Millisecond, 900 * time.Millisecond, "cannot confirm"
	synctest.Test(t, func(t *testing.T) {
		owner, path := http.NewServeMux(), sheafv1connect.SheafServiceReadTileProcedure
		owner.Handle("/", newFakeOwner(0))
		owner.Handle(path, connect.NewUnaryHandlerSimple(path, func(context.Context, *sheafv1.ReadTileRequest) (*sheafv1.ReadTileResponse, error) {
			time.Sleep(confirmTimeout)
			return nil, connect.NewError(connect.CodeUnavailable, errors.New(message))
		}))
		c, startTime := newTestCall(t, map[string]http.Handler{"n0": owner}), time.Now()
		err := c.Read(t.Context(), &Read{Request: &sheafv1.ReadTileRequest{Tile: "west"}})
		if expected := readTimeout + MinOwnerTimeout; err == nil || !strings.Contains(err.Error(), message) || time.Since(startTime) > expected+minRetryDelay {
			t.Errorf("error %v after %v of simulated time, expected %q after %v", err, time.Since(startTime), message, expected)
		}
		time.Sleep(time.Minute) // The calls in the background end.
	})
}

func TestWatchGivesUpAFrozenOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		watch := &Watch{
			Call: newTestCall(t, nil).Call, Request: &sheafv1.WatchRequest{Tile: "west"},
			Memory: quota.NewMemory("events", 1).NewAccount(nil, nil), ReserveRelay: func() error { return nil },
		}
		if err, expected := watch.FollowOwner(t.Context()), MinOwnerTimeout+BriefOwnerTimeout; !IsTransient(err) || time.Since(startTime) != expected {
			t.Errorf("error %v after %v of simulated time, expected unavailable after %v", err, time.Since(startTime), expected)
		}
		time.Sleep(time.Minute) // The calls in the background end.
	})
}

// K404: each failed write counted as an answer of the owner, so the read never timed out.
func TestFailedWritesDoNotExtendAReadAtAFrozenOwner(t *testing.T) {
	const readTimeout, writeTimeout, callerTimeout = 100 * time.Millisecond, 100 * time.Millisecond, 10 * time.Second
	synctest.Test(t, func(t *testing.T) {
		c, startTime := newTestCall(t, nil), time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), callerTimeout)
		go func() {
			for ctx.Err() == nil {
				_ = c.Write(ctx, []*Write{{Deadline: c.Now() + writeTimeout}}, nil) // Every write times out.
			}
		}()
		err := c.Read(ctx, &Read{Request: &sheafv1.ReadTileRequest{Tile: "west"}})
		if maxDuration := readTimeout + MinOwnerTimeout; !isTimeout(err) || time.Since(startTime) > maxDuration {
			t.Errorf("error %v after %v of simulated time, expected a timeout within %v", err, time.Since(startTime), maxDuration)
		}
		cancel()
		time.Sleep(time.Minute) // The calls in the background end.
	})
}
