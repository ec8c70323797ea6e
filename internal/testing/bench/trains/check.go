package trains

import (
	"fmt"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// checkCell returns the number of t's steps that an agreed cell shows to have happened, at least. It returns
// an error unless a step that was sent matches the cell. A cell without a version stands for a purge.
func (l *line) checkCell(t *trip, border, tile int, cell *sheafv1.Cell) (stepCount int, err error) {
	step, isExpectedValue := l.getLastStep(), true
	switch {
	case cell.Strip != lineStrip && cell.Value == nil:
		step = l.getEntryStep(t, border) + 1
	case cell.Strip != lineStrip:
		step, isExpectedValue = l.getEntryStep(t, border), cell.Value.GetInteger() == l.computePosition(t, border, tile)
	case cell.Value != nil:
		for step = 0; step < l.getLastStep() && l.getTileName(t, step) != cell.Value.GetText(); {
			step++
		}
		isExpectedValue = step < l.getLastStep()
	}
	hasExpectedOrigin := cell.GetVersion().GetOrigin() == l.getTileName(t, step) || cell.Version == nil && cell.Value == nil && !cell.Deleted
	if sentCount := int(t.sentCount.Load()); step >= sentCount || !isExpectedValue || !hasExpectedOrigin || len(cell.Conflicts) > 0 {
		return 0, fmt.Errorf("cell {%v} is not the result of one of the %d steps that were sent", cell, sentCount)
	}
	return step + 1, nil
}

// listAcknowledgedCounts returns each trip's acknowledgedCount.
func (l *line) listAcknowledgedCounts() []int32 {
	counts := make([]int32, len(l.trips))
	for number := range l.trips {
		counts[number] = l.trips[number].acknowledgedCount.Load()
	}
	return counts
}

// checkRead checks the cells of an agreed read of border at tile. acknowledgedCounts is from before the read.
func (l *line) checkRead(border, tile int, acknowledgedCounts []int32, cells []*sheafv1.Cell) error {
	isListed := make([]bool, len(l.trips))
	for _, cell := range cells {
		t, err := l.findTrip(cell.Key)
		if err != nil {
			return err
		}
		stepCount, err := l.checkCell(t, border, tile, cell)
		if err != nil {
			return err
		}
		// The read must include the steps of the border's two tiles. Those of other tiles may be in transit.
		if requiredCount := min(int(acknowledgedCounts[t.number]), l.getEntryStep(t, border)+2); stepCount < requiredCount && requiredCount > l.getEntryStep(t, border) {
			return fmt.Errorf("cell {%v} shows %d steps, expected at least %d", cell, stepCount, requiredCount)
		}
		isListed[t.number] = isListed[t.number] || cell.Strip != lineStrip
	}
	for number := range l.trips {
		t := &l.trips[number]
		if entryCount := int32(l.getEntryStep(t, border) + 1); !isListed[number] && acknowledgedCounts[number] == entryCount && t.sentCount.Load() == entryCount {
			return fmt.Errorf("key %q is absent, although its write was acknowledged and no delete was sent", t.formatKey())
		}
	}
	return nil
}

type cellName struct{ strip, key string }

// borderView follows the watch events of one side of a border, and checks its cells at each agreed event.
type borderView struct {
	line         *line
	border, tile int
	// liveCells holds the cells with a value at the last agreed event, and changedCells what has changed since.
	liveCells, changedCells map[cellName]*sheafv1.Cell
	// stepCounts holds the greatest result of checkCell by strip and trip. A lower one is a value that came back.
	stepCounts map[string][]int16
}

func newBorderView(l *line, border, tile int) *borderView {
	return &borderView{
		line: l, border: border, tile: tile, liveCells: map[cellName]*sheafv1.Cell{}, changedCells: map[cellName]*sheafv1.Cell{},
		stepCounts: map[string][]int16{lineStrip: make([]int16, len(l.trips)), l.getBorderStrip(border).Name: make([]int16, len(l.trips))},
	}
}

// offer is a trip that the neighbour has offered, with its cells on the border and on the line.
type offer struct {
	trip              *trip
	position, control *sheafv1.Cell
}

// applyEvent returns the offers that an agreed event lists. A snapshot lists the open ones again.
func (v *borderView) applyEvent(event *sheafv1.WatchEvent) (offers []offer, err error) {
	if event.Snapshot {
		clear(v.changedCells)
		for name := range v.liveCells {
			v.changedCells[name] = &sheafv1.Cell{Strip: name.strip, Key: name.key}
		}
	}
	for _, cell := range event.Cells {
		v.changedCells[cellName{cell.Strip, cell.Key}] = cell
	}
	if event.Status != sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED {
		return nil, nil
	}
	for name, cell := range v.changedCells {
		t, err := v.line.findTrip(name.key)
		if err != nil {
			return nil, err
		}
		stepCount, err := v.line.checkCell(t, v.border, v.tile, cell)
		if err != nil {
			return nil, err
		}
		greatest := &v.stepCounts[name.strip][t.number]
		if stepCount < int(*greatest) {
			return nil, fmt.Errorf("cell {%v} shows %d steps, after an agreed event that showed %d", cell, stepCount, *greatest)
		}
		*greatest = int16(stepCount)
		if cell.Value == nil {
			delete(v.liveCells, name)
			continue
		}
		v.liveCells[name] = cell
		if name.strip != lineStrip && stepCount == v.line.getStep(t, v.tile) {
			offers = append(offers, offer{trip: t, position: cell})
		}
	}
	// A map that once held a snapshot stays slow to iterate.
	v.changedCells = map[cellName]*sheafv1.Cell{}
	for index := range offers {
		o := &offers[index]
		if o.control = v.liveCells[cellName{lineStrip, o.position.Key}]; o.control.GetVersion().GetOrigin() != o.position.Version.Origin {
			return nil, fmt.Errorf("cell {%v} is agreed with {%v}, expected the other write of its request", o.position, o.control)
		}
	}
	return offers, nil
}
