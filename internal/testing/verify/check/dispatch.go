package check

// The rules for the tiles of model.File.Dispatch. Their load deletes nothing, and each request has one write.

import (
	"math"
	"slices"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

const (
	readingTTL     = model.ReadingTTLMs * time.Millisecond
	maxExpiryDelay = time.Second
	// recoveryTime follows a fault, during which a tile may still lack an owner.
	recoveryTime = 5 * time.Second
)

// dispatchWrite is an acknowledged write.
type dispatchWrite struct {
	*sheafv1.Write
	version    *sheafv1.Version
	start, end time.Duration
}

// dispatchKey identifies a key. origin is "" for a claim, whose writes form one sequence.
type dispatchKey struct{ field, key, origin string }

// dispatchState holds the acknowledged writes of each key, by their end.
type dispatchState map[dispatchKey][]*dispatchWrite

func newDispatchKey(field, key, origin string) dispatchKey {
	if field == model.HolderField {
		origin = ""
	}
	return dispatchKey{field, key, origin}
}

func (s dispatchState) findWrite(field, key string, version *sheafv1.Version) *dispatchWrite {
	writes := s[newDispatchKey(field, key, version.GetOrigin())]
	if index := slices.IndexFunc(writes, func(w *dispatchWrite) bool { return w.version.Timestamp == version.GetTimestamp() }); index >= 0 {
		return writes[index]
	}
	return nil
}

// findLatestTimestamp returns the highest timestamp of key that was acknowledged before instant, or 0.
func (s dispatchState) findLatestTimestamp(key dispatchKey, instant time.Duration) (timestamp uint64) {
	for _, w := range s[key] {
		if w.end < instant {
			timestamp = max(timestamp, w.version.Timestamp)
		}
	}
	return timestamp
}

// unpackDispatchWrite returns a nil result unless the write was acknowledged.
func unpackDispatchWrite(record *history.Record) (tile string, write *sheafv1.Write, result *sheafv1.WriteResult) {
	request := record.Request.(*sheafv1.WriteRequest)
	if response, _ := record.Response.(*sheafv1.WriteResponse); record.Failure == nil && len(response.GetResults()) > 0 {
		result = response.Results[0]
	}
	return request.Tile, request.Writes[0], result
}

func (c *checker) indexDispatchWrite(record *history.Record) {
	if tile, write, result := unpackDispatchWrite(record); result.GetVersion() != nil {
		key := newDispatchKey(write.Field, write.Key, tile)
		c.dispatch[key] = append(c.dispatch[key], &dispatchWrite{write, result.Version, record.Start, record.End})
	}
}

func (c *checker) checkDispatchWrite(record *history.Record) {
	switch tile, write, result := unpackDispatchWrite(record); {
	case result == nil:
	case write.Field == model.ReadingField:
		c.checkReadingResult(record, tile, write, result)
	default:
		c.checkClaimResult(record, write, result)
	}
}

func (c *checker) checkReadingResult(record *history.Record, tile string, write *sheafv1.Write, result *sheafv1.WriteResult) {
	for _, version := range result.Supersedes {
		c.countCase(RuleReadings)
		if version.Origin != tile {
			c.addViolation(RuleReadings, record, "a reading of tile %q supersedes one of tile %q", tile, version.Origin)
		}
		if earlier := c.dispatch.findWrite(write.Field, write.Key, version); earlier != nil {
			c.countCase(RuleObservationOrder)
			if earlier.ObservedAtMs > write.ObservedAtMs {
				c.addViolation(RuleObservationOrder, record, "a reading observed at %d supersedes one observed at %d", write.ObservedAtMs, earlier.ObservedAtMs)
			}
		}
	}
}

// checkClaimResult requires that no acknowledged claim lies between the precondition and the grant, or the start of a check.
func (c *checker) checkClaimResult(record *history.Record, write *sheafv1.Write, result *sheafv1.WriteResult) {
	key, token, expected := newDispatchKey(write.Field, write.Key, ""), result.GetVersion().GetTimestamp(), uint64(0)
	for _, version := range write.Precondition.GetVersions() {
		expected = max(expected, version.Timestamp)
	}
	latest := c.dispatch.findLatestTimestamp(key, record.Start)
	if write.CheckOnly {
		c.countCase(RuleChecks)
		if token != 0 || expected < latest {
			c.addViolation(RuleChecks, record, "a check for token %d passes with the result %d, although %d preceded it", expected, token, latest)
		}
		return
	}
	c.countCase(RuleOneWinner)
	if token <= max(expected, latest) {
		c.addViolation(RuleOneWinner, record, "the token is %d, expected more than the earlier %d", token, max(expected, latest))
	}
	for _, other := range c.dispatch[key] {
		if rival := other.version.Timestamp; other.end != record.End && expected < rival && rival <= token {
			c.addViolation(RuleOneWinner, record, "token %d is granted in place of %d, although %d was granted too", token, expected, rival)
		}
	}
}

func (c *checker) checkDispatchRead(record *history.Record) {
	if record.Failure != nil {
		return
	}
	tile := record.Request.(*sheafv1.ReadTileRequest).Tile
	for _, cell := range record.Response.(*sheafv1.ReadTileResponse).GetCells() {
		if cell.Field == model.ReadingField {
			c.checkReadings(record, tile, cell)
		} else if len(cell.Conflicts) > 0 {
			c.addViolation(RuleOneWinner, record, "key %q has %d holders", cell.Key, 1+len(cell.Conflicts))
		}
	}
}

func (c *checker) checkReadings(record *history.Record, tile string, cell *sheafv1.Cell) {
	readings := slices.Clone(cell.Conflicts)
	if cell.Version != nil {
		readings = append(readings, &sheafv1.Conflict{Version: cell.Version, Value: cell.Value, Expired: cell.Expired})
	}
	lowest, highest, ownTimestamp := math.Inf(1), 0.0, uint64(0)
	for _, reading := range readings {
		lowest, highest = min(lowest, reading.Value.GetNumber()), max(highest, reading.Value.GetNumber())
		if reading.Version.GetOrigin() == tile {
			ownTimestamp = reading.Version.Timestamp
		}
		if written := c.dispatch.findWrite(cell.Field, cell.Key, reading.Version); written != nil {
			c.checkExpiry(record, written, reading)
		}
	}
	c.countCase(RuleReadings)
	if expected := c.dispatch.findLatestTimestamp(dispatchKey{cell.Field, cell.Key, tile}, record.Start); ownTimestamp < expected {
		c.addViolation(RuleReadings, record, "tile %q shows its own reading with timestamp %d, expected at least %d", tile, ownTimestamp, expected)
	}
	spread := highest - lowest
	isWithinTolerance := spread <= model.ReadingTolerance
	if len(readings) > 1 && (cell.GetSpread() != spread || cell.WithinTolerance != isWithinTolerance || cell.Value.GetNumber() != highest) {
		c.addViolation(RuleReadings, record, "expected the value %v, the spread %v and withinTolerance %t", highest, spread, isWithinTolerance)
	}
}

func (c *checker) checkExpiry(record *history.Record, written *dispatchWrite, reading *sheafv1.Conflict) {
	if reading.Value.GetNumber() != written.Value.GetNumber() {
		c.addViolation(RuleReadings, record, "a reading has the value %v, expected %v", reading.Value, written.Value)
	}
	if reading.Expired {
		c.countCase(RuleExpiryNotEarly)
		if age := record.End - written.start; age < readingTTL {
			c.addViolation(RuleExpiryNotEarly, record, "a reading has expired after at most %v, expected %v", age, readingTTL)
		}
	}
	age := record.Start - written.end
	if age > readingTTL+maxExpiryDelay+timingTolerance && record.End < c.purgeTiming.wrongClocksFrom &&
		c.environment.wasHealthy(written.start-recoveryTime, record.End) {
		c.countCase(RuleExpiryInTime)
		if !reading.Expired {
			c.addViolation(RuleExpiryInTime, record, "a reading is fresh after %v, expected at most %v", age, readingTTL+maxExpiryDelay)
		}
	}
}

// wasHealthy reports that no fault was possible from one time to another.
func (e *environment) wasHealthy(from, to time.Duration) bool {
	return !e.otherFaults.intersects(from, to) && !slices.ContainsFunc(e.degradations, func(d *degradation) bool { return d.IsUniform })
}
