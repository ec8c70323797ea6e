package changefeed

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

const (
	// maxChangesBytes leaves room for a part's and a response's other fields below the 4 MiB that gRPC libraries accept by default.
	maxChangesBytes = 4<<20 - 1<<10
	// maxFragmentBytes ends a fragment of a change. It leaves room for one more cell.
	maxFragmentBytes = 3 << 20
	// maxCellOverheadBytes bounds the encoding of a cell without its key and value.
	maxCellOverheadBytes = 2*topology.MaxNameBytes + 48
)

// appendPart adds part to the output, and ends a response before it would exceed 4 MiB. t.cursor must still precede part.
func (s *Stream) appendPart(t *streamTile, part *sheafv1.ForwardedChanges) error {
	parts := []*sheafv1.ForwardedChanges{part}
	if len(part.Changes) > maxChangesBytes && !s.SendsWholeChanges {
		var err error
		if parts, err = splitPart(part, t.cursor); err != nil {
			return newError(connect.CodeInternal, "the changes of tile %q cannot be split: %v", t.entry.Name, err)
		}
	}
	for _, next := range parts {
		if len(s.output) > 0 && len(s.output)+len(next.Changes) > maxChangesBytes {
			flushOutput := s.sendResponse
			if s.start != nil {
				flushOutput = s.holdResponse
			}
			if err := flushOutput(); err != nil {
				return err
			}
		}
		s.output = codec.AppendTileChanges(s.output, t.entry.Name, next)
	}
	return nil
}

// splitPart returns one part for each change or fragment. All but the last have previousCursor, since no cursor lies within a record.
// A Source puts a large change into a part of its own, unless it runs the previous release.
func splitPart(whole *sheafv1.ForwardedChanges, previousCursor []byte) (parts []*sheafv1.ForwardedChanges, _ error) {
	var decoded sheafv1.TileChanges
	if err := proto.Unmarshal(whole.Changes, &decoded); err != nil {
		return nil, err
	}
	for _, change := range decoded.Changes {
		for _, fragment := range splitChange(change) {
			encoded, err := proto.Marshal(&sheafv1.TileChanges{Changes: []*sheafv1.Change{fragment}})
			if err != nil {
				return nil, err
			}
			parts = append(parts, &sheafv1.ForwardedChanges{Changes: encoded, Cursor: previousCursor})
		}
	}
	if len(parts) == 0 {
		return []*sheafv1.ForwardedChanges{whole}, nil
	}
	last := parts[len(parts)-1]
	parts[0].Gap, last.Cursor, last.CaughtUp = whole.Gap, whole.Cursor, whole.CaughtUp
	return parts, nil
}

// splitChange gives each fragment its own position within the change's record, so that no consumer drops one as a duplicate.
// Names count with their greatest length: a later call, in which a removed strip has no name, must find the same boundaries.
func splitChange(whole *sheafv1.Change) (fragments []*sheafv1.Change) {
	if proto.Size(&sheafv1.TileChanges{Changes: []*sheafv1.Change{whole}}) <= maxChangesBytes {
		return []*sheafv1.Change{whole}
	}
	byteCount := maxFragmentBytes
	selectFragment := func(changed *sheafv1.ChangedCell) *sheafv1.Change {
		if byteCount >= maxFragmentBytes {
			next := &sheafv1.Change{Time: whole.Time, Token: whole.Token, ProducerId: whole.ProducerId, Sequence: whole.Sequence}
			fragments, byteCount = append(fragments, next), 0
		}
		byteCount += len(changed.Key) + proto.Size(changed.Value) + maxCellOverheadBytes
		return fragments[len(fragments)-1]
	}
	for _, write := range whole.Writes {
		fragment := selectFragment(write)
		fragment.Writes = append(fragment.Writes, write)
	}
	for _, expiry := range whole.Expiries {
		fragment := selectFragment(expiry)
		fragment.Expiries = append(fragment.Expiries, expiry)
	}
	for index, fragment := range fragments {
		remainingCount := len(fragments) - 1 - index
		fragment.Position, fragment.Partial = whole.Position-uint64(remainingCount), remainingCount > 0
	}
	return fragments
}
