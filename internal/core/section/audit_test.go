package section

import (
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/sarnhold-transit/sheafstore/internal/core/timer"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func newTestStrip() *Strip {
	store := &Store{clock: new(timer.Clock), HistoryLimit: math.MaxInt}
	return &Strip{LocalStrip: &topology.LocalStrip{Strip: new(topology.Strip), Tile: new(topology.LocalTile)}, Section: &Tile{store: store}, Origin: 1}
}

func writeText(strip *Strip, name, text string) {
	field := new(topology.Field)
	key := AppendKey(nil, field, name)
	c := strip.FindCell(key)
	if c == nil {
		c = strip.CreateCell(field, key)
	}
	delta, _ := c.Register().Write(1, 1, cell.NewText(text))
	strip.Section.store.Join(Update{c, delta})
}

func TestAuditInStepsFailsOnlyForAWrongDigest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		strip, isCorrupt := newTestStrip(), rapid.Bool().Draw(t, "isCorrupt")
		if isCorrupt {
			strip.digest.Low++
		}
		for auditCount := 0; auditCount < 2; {
			for _, name := range rapid.SliceOfN(rapid.StringMatching("[a-h]"), 0, 6).Draw(t, "names") {
				writeText(strip, name, "text")
			}
			stepSize := rapid.IntRange(1, 3).Draw(t, "stepSize")
			cellCount, err := strip.ContinueAudit(stepSize)
			isComplete := cellCount < stepSize
			if (err != nil) != (isComplete && isCorrupt) {
				t.Fatalf("a step covered %d of %d cells with the error %v", cellCount, stepSize, err)
			}
			if isComplete {
				auditCount++
			}
		}
	})
}

func TestKeysAndRegistersOfEverySizeKeepTheirBytes(t *testing.T) {
	const maxSize = 1100
	strip := newTestStrip()
	for size := range maxSize {
		writeText(strip, strings.Repeat("k", size), strings.Repeat(fmt.Sprint(size%10), size))
	}
	runtime.GC()
	for size, c := range strip.Cells {
		expected, _ := cell.Register("").Write(1, 1, cell.NewText(strings.Repeat(fmt.Sprint(size%10), size)))
		if c.Name() != strings.Repeat("k", size) || c.Register() != expected {
			t.Fatalf("cell %d has the key %q and the register %q", size, c.Name(), c.Register())
		}
	}
}
