package main

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
)

func newBenchPauseCommand() *cobra.Command {
	workload := bench.NewWorkload(0)
	var startAt time.Time
	command := &cobra.Command{
		Use:     "pause NODE=PID...",
		Short:   "Pause this machine's nodes on the schedule that 'sheaf bench --pauses' assumes",
		Example: "  sheaf bench pause --start-at 1800000000 --warmup 5s --duration 60s n0=4121 n1=4122",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			processIDs := bench.ProcessPauser{}
			for _, argument := range arguments {
				name, text, _ := strings.Cut(argument, "=")
				// kill(2) reads an ID below 1 as a process group, or as every process.
				processID, err := strconv.ParseInt(text, 10, 32)
				if err != nil || processID < 1 {
					return fmt.Errorf("argument is %q, expected NODE=PID with a positive PID", argument)
				}
				processIDs[name] = int(processID)
			}
			names := slices.Collect(maps.Keys(processIDs))
			return bench.PauseSchedule{Seed: workload.Seed}.Apply(command.Context(), processIDs, names, startAt, workload.Warmup+workload.Duration)
		},
	}
	registerScheduleFlags(command.Flags(), &workload, &startAt)
	cobra.CheckErr(command.MarkFlagRequired("start-at"))
	return command
}
