package clusterstate

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/codec"
)

// Every node holds the audit trail in memory and in each checkpoint, so its size does not depend on the topology's.
const (
	// MaxAuditEntryCount entries take 1.2 MB at most, and about 100 kB as a rule.
	MaxAuditEntryCount = 1000
	maxDetailBytes     = 1000
	// MaxUndoCount and MaxUndoBytes bound the patches that restore earlier generations.
	MaxUndoCount = 100
	MaxUndoBytes = 4 << 20
)

// Author is the caller of a command.
type Author struct {
	// Token is the name of the token, or "" in a cluster without credentials. Address is the caller's host and port.
	Token, Address string
}

// AuditEntry records one operator's change of the cluster. It is immutable once it is shared.
type AuditEntry struct {
	// Revision made the change, and has Generation. Time is that of the controller.
	Revision, Generation uint64
	Time                 time.Time
	Author
	// Action is the command, and Detail its arguments or effects.
	Action, Detail string
	// Undo, unless empty, is the Change.ReversePatch that turns the topology file of Generation into that of PreviousGeneration.
	Undo               []byte
	PreviousGeneration uint64
}

// AuditTrail holds the latest entries in order of Revision. It needs version.AuditTrail.
type AuditTrail []*AuditEntry

// Append returns a trail with a further entry, and without what then exceeds the bounds. The result depends only on the
// sequence of entries, so a node that appends those of a delta gets the controller's trail.
func (t AuditTrail) Append(entry AuditEntry) AuditTrail {
	if len(entry.Detail) > maxDetailBytes {
		const ellipsis = "..."
		entry.Detail = strings.ToValidUTF8(entry.Detail[:maxDetailBytes-len(ellipsis)], "") + ellipsis
	}
	return append(slices.Clone(t), &entry).trim(0)
}

// trim modifies t. It also drops the patches of the entries before minUndoRevision.
func (t AuditTrail) trim(minUndoRevision uint64) AuditTrail {
	t = t[max(len(t)-MaxAuditEntryCount, 0):]
	undoCount, undoBytes := 0, 0
	for index, entry := range slices.Backward(t) {
		if len(entry.Undo) == 0 {
			continue
		}
		undoCount++
		undoBytes += len(entry.Undo)
		if undoCount > MaxUndoCount || undoBytes > MaxUndoBytes || entry.Revision < minUndoRevision {
			trimmed := *entry
			trimmed.Undo = nil
			t[index] = &trimmed
		}
	}
	return t
}

// ListAfter returns the entries whose Revision is above revision.
func (t AuditTrail) ListAfter(revision uint64) AuditTrail {
	return t[sort.Search(len(t), func(index int) bool { return t[index].Revision > revision }):]
}

// ErrUnknownGeneration refuses a generation that was never applied, or whose patches the trail no longer holds.
var ErrUnknownGeneration = errors.New("the cluster does not hold that generation")

// WriteGeneration prints the topology file of the present generation or of an earlier one.
func (s *State) WriteGeneration(output io.Writer, generation uint64) error {
	var patches [][]byte
	reached := []uint64{s.Document.Generation}
	for _, entry := range slices.Backward(s.AuditTrail) {
		if earliest := reached[len(reached)-1]; earliest != generation && entry.Generation == earliest && len(entry.Undo) > 0 {
			patches, reached = append(patches, entry.Undo), append(reached, entry.PreviousGeneration)
		}
	}
	if reached[len(reached)-1] != generation {
		slices.Reverse(reached)
		return fmt.Errorf("%w: the generation is %d, expected one of %v", ErrUnknownGeneration, generation, reached)
	}
	return s.Document.WriteEarlierFile(output, patches...)
}

// getMinUndoRevision returns a revision before which no entry has a patch. t is not empty.
func (t AuditTrail) getMinUndoRevision() uint64 {
	for _, entry := range t {
		if len(entry.Undo) > 0 {
			return entry.Revision
		}
	}
	return t[len(t)-1].Revision + 1
}

// The section of a delta, if the trail has entries after From. It holds only those:
//
//	| first revision with a patch: v | count: v |
//	| (Revision, Generation, PreviousGeneration: v | Time, in milliseconds: v | Token, Address, Action, Detail, Undo: bytes) ... |
const auditTag SectionTag = 18

func init() { stateSections.registerIncremental(auditTag, appendAuditTrail, readAuditTrail) }

func appendAuditTrail(buffer []byte, s *State, from uint64) []byte {
	entries := s.AuditTrail.ListAfter(from)
	if len(entries) == 0 {
		return buffer
	}
	buffer = codec.AppendVarints(buffer, s.AuditTrail.getMinUndoRevision(), uint64(len(entries)))
	for _, entry := range entries {
		buffer = codec.AppendVarints(buffer, entry.Revision, entry.Generation, entry.PreviousGeneration, uint64(entry.Time.UnixMilli()))
		for _, text := range []string{entry.Token, entry.Address, entry.Action, entry.Detail} {
			buffer = codec.AppendBytes(buffer, text)
		}
		buffer = codec.AppendBytes(buffer, entry.Undo)
	}
	return buffer
}

// readAuditTrail finds in s.AuditTrail that of the state to which the delta is applied, which may be later than from.
func readAuditTrail(d *codec.Decoder, s *State, from uint64) {
	trail := slices.Clone(s.AuditTrail[:len(s.AuditTrail)-len(s.AuditTrail.ListAfter(from))])
	minUndoRevision := d.ReadVarint()
	for range d.ReadCount(8) {
		entry := &AuditEntry{Revision: d.ReadVarint(), Generation: d.ReadVarint(), PreviousGeneration: d.ReadVarint()}
		entry.Time = time.UnixMilli(int64(d.ReadVarint())).UTC()
		for _, text := range []*string{&entry.Token, &entry.Address, &entry.Action, &entry.Detail} {
			*text = string(d.ReadBytes())
		}
		if undo := d.ReadBytes(); len(undo) > 0 {
			entry.Undo = bytes.Clone(undo)
		}
		trail = append(trail, entry)
	}
	s.AuditTrail = trail.trim(minUndoRevision)
}
