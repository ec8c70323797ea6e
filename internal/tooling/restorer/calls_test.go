package restorer

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/sarnhold-transit/sheafstore/internal/core/restore"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// refusingCluster refuses each call of a tile with code for a minute of its own clock.
type refusingCluster struct {
	Cluster
	code    connect.Code
	elapsed time.Duration
}

func (c *refusingCluster) CallTile(context.Context, *restore.TileRequest) (restore.Status, error) {
	if c.elapsed < time.Minute {
		return restore.Status{}, TransientError{connect.NewError(c.code, errors.New("refused"))}
	}
	return restore.Status{}, nil
}

func (c *refusingCluster) CheckController(context.Context) error { return nil }

func (c *refusingCluster) Now() time.Time { return time.Unix(1, 0).Add(c.elapsed) }

func (c *refusingCluster) Sleep(_ context.Context, duration time.Duration) error {
	c.elapsed += duration
	return nil
}

func TestOnlyALastingLackOfMemoryEndsTheRestore(t *testing.T) {
	for code, isFailureExpected := range map[connect.Code]bool{connect.CodeResourceExhausted: true, connect.CodeUnavailable: false} {
		r := &run{cluster: &refusingCluster{code: code}}
		if err := r.callTile(t.Context(), new(topology.Route), new(restore.Part), nil); (err != nil) != isFailureExpected {
			t.Errorf("after refusals with %v the error is %v, expected a failure: %t", code, err, isFailureExpected)
		}
	}
}
