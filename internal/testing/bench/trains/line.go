package trains

import (
	"fmt"
	"strconv"
	"strings"
	"sync/atomic"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

const (
	// lineStrip is the strip that all tiles of a generated corridor share.
	lineStrip = "line"
	keyPrefix = "trip-"
)

// line is a corridor, whose border b joins the tiles b and b+1, and the progress of every trip on it.
type line struct {
	file          *topology.File
	positionField *topology.Field
	trips         []trip
}

// trip is one train's run from one end of the line to the other. Its step s is the one write request of
// the s-th tile on its way. Only the checks and the timing use it: a gateway acts on what its watch shows.
type trip struct {
	number int
	// sentCount counts the steps that have been sent, and acknowledgedCount those known to have committed.
	sentCount, acknowledgedCount atomic.Int32
	// sentAt is the run time of the latest step, in nanoseconds.
	sentAt atomic.Int64
}

func newLine(corridor *topology.Topology, tripCount int) *line {
	l := &line{file: corridor.File, positionField: corridor.FieldsByName[generate.FieldPosition], trips: make([]trip, tripCount)}
	for number := range l.trips {
		l.trips[number].number = number
	}
	return l
}

func (t *trip) formatKey() string { return fmt.Sprintf("%s%09d", keyPrefix, t.number) }

// recordAcknowledgement tolerates the acknowledgement of a step after that of the next.
func (t *trip) recordAcknowledgement(step int) {
	for count := t.acknowledgedCount.Load(); int(count) <= step && !t.acknowledgedCount.CompareAndSwap(count, int32(step+1)); {
		count = t.acknowledgedCount.Load()
	}
}

func (l *line) findTrip(key string) (*trip, error) {
	number, err := strconv.Atoi(strings.TrimPrefix(key, keyPrefix))
	if err != nil || number < 0 || number >= len(l.trips) {
		return nil, fmt.Errorf("key %q was never written", key)
	}
	return &l.trips[number], nil
}

func (l *line) getLastStep() int { return len(l.file.Tiles) - 1 }

// getStep returns the step at which t passes tile. Odd trips run backwards. It is its own inverse.
func (l *line) getStep(t *trip, tile int) int {
	if t.number%2 == 1 {
		return l.getLastStep() - tile
	}
	return tile
}

// getEntryStep returns the step that creates t's key on border. The next step deletes it.
func (l *line) getEntryStep(t *trip, border int) int {
	return min(l.getStep(t, border), l.getStep(t, border+1))
}

func (l *line) getTileName(t *trip, step int) string { return l.file.Tiles[l.getStep(t, step)].Name }

func (l *line) getBorderStrip(border int) *topology.StripSpec {
	return &l.file.Overlaps[border].Strips[0]
}

// computePosition returns t's value on border in the coordinates of tile, one of its two sides.
func (l *line) computePosition(t *trip, border, tile int) int64 {
	restriction := l.getBorderStrip(border).GetRestriction(l.positionField)
	return restriction[tile-border].Invert(0).Apply(int64(t.number*len(l.file.Tiles)+border), 0)
}

// buildStep returns the request of tile. It takes t over from the previous border and offers it on the next.
// offer and control are t's cells on the previous border and on the line, or nil at the first step.
func (l *line) buildStep(t *trip, tile int, offer, control *sheafv1.Cell) []*sheafv1.Write {
	key, step := t.formatKey(), l.getStep(t, tile)
	writes := []*sheafv1.Write{client.Delete(lineStrip, generate.FieldNote, key)}
	if step < l.getLastStep() {
		border := min(tile, l.getStep(t, step+1))
		writes = []*sheafv1.Write{
			client.Put(lineStrip, generate.FieldNote, key, client.Text(l.file.Tiles[tile].Name)),
			client.Put(l.getBorderStrip(border).Name, generate.FieldPosition, key, client.Integer(l.computePosition(t, border, tile))),
		}
		writes[1].Precondition = client.IfUnchanged(nil)
	}
	writes[0].Precondition = client.IfUnchanged(control)
	if offer != nil {
		release := client.Delete(offer.Strip, offer.Field, key)
		release.Precondition = client.IfUnchanged(offer)
		writes = append(writes, release)
	}
	return writes
}
