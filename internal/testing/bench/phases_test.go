package bench

import (
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestPhasesRankTheMachines(t *testing.T) {
	machines := Tiles{"idle": {}}
	for index := 1; index <= 20; index++ {
		machine := &TileLatencies{}
		for range 98 {
			machine.Acknowledgement.Record(time.Duration(index) * 10 * time.Microsecond)
		}
		slowLatency := 250 * time.Microsecond
		if index == 7 {
			slowLatency = never
		}
		machine.Acknowledgement.Record(slowLatency)
		machine.Acknowledgement.Record(slowLatency)
		machines[strconv.Itoa(index)] = machine
	}
	var table strings.Builder
	machines.writePhases(&table)
	_, rows, _ := strings.Cut(strings.TrimSpace(table.String()), "\n")
	if expected := "send to acknowledgement\t0.100\t0.180\t0.200\t0.250\t0.250\tinf"; rows != expected {
		t.Errorf("the rows are %q, expected %q", rows, expected)
	}
}
