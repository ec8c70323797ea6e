// Package claim decides whether a tile may commit the writes of exclusive fields on a strip.
//
// One member of each strip, topology.Strip.FindDecider, commits them all, and the others forward to it. Its log therefore orders
// the writes of a key, and a precondition there is a compare-and-swap. Each write supersedes the one before with a higher
// timestamp, also after a purge, so that timestamp is a fencing token. For a race on the strip of A and B:
//
//	client 1 -> A    claim(unwritten)      A commits it
//	client 2 -> B    claim(unwritten)      B's owner sends it on, with its own name, whose coordinates the value has
//	B -> A           claim(unwritten)      A refuses it, and commits that refusal under the producer's sequence
//
// Only the deciding tile checks a key of an exclusive field, and only the called tile any other key. A request with both kinds is
// refused unless these are the same tile.
//
// The deciding tile changes only when it leaves the strip, which stops its writes and passes its cells to a neighbour. That need
// not be the successor, which therefore takes over only once it holds a view of each of topology.Strip.ClaimHolders, and logs that it has.
//
// The successor lacks the receipts. The called tile refuses a retry by its Route. For a claim without one, the successor must recognize
// every request that may be a retry, and refuse it as expired:
//
//   - FormatProducer keeps the sequences of claims apart from all that the tile counts for another strip, term or called tile.
//   - A claim's timestamp is no earlier than its producer's issue time, less the margins below. The strip's cells and watermark therefore
//     bound the issue times of all earlier claims, whatever any clock shows, and the takeover logs that bound.
//   - Each takeover adds a TakeoverMargin more to the bound. A claim whose issue time is within the next bound keeps the timestamp
//     of the tile's clock. If one client's clock was far ahead, the others must take such issue times, and their keys are still purged.
//
// Four operations can lose a granted claim: a restore, an abandonment of the deciding tile or of one that relays to its successor,
// the recreation of such a tile's log, and an accepted loss of its data. The holder may still act, so conditional claims are then
// refused until a clusterstate.ClaimsReset.
// journal/decisions/exclusive-claims.md has the rejected alternatives.
package claim

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/clusterstate"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// Authority holds what a tile's log says of its right to decide. The zero value is that of an empty log.
type Authority struct {
	// issueTimes holds the Watermark of each strip's stored.RecordTakeover, by its StoredID.
	issueTimes map[topology.StripID]uint64
	// lossRevision is the highest of a stored.RecordClaimsLost, or 0.
	lossRevision uint64
}

// ApplyRecord applies a stored.RecordTakeover or a stored.RecordClaimsLost.
func (a *Authority) ApplyRecord(record *stored.Record) {
	if record.Type == stored.RecordClaimsLost {
		a.lossRevision = max(a.lossRevision, record.Revision)
		return
	}
	if a.issueTimes == nil {
		a.issueTimes = map[topology.StripID]uint64{}
	}
	a.issueTimes[record.Strip] = max(a.issueTimes[record.Strip], record.Watermark)
}

// ListRewriteRecords returns the records with which a log rewrite restates the authority.
func (a *Authority) ListRewriteRecords() (records []stored.Record) {
	if a.lossRevision != 0 {
		records = append(records, stored.Record{Type: stored.RecordClaimsLost, Revision: a.lossRevision})
	}
	for _, strip := range slices.Sorted(maps.Keys(a.issueTimes)) {
		records = append(records, stored.Record{Type: stored.RecordTakeover, Strip: strip, Watermark: a.issueTimes[strip]})
	}
	return records
}

// TakeoverMargin is in microseconds. It has room for the 10,000 next IDs of a client that raises its issue time by 1 ms for each.
const TakeoverMargin = 10_000_000

// ComputeCoveredTime returns the latest time of a producer that a strip's takeover with the number takeoverCount refuses.
func ComputeCoveredTime(maxTimestamp, takeoverCount uint64) uint64 {
	return maxTimestamp + takeoverCount*TakeoverMargin
}

// IsDecider reports that the tile of strip is its deciding tile.
func IsDecider(strip *topology.LocalStrip) bool { return strip.FindDecider() == strip.GetMember() }

// FormatProducer returns the name under which the deciding tile counts the claims that producer makes on strip through calledTile.
// It keeps the issue time.
func FormatProducer(producer, calledTile string, strip *topology.LocalStrip) string {
	return fmt.Sprintf("%s at %q on %q after %d takeovers", producer, calledTile, strip.Name, strip.TakeoverCount)
}

// forwardedProducer matches a result of FormatProducer.
var forwardedProducer = regexp.MustCompile(`(?s)^(.+) at "(?:[^"\\]|\\.)+" on "(?:[^"\\]|\\.)+" after [0-9]+ takeovers$`)

// ParseProducer returns the producer that was given to FormatProducer, or else its argument.
func ParseProducer(formatted string) string {
	if !strings.HasSuffix(formatted, " takeovers") {
		return formatted
	}
	if match := forwardedProducer.FindStringSubmatch(formatted); match != nil {
		return match[1]
	}
	return formatted
}

// NeedsTakeover reports that the tile has succeeded another as the deciding tile of strip, and may lack its claims.
func (a *Authority) NeedsTakeover(strip *topology.LocalStrip) bool {
	if strip.TakeoverCount == 0 {
		return false
	}
	_, hasTakenOver := a.issueTimes[strip.GetMember().StoredID]
	return !hasTakenOver && IsDecider(strip)
}

// GetTakeoverIssueTime returns the highest issue time of a producer whose claims an earlier deciding tile may have committed, or 0.
func (a *Authority) GetTakeoverIssueTime(strip *topology.LocalStrip) uint64 {
	return a.issueTimes[strip.GetMember().StoredID]
}

// DescribeLoss names the operation that may have lost claims of field on strip since the last reset, or returns "".
func (a *Authority) DescribeLoss(state *clusterstate.State, strip *topology.LocalStrip, field *topology.Field) string {
	reset, restoredTileRevision := state.ClaimsReset, state.Restore.TileRevision
	switch {
	case restoredTileRevision > max(field.Revision, reset.RestoredTileRevision):
		return "the cluster was restored from a snapshot"
	case strip.AbandonmentGeneration > reset.Generation:
		return "a tile that held its claims was removed with --abandon-writes or after a loss of data"
	case a.lossRevision != 0 && a.lossRevision >= reset.Revision, strip.TakeoverCount > 0 && reset.HasLostLog:
		return "a tile that may have held its claims has lost its log or a part of it"
	default:
		return ""
	}
}
