package check

import (
	"testing"
	"time"
)

func (s *scenario) deleteKey(tile string, supersedes ...*testWrite) *testWrite {
	deletion := s.write(tile, firstKey, 0, supersedes...)
	deletion.Value, deletion.Delete = nil, true
	return deletion
}

func TestPurge(t *testing.T) {
	// afterDelete writes a key at west, deletes it at central, and waits for the purge delay.
	afterDelete := func(build func(s *scenario, first, deletion *testWrite)) func(*scenario) {
		return func(s *scenario) {
			first := s.write(west, firstKey, 1)
			deletion := s.deleteKey(central, first)
			s.readOverlap(west, 1, newCell(deletion))
			s.now += testPurgeDelay
			build(s, first, deletion)
		}
	}
	runCases(t, []ruleCase{
		{"a deleted key is purged", nil, afterDelete(func(s *scenario, _, _ *testWrite) {
			s.readOverlap(west, 2)
			s.finishEqual()
		})},
		{"a purged key is written as a new one", nil, afterDelete(func(s *scenario, _, _ *testWrite) {
			s.finishEqual(newCell(s.write(west, firstKey, 2).setPrecondition()))
		})},
		{"a delete with a lost response is purged", nil, func(s *scenario) {
			s.deleteKey(central, s.write(west, firstKey, 1)).loseResponse()
			s.now += testPurgeDelay
			s.finishEqual()
		}},
		{"a delete vanishes at once", []Rule{RuleReadYourWrites}, func(s *scenario) {
			s.deleteKey(west)
			s.readLocal(west)
		}},
		{"a delete vanishes 1 s early", []Rule{RuleReadYourWrites}, func(s *scenario) {
			s.deleteKey(west)
			s.now += testPurgeDelay - time.Second
			s.readLocal(west)
		}},
		{"a deleted key is never purged", []Rule{RulePurged}, afterDelete(func(s *scenario, _, deletion *testWrite) {
			s.finishEqual(newCell(deletion))
		})},
		{"one version is purged on one side only", []Rule{RuleIdentical}, afterDelete(func(s *scenario, _, _ *testWrite) {
			s.readOverlap(central, 1)
		})},
		{"a deleted value returns at the deleting tile", []Rule{RuleStaysDeleted, RuleReadYourWrites, RuleHeld},
			afterDelete(func(s *scenario, first, _ *testWrite) { s.readLocal(central, newCell(first)) })},
		{"a deleted value returns beside a later write", []Rule{RuleStaysDeleted}, afterDelete(func(s *scenario, first, _ *testWrite) {
			s.readLocal(central, newCell(s.write(central, firstKey, 2), first))
		})},
		{"a purged delete returns in a higher version", []Rule{RuleStaysDeleted}, afterDelete(func(s *scenario, _, deletion *testWrite) {
			s.readOverlap(west, 2)
			s.readOverlap(west, 3, newCell(deletion))
		})},
		{"a purge removes a concurrent write", []Rule{RuleNeverLost, RuleReadYourWrites, RuleFresh}, func(s *scenario) {
			s.write(west, firstKey, 1)
			s.deleteKey(central)
			s.now += testPurgeDelay
			s.finishEqual()
		}},
		{"a purge removes a write that follows a delete with a lost response", []Rule{RuleReadYourWrites}, func(s *scenario) {
			s.deleteKey(west).loseResponse()
			s.now += testPurgeDelay
			s.write(west, firstKey, 1)
			s.readLocal(west)
		}},
	})
}
