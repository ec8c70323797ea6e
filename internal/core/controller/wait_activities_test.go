package controller

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func (f *fleet) formatActivities() string { return fmt.Sprint(f.activities) }

func TestNewControllerCallsNoMachineSilentBeforeItsReportIsDue(t *testing.T) {
	f := newFleet(t, 20, 20, 100, 0.05)
	f.planAtOnce()
	if actual := f.formatActivities(); strings.Contains(actual, "silent") || !strings.Contains(actual, "20 machines have not reported") {
		t.Errorf("the activities before the first report are %s, expected 20 machines that have not reported", actual)
	}
	f.Clock.Now += maxReportAge + time.Second
	f.planAtOnce()
	if actual := f.formatActivities(); !strings.Contains(actual, "20 machines are silent") {
		t.Errorf("the activities after maxReportAge are %s, expected 20 silent machines", actual)
	}
}

func TestNewControllerCallsAMachineSilentThatAnOwnerReports(t *testing.T) {
	f := newFleet(t, 20, 20, 100, 0.05)
	for _, machine := range []string{"m4", "m9", "m14"} {
		f.silenceMachine(machine)
	}
	f.planTimer.SetAfter(0)
	f.runFor(3 * time.Second)
	if actual := f.formatActivities(); !strings.Contains(actual, "3 machines are silent") {
		t.Errorf("the activities are %s, expected 3 silent machines", actual)
	}
}

func TestRepairCountsDownOnlyWithASpareMachine(t *testing.T) {
	for machineCount, expected := range map[int]string{3: "no other machine can take its replicas", 4: "after the repair delay, in "} {
		f := newFleet(t, machineCount, 2*machineCount, 24, 0.05)
		f.planTimer.SetAfter(0)
		f.runFor(2 * time.Second)
		f.silenceMachine("m2")
		f.runFor(fleetRepairDelay / 2)
		actual := f.formatActivities()
		if !strings.Contains(actual, expected) || strings.Contains(actual, "repair delay") != (machineCount > 3) {
			t.Errorf("%d machines have the activities %s, expected only %q", machineCount, actual, expected)
		}
	}
}
