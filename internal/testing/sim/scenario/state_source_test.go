package scenario

import (
	"fmt"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// K352: b heard the owner that could not hear it, and so kept asking that one for the new revision.
func TestBackupFetchesTheStateElsewhereAfterAOneWayCutOfItsSource(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc xyz", "first@a"), 1)
	s.RunFor(settleTime)
	a, b := s.GetNode("a"), s.GetNode("b")
	others := s.listNodes("cxyz")
	s.Network.Block(others, []*sim.Node{b})
	requests := intercept[wire.StateRequest](s.scenario, b, a)
	s.CreateToken("gateway")
	s.waitUntil("b to ask a", requests.hasMatched)
	s.Network.Unblock(others, []*sim.Node{b})
	s.Network.Block(s.listNodes("bcxyz"), []*sim.Node{a})
	cutAt := s.Now()
	s.waitUntil("b to have the revision", func() bool { return len(b.Local.Tokens.List()) == 1 })
	// The first datagram of another node reaches b after about 360 ms.
	const limit = 500 * time.Millisecond
	s.require(s.Now()-cutAt < limit, fmt.Sprintf("b to have the revision within %v, but it took %v", limit, s.Now()-cutAt))
}
