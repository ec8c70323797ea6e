package test

import (
	"errors"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/clock"
)

// Without the oscillator as a witness, the value expires after 7.6 s.
func TestExpiryIsNotEarlyWhileAllClocksAreSlewed(t *testing.T) {
	if err := clock.CheckSupport(); err != nil {
		t.Skip(err)
	}
	const ttl = 8 * time.Second
	file := must(topology.Load(exampleTopologyPath))(t)
	file.Fields[0].TTLMs = new(ttl.Milliseconds())
	f := startFixture(t, localcluster.Options{TopologyPath: writeTopologyFile(t, file)})
	for _, node := range f.Nodes() {
		waitUntil(t, func() error {
			localcluster.Group{node}.Pause()
			defer localcluster.Group{node}.Resume()
			return clock.Adjust(node.PID(), clock.Adjustment{Rate: 1.1})
		})
	}
	start := time.Now()
	f.write("west", newPositionWrite("west-tunnel", "train", 1))
	waitUntil(t, func() error {
		if !f.readLocalCells("west")["west-tunnel/position/train"].GetExpired() {
			return errors.New("the value has not expired")
		}
		return nil
	})
	if age := time.Since(start); age < ttl {
		t.Errorf("the value has expired after %v, expected at least %v", age, ttl)
	}
}
