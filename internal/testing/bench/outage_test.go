package bench

import (
	"reflect"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

func TestFaultsAreParsedAndValidated(t *testing.T) {
	validate := func(texts ...string) error {
		workload := NewWorkload(10)
		for _, text := range texts {
			fault, err := ParseFault(text)
			if err != nil {
				return err
			}
			workload.Faults = append(workload.Faults, fault)
		}
		return workload.Validate()
	}
	if err := validate("kill:rack-1@2s-5s", "cut:m1@3s-1m", "packet-loss:m2@4s-9s", "stop:rack-1@6s-7s", "link-flap:s0,s1@7s-9s"); err != nil {
		t.Errorf("error is %v, expected none", err)
	}
	for _, texts := range [][]string{
		{"kill:m0"}, {"kill:m0@2-3"}, {"melt:m0@2s-3s"}, {"kill:m0@1s-3s"}, {"kill:m0@3s-3s"}, {"kill:m0@20s-21s"},
		{"kill:m0@5s-6s", "kill:m1@2s-3s"}, {"kill:m0@2s-6s", "stop:m0@5s-7s"}, {"link-cut:s0@2s-3s"}, {"link-cut:s0,s0@2s-3s"},
	} {
		if validate(texts...) == nil {
			t.Errorf("%q was accepted, expected an error", texts)
		}
	}
}

func TestOutageIsTheSlowestWriteOfTheFaultsWindow(t *testing.T) {
	const ms = time.Millisecond
	p := createPairPlan(t)
	p.Duration, p.Faults = 10*time.Second, []Fault{{localcluster.FaultKill, "m0", 2000 * ms, 3000 * ms}, {localcluster.FaultStop, "m1", 6000 * ms, 7000 * ms}}
	var h history
	var writes []writeRecord
	var events []observation
	var previous version
	addWrite := func(origin, probeNumber int32, scheduledAt, acknowledgedAt, agreedAt time.Duration) {
		v := version{previous.timestamp + 1, origin}
		w := commitWrite(v, previous)
		w.probeNumber, w.scheduledAt, w.completedAt = probeNumber, scheduledAt*ms, acknowledgedAt*ms
		writes, events, h.final, previous = append(writes, w), append(events, listSiblings(agreedAt, v)...), listSiblings(0, v), v
	}
	addWrite(0, 0, 1500, 1504, 1509)
	addWrite(0, 0, 1995, 2150, 2235)
	addWrite(0, 1, 2060, 2238, 2236) // The probe counts from the fault's start, and is acknowledged after its agreed event.
	addWrite(0, 0, 2900, 2910, 3200) // This is after the window.
	addWrite(1, 0, 4000, 4010, 4070)
	writes = append(writes, writeRecord{routeIndex: 1, probeNumber: 2, scheduledAt: 6000 * ms, outcome: outcomeRefused})
	h.writes, h.events = wrapSlice(writes), wrapSlice(events)

	result := newResult(p.Workload)
	analyzeHistory(p, &h, nil, result)
	expected := []FaultResult{
		{Tiles: map[string]TileOutage{"a": {Healthy: 9 * ms, Outage: 240 * ms, WriteOutage: 238 * ms}}, SlowestWrite: 300 * ms},
		{Tiles: map[string]TileOutage{"b": {Outage: never, WriteOutage: never}}, FailedWriteCount: 1},
	}
	if err := result.Err(); err != nil || !reflect.DeepEqual(result.Faults, expected) {
		t.Errorf("faults are %+v with error %v, expected %+v", result.Faults, err, expected)
	}
	if count := result.Latencies[Agreed].getCount(); count != 4 {
		t.Errorf("write-to-agreed counts %d writes, expected only the 4 that are not probes", count)
	}
}

func TestWatchGapCountsFromTheFaultsStart(t *testing.T) {
	const ms = time.Millisecond
	p := createPairPlan(t)
	p.Duration, p.Faults = 10*time.Second, []Fault{{Start: 2000 * ms}, {Start: 6000 * ms}}
	watch := tileWatch{run: &run{plan: p}, longestGaps: make([]time.Duration, 2)}
	for _, gap := range [][2]time.Duration{{0, 1800}, {1800, 2400}, {2400, 2650}, {6100, 6800}, {10_000, 12_000}} {
		watch.recordGap(gap[0]*ms, gap[1]*ms)
	}
	if expected := []time.Duration{400 * ms, 700 * ms}; !reflect.DeepEqual(watch.longestGaps, expected) {
		t.Errorf("the gaps are %v, expected %v", watch.longestGaps, expected)
	}
}
