package scenario

import (
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/controller"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
)

func startWithLargeDepot(t *testing.T) uncheckedScenario {
	s := startUnchecked(t, makeGroupFile(1, "abc", "depot@a"), 1)
	for key := 0; key < 200; key += 10 {
		s.commitTexts(textBatch{"depot", "depot", key, 10, 20_000})
	}
	s.RunFor(stepTimeout)
	return s
}

// exhaustMemoryByPreload takes the next node that is asked to preload to its memory limit, until that preload has expired.
func (s uncheckedScenario) exhaustMemoryByPreload() (name string) {
	requests := observe(s.scenario, nil, nil, func(m *wire.Append) bool { return m.Preloads })
	s.waitUntil("a request to preload", requests.hasMatched)
	name = requests.packets[0].To.Name
	s.setMemoryExhausted(name, true)
	s.setMemoryExhausted(name, false)
	return name
}

func TestReturnThatExhaustsMemoryIsNotRepeatedAtOnce(t *testing.T) {
	for name, permitReturn := range map[string]func(uncheckedScenario){
		"delay":   func(s uncheckedScenario) { s.RunFor(time.Minute) },
		"restart": func(s uncheckedScenario) { s.GetNode("a").Stop(); s.startAndSettle("a") },
		"move":    func(s uncheckedScenario) { s.awaitOperation(s.beginTileMove("depot", "a")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startWithLargeDepot(t)
			s.awaitOperation(s.Control(controller.Command{Drain: "a"}))
			s.Control(controller.Command{Undrain: "a"})
			s.require(s.exhaustMemoryByPreload() == "a", "a to preload the tile")
			s.RunFor(10 * time.Second)
			s.require(!isOwner(s.GetNode("a"), "depot"), "no second attempt to return the tile")
			permitReturn(s)
			s.RunFor(10 * time.Second)
			s.require(isOwner(s.GetNode("a"), "depot"), "the tile to return")
		})
	}
}

func TestNodeAtItsMemoryLimitInstallsADefinitionWithoutPreload(t *testing.T) {
	for _, isExhausted := range []bool{false, true} {
		s := startWithLargeDepot(t)
		s.writeValue("depot/depot/note/last", cell.NewText("kept"))
		s.setMemoryExhausted("a", isExhausted)
		owner, file := s.GetNode("a"), makeGroupFile(2, "abc", "depot@a")
		file.Tiles[0].PrivateStrips = append(file.Tiles[0].PrivateStrips, "yard")
		s.beginApply(file)
		s.waitUntil("a to install the generation", func() bool { return owner.Local.Generation == 2 })
		// The preload takes over 300 ms.
		isInstalled := s.RunUntil(100*time.Millisecond, func() bool { return owner.Local.TilesByName["depot"].StripsByName["yard"] != nil })
		s.require(isInstalled == isExhausted, "a preload exactly if the node has memory")
		s.RunFor(settleTime)
		s.requireShownValue("depot/depot/note/last", "kept")
	}
}
