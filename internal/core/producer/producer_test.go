package producer

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/sarnhold-transit/sheafstore/internal/format/stored"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// wallClock is 5,000 milliseconds, in microseconds.
const wallClock = 5_000_000

var limits = Limits{Retention: time.Minute, MaxCount: 16, ReceiptBytes: 1 << 20}

func beginRequest(table *Table, name string, sequence uint64) *Pending {
	pending := &Pending{Receipt: stored.Receipt{Sequence: sequence, Digest: 1, Results: stored.Results(fmt.Sprint("results ", sequence))}}
	table.Begin(name, pending, 0, wallClock)
	return pending
}

func commitRequest(table *Table, name string, sequence uint64) {
	table.Finish(beginRequest(table, name, sequence), true)
}

func checkStatuses(t *testing.T, p *Producer, expected map[uint64]Status) {
	t.Helper()
	for sequence, status := range expected {
		if actual, _, _ := p.Classify(sequence); actual != status {
			t.Errorf("sequence %d has status %d, expected %d", sequence, actual, status)
		}
	}
}

func checkAdmissions(t *testing.T, table *Table, expected map[string]Admission) {
	t.Helper()
	for name, admission := range expected {
		if actual, message := table.CheckAdmission("west", name, 0, wallClock); actual != admission {
			t.Errorf("producer %q has admission %d (%s), expected %d", name, actual, message, admission)
		}
	}
}

func TestSequencesFollowTheOutcomesOfPendingRequests(t *testing.T) {
	table := NewTable(limits)
	checkStatuses(t, table.Find("p"), map[uint64]Status{1: StatusNew})
	second, fourth := beginRequest(table, "p", 2), beginRequest(table, "p", 4)
	p := table.Find("p")
	if _, _, next := p.Classify(3); next != fourth || p.HasAccepted(3) || !p.HasAccepted(4) {
		t.Error("expected sequence 3 to wait for sequence 4, and only the latter to be accepted")
	}
	table.Finish(second, true)
	checkStatuses(t, p, map[uint64]Status{1: StatusSkipped, 2: StatusCommitted, 3: StatusPending, 4: StatusPending, 5: StatusNew})
	table.Finish(fourth, false)
	checkStatuses(t, p, map[uint64]Status{2: StatusCommitted, 3: StatusNew, 4: StatusNew})
}

func TestReceiptsAreDroppedByCountAndByAge(t *testing.T) {
	table := NewTable(Limits{ReceiptBytes: 2000})
	for sequence := range uint64(MaxReceiptCount + 1) {
		commitRequest(table, "p", sequence+1)
	}
	table.DropOldReceipts(minReceiptAge)
	checkStatuses(t, table.Find("p"), map[uint64]Status{1: StatusDropped, 2: StatusCommitted})
	table.DropOldReceipts(2 * minReceiptAge)
	checkStatuses(t, table.Find("p"), map[uint64]Status{2: StatusDropped, MaxReceiptCount + 1: StatusCommitted, MaxReceiptCount + 2: StatusNew})
}

func TestRewriteRecordsInAnyOrderGiveTheSameAnswers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		table, sequence := NewTable(Limits{ReceiptBytes: rapid.IntRange(100, 2000).Draw(t, "receiptBytes")}), uint64(0)
		for range rapid.IntRange(1, 2*MaxReceiptCount).Draw(t, "requestCount") {
			sequence += rapid.Uint64Range(1, 2).Draw(t, "step")
			commitRequest(table, "p", sequence)
		}
		var records []stored.Record
		for next, isComplete := uint64(0), false; !isComplete; {
			var record stored.Record
			record, isComplete = table.Find("p").MakeRewriteRecord(next, 200)
			records, next = append(records, record), record.Receipts[len(record.Receipts)-1].Sequence+1
		}
		loaded := NewTable(limits)
		for _, record := range rapid.Permutation(append(records, records...)).Draw(t, "records") {
			loaded.LoadRecord(&record, 0)
		}
		for probe := range sequence + 2 {
			expectedStatus, expectedReceipt, _ := table.Find("p").Classify(probe)
			if status, receipt, _ := loaded.Find("p").Classify(probe); status != expectedStatus || receipt != expectedReceipt {
				t.Fatalf("sequence %d has status %d and receipt %v, expected %d and %v", probe, status, receipt, expectedStatus, expectedReceipt)
			}
		}
	})
}

func TestForgettingTakesEffectOnlyWithItsCommit(t *testing.T) {
	table := NewTable(limits)
	for _, name := range []string{"@100:idle", "@9000:future", "undated"} {
		commitRequest(table, name, 1)
	}
	if record := table.BeginForgetting(limits.Retention-1, wallClock); record != nil {
		t.Fatalf("%q are forgotten within the retention", record.Forgotten)
	}
	table.BeginForgetting(limits.Retention, wallClock)
	checkAdmissions(t, table, map[string]Admission{"@100:idle": AdmissionExpiring, "@99:other": AdmissionExpiring, "@101:other": AdmissionGranted})
	table.FinishForgetting(false)
	checkAdmissions(t, table, map[string]Admission{"@100:idle": AdmissionGranted, "@99:other": AdmissionGranted})

	record := table.BeginForgetting(limits.Retention, wallClock)
	table.FinishForgetting(true)
	successor := NewTable(limits)
	successor.LoadRecord(record, 0)
	for _, owner := range []*Table{table, successor} {
		checkAdmissions(t, owner, map[string]Admission{"@100:idle": AdmissionExpired, "@99:other": AdmissionExpired, "@101:other": AdmissionGranted})
	}
	if actual := strings.Join(record.Forgotten, " "); actual != "@100:idle" {
		t.Errorf("the record forgets %q, expected only the idle producer with a past issue time", actual)
	}
}

func TestNoWatermarkAdmitsAnIssueTimeAboveTheLimit(t *testing.T) {
	table, limit := NewTable(limits), topology.ComputeIssueTimeLimit(0)
	last, next := fmt.Sprintf("@%d:p", limit), fmt.Sprintf("@%d:p", limit+1)
	table.LoadRecord(&stored.Record{Type: stored.RecordForget, Watermark: limit - 1}, 0)
	checkAdmissions(t, table, map[string]Admission{last: AdmissionGranted, next: AdmissionInvalid})
	successor := NewTable(limits)
	successor.SucceedRemovedTile(limit, 0)
	checkAdmissions(t, successor, map[string]Admission{last: AdmissionExpired, next: AdmissionGranted})
}

func TestTableWithAWatermarkAboveAllClocksForgetsIdleProducers(t *testing.T) {
	table, limit := NewTable(limits), topology.ComputeIssueTimeLimit(0)
	table.SucceedRemovedTile(limit, 0)
	commitRequest(table, fmt.Sprintf("@%d:idle", limit+1), 1)
	if record := table.BeginForgetting(limits.Retention, wallClock); record == nil || record.Watermark != limit+1 {
		t.Errorf("the record is %+v, expected one with the watermark %d", record, limit+1)
	}
}

func TestProducerWithAPendingRequestIsNotForgotten(t *testing.T) {
	table := NewTable(limits)
	beginRequest(table, "@100:busy", 1)
	if record := table.BeginForgetting(time.Hour, wallClock); record != nil {
		t.Errorf("%q are forgotten", record.Forgotten)
	}
}

func TestFullTableRefusesOnlyNewProducersOfTheSameKind(t *testing.T) {
	table := NewTable(limits)
	for index := range maxCountFactor * limits.MaxCount {
		commitRequest(table, fmt.Sprint("p", index), 1)
	}
	checkAdmissions(t, table, map[string]Admission{"p0": AdmissionGranted, "new": AdmissionFull, "@1:new": AdmissionGranted, "@2000000000000000:new": AdmissionInvalid})
}

func TestDroppedSequenceIsAcceptedOnlyIfItHasCertainlyCommitted(t *testing.T) {
	table := NewTable(limits)
	for _, sequence := range []uint64{2, 4, 5, 6} {
		commitRequest(table, "p", sequence)
	}
	table.dropReceipts(table.addedBytes + 1)
	p := table.Find("p")
	checkStatuses(t, p, map[uint64]Status{1: StatusDropped, 6: StatusDropped})
	for sequence, expected := range map[uint64]bool{1: false, 3: false, 4: true, 5: true, 6: true, 7: false} {
		if p.HasAccepted(sequence) != expected {
			t.Errorf("HasAccepted(%d) is %t, expected %t", sequence, !expected, expected)
		}
	}
}

// getAdvisedProducer returns the ID that a new process makes from the refusal of its first one, at the wall clock wallTime.
func getAdvisedProducer(t *testing.T, table *Table, wallTime uint64) string {
	t.Helper()
	_, message := table.CheckAdmission("west", "@1:gateway", 0, wallTime)
	_, text, _ := strings.Cut(message, "a stamp above ")
	issueTime, err := strconv.ParseUint(text, 10, 53)
	if err != nil {
		t.Fatalf("the refusal %q has no stamp that JavaScript can represent: %v", message, err)
	}
	name := fmt.Sprintf("@%d:gateway", issueTime+1)
	checkAdmissions(t, table, map[string]Admission{name: AdmissionGranted})
	return name
}

func TestRefusalAdvisesANewStampToEachProcess(t *testing.T) {
	const wallTime = 1_800_000_000_000_000
	limit := topology.ComputeIssueTimeLimit(0)
	for _, reuseTime := range []uint64{wallTime/1000 - 1, wallTime/1000 + 86_400_000, limit, limit + wallTime/1000, topology.ComputeIssueTimeLimit(limit + wallTime/1000)} {
		table := NewTable(limits)
		table.SucceedRemovedTile(reuseTime, 0)
		for index := range uint64(3) {
			name := getAdvisedProducer(t, table, wallTime+index*1000)
			if table.Find(name) != nil {
				t.Fatalf("with reuseTime %d, process %d gets the ID %q of an earlier one", reuseTime, index, name)
			}
			commitRequest(table, name, 1)
		}
	}
}

func TestAdvisedStampAboveAllClocksAdvancesWithoutACommit(t *testing.T) {
	table := NewTable(limits)
	table.SucceedRemovedTile(topology.ComputeIssueTimeLimit(0), 0)
	first := getAdvisedProducer(t, table, wallClock)
	for _, wallTime := range []uint64{wallClock + 1000, math.MaxUint64} {
		if getAdvisedProducer(t, table, wallTime) == first {
			t.Errorf("the wall clocks %d and %d both give the ID %q", wallClock, wallTime, first)
		}
	}
}

func TestRefusalGivesTheAgeOfTheLatestUnknownRequest(t *testing.T) {
	table := NewTable(limits)
	checkAge := func(now, expected time.Duration) {
		t.Helper()
		if _, message := table.CheckAdmission("west", "@1:p", now, wallClock); !strings.Contains(message, fmt.Sprintf("sent at least %d ms ago", expected.Milliseconds())) {
			t.Errorf("the refusal at %v is %q, expected the age %v", now, message, expected)
		}
	}
	table.SucceedRemovedTile(10, time.Second)
	checkAge(3*time.Second, 2*time.Second)
	pending := &Pending{Receipt: stored.Receipt{Sequence: 1}}
	table.Begin("@11:p", pending, time.Minute, wallClock)
	table.Finish(pending, true)
	record := table.BeginForgetting(time.Hour, wallClock)
	table.FinishForgetting(true)
	checkAge(time.Hour, 59*time.Minute)
	table = NewTable(limits)
	table.LoadRecord(record, time.Hour)
	checkAge(time.Hour+time.Second, time.Second)
}
