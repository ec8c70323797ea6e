package check

import (
	"testing"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/model"
)

// commitDispatchWrite returns the cell that write alone would give.
func (s *scenario) commitDispatchWrite(tile string, write *sheafv1.Write, supersedes ...*sheafv1.Version) *sheafv1.Cell {
	result := &sheafv1.WriteResult{Supersedes: supersedes}
	if !write.CheckOnly {
		result.Version = &sheafv1.Version{Origin: tile, Timestamp: uint64(s.now) + 1}
	}
	s.add(&history.Record{
		Kind: history.KindDispatchWrite, Request: &sheafv1.WriteRequest{Tile: tile, Writes: []*sheafv1.Write{write}},
		Response: &sheafv1.WriteResponse{Results: []*sheafv1.WriteResult{result}},
	})
	return &sheafv1.Cell{Field: write.Field, Key: write.Key, Value: write.Value, Version: result.Version}
}

func (s *scenario) commitReading(tile string, observedAtMs uint64, supersedes ...*sheafv1.Version) *sheafv1.Cell {
	write := &sheafv1.Write{Field: model.ReadingField, Key: "k", Value: client.Number(1), ObservedAtMs: observedAtMs}
	return s.commitDispatchWrite(tile, write, supersedes...)
}

func (s *scenario) commitClaim(tile string, current *sheafv1.Cell) *sheafv1.Cell {
	return s.commitDispatchWrite(tile, client.Claim("", model.HolderField, "k", client.Text(tile), current))
}

func (s *scenario) readDispatchCell(tile string, cell *sheafv1.Cell) {
	s.readTile(tile, nil, cell).Kind = history.KindDispatchRead
}

func TestDispatchRules(t *testing.T) {
	readAfter := func(age time.Duration, isExpired bool) func(*scenario) {
		return func(s *scenario) {
			cell := s.commitReading("a", 1)
			s.now, cell.Expired = s.now+age, isExpired
			s.readDispatchCell("a", cell)
		}
	}
	runCases(t, []ruleCase{
		{"a refreshed reading", nil, func(s *scenario) { s.readDispatchCell("a", s.commitReading("a", 2, s.commitReading("a", 1).Version)) }},
		{"another tile's reading is superseded", []Rule{RuleReadings}, func(s *scenario) { s.commitReading("a", 2, s.commitReading("b", 1).Version) }},
		{"the own reading is missing", []Rule{RuleReadings}, func(s *scenario) {
			s.commitReading("a", 1)
			s.readDispatchCell("a", s.commitReading("b", 1))
		}},
		{"a queued reading", []Rule{RuleObservationOrder}, func(s *scenario) { s.commitReading("a", 1, s.commitReading("a", 2).Version) }},
		{"a timely expiry", nil, readAfter(readingTTL, true)},
		{"an early expiry", []Rule{RuleExpiryNotEarly}, readAfter(readingTTL/2, true)},
		{"a late expiry", []Rule{RuleExpiryInTime}, readAfter(readingTTL+2*maxExpiryDelay, false)},
		{"successive claims", nil, func(s *scenario) { s.commitClaim("b", s.commitClaim("a", nil)) }},
		{"two winners", []Rule{RuleOneWinner}, func(s *scenario) {
			s.commitClaim("a", nil)
			s.commitClaim("b", nil)
		}},
		{"an outdated check", []Rule{RuleChecks}, func(s *scenario) {
			s.commitClaim("a", nil)
			s.commitDispatchWrite("b", client.Check("", model.HolderField, "k", client.IfUnchanged(nil)))
		}},
	})
}
