package check

import (
	"cmp"
	"time"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// catchUpTime is how long a node that has returned or was reconnected may lack the latest generation.
const catchUpTime = 2 * time.Second

// A run only adds tiles, overlaps, strips and fields, so the checker's model is the last generation. additions
// holds the topology change that added each of them; one of the first generation has the zero interval.
type additions struct {
	tiles, overlaps, strips, fields map[string]interval
}

// readGenerations returns the model of the last generation of a history.
func readGenerations(header *history.Header, scan ScanFunc) (*model.Model, *additions, error) {
	added := &additions{map[string]interval{}, map[string]interval{}, map[string]interval{}, map[string]interval{}}
	current, modelErr := model.New(header.Topology)
	scanErr := scan(func(record *history.Record) {
		if fault := record.Event.Fault; modelErr == nil && fault != nil && fault.Topology != nil {
			previous, change := current, interval{record.Start, record.End}
			if current, modelErr = model.New(fault.Topology); modelErr == nil {
				noteAdded(added.tiles, previous.Tiles, current.Tiles, change)
				noteAdded(added.overlaps, previous.Overlaps, current.Overlaps, change)
				noteAdded(added.strips, previous.Strips, current.Strips, change)
				noteAdded(added.fields, previous.Fields, current.Fields, change)
			}
		}
	}, history.KindEvent)
	return current, added, cmp.Or(modelErr, scanErr)
}

func noteAdded[T any](added map[string]interval, previous, next map[string]*T, change interval) {
	for name := range next {
		if previous[name] == nil {
			added[name] = change
		}
	}
}

// mayBeUnknown reports whether a node that took part in the call of record may not have had the generation that
// change applied. A node lacks it while it is cut off, and again after it has started from an old disk.
func (c *checker) mayBeUnknown(record *history.Record, change interval) bool {
	if change == (interval{}) {
		return false
	}
	e, from := c.environment, record.Start-catchUpTime
	for name, node := range e.nodes {
		if node.possiblyDown.intersects(from, record.End) || name == record.Node && !e.wasResponsive(name, from, record.Start) {
			return true
		}
	}
	return record.Start < change.to || e.possibleCuts.intersects(from, record.End)
}

// isUnknownAtNode reports whether the call of record failed with not_found, and was sent before its names were added. Only
// the owner judges the names of a streamed write with a sequence, so that may also name something that mayBeUnknown.
func (c *checker) isUnknownAtNode(record *history.Record) bool {
	if record.Failure == nil || record.Failure.Code != connect.CodeNotFound {
		return false
	}
	var latest interval
	note := func(change interval) { latest.to = max(latest.to, change.to) }
	if request, ok := record.Request.(interface{ GetTile() string }); ok {
		note(c.added.tiles[request.GetTile()])
	}
	var keys []cellName
	switch request := record.Request.(type) {
	case *sheafv1.ReadOverlapRequest:
		note(c.added.overlaps[request.GetOverlap()])
	case *sheafv1.ReadTileRequest:
		for _, strip := range request.GetStrips() {
			note(c.added.strips[strip])
		}
		for _, key := range request.GetKeys() {
			keys = append(keys, key)
		}
	case *sheafv1.WriteRequest:
		for _, write := range request.GetWrites() {
			keys = append(keys, write)
		}
	}
	for _, key := range keys {
		note(c.added.strips[key.GetStrip()])
		note(c.added.fields[key.GetField()])
	}
	if write, isWrite := record.Request.(*sheafv1.WriteRequest); isWrite && (record.IsLibraryCall() || record.Stream != 0 && write.Sequence != nil) {
		return c.mayBeUnknown(record, latest)
	}
	return record.Start < latest.to
}

// cellName is a CellKey or a Write.
type cellName interface {
	GetStrip() string
	GetField() string
}
