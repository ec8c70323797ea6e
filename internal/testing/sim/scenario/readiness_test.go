package scenario

import "testing"

func TestNodeStaysUnreadyWhenAGenerationChangesItsOwnerlessTile(t *testing.T) {
	s := startUnchecked(t, makeGroupFile(1, "abc xyz", "depot@a"), 1)
	for _, n := range s.listNodes("abc") {
		n.Crash()
	}
	preferred := s.GetNode("a")
	preferred.Start()
	s.RunFor(settleTime)
	file := makeGroupFile(2, "abc xyz", "depot@a")
	file.Tiles[0].PrivateStrips = append(file.Tiles[0].PrivateStrips, "yard")
	s.applyFile(file)
	s.waitUntil("the node to install the generation", func() bool { return preferred.Local.Generation == 2 })
	s.require(!s.hasOwner("depot") && !preferred.IsReady(), "the preferred node of a tile without an owner not to be ready")
}
