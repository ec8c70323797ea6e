package test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestAtVersionIsServedUnderASmallMemoryLimit(t *testing.T) {
	// The requests replace 14 MiB of cells, which is more than an eighth of the limit.
	const promisedDuration, requestCount, keyCount, textBytes = 5 * time.Second, 50, 5, 60_000
	// The requests must take less than promisedDuration.
	f := startFixture(serialTest{t}, localcluster.Options{Environment: []string{"GOMEMLIMIT=96MiB"}, NodeFlags: withoutFailover})
	var writes []*sheafv1.Write
	for key := range keyCount {
		writes = append(writes, client.Put("west-depot", "note", fmt.Sprint(key), client.Text(strings.Repeat("x", textBytes))))
	}
	waitUntil(t, func() error {
		f.write("west", newPositionWrite("west-tunnel", "train-7", 1))
		startTime := time.Now()
		agreed := f.readAgreed("west", "west-central")
		f.write("west", newPositionWrite("west-tunnel", "train-7", 2))
		for range requestCount {
			f.write("west", writes...)
		}
		historical, err := f.store.ReadOverlap(f.ctx, &sheafv1.ReadOverlapRequest{Tile: "west", Overlap: "west-central", AtVersion: agreed.Version})
		if elapsed := time.Since(startTime); err != nil && elapsed > promisedDuration {
			return fmt.Errorf("the version has expired after %v: %w", elapsed, err)
		}
		checkNoError(t, err)
		checkInteger(t, indexCells(historical.Cells), "west-tunnel/position/train-7", 1)
		return nil
	})
}
