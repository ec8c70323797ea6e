package main

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/tooling/archive/store"
)

func init() { commandConstructors = append(commandConstructors, newReplayCommand) }

type replayFlags struct {
	at                         string
	run                        uint64
	printsJSON, requiresAgreed bool
}

func newReplayCommand() *cobra.Command {
	var flags replayFlags
	command := &cobra.Command{
		Use:   "replay DIRECTORY OVERLAP",
		Short: "Show from an archive what an overlap held at a time, whether it was agreed, and who wrote it",
		Long: "Show what an overlap held at a time, whether it was agreed, and who wrote it, from the directory of 'sheaf archive'.\n\n" +
			"Times are those of the archiver's clock. A time without a record is unknown. The command needs no cluster.",
		Example: "  sheaf replay /var/lib/sheaf-archive west-central --at 2027-01-10T08:15:30.250Z\n" +
			"  sheaf replay /var/lib/sheaf-archive west-central --at -5m",
		Args: checkArgumentCount(2),
		RunE: flags.runReplay,
	}
	command.Flags().StringVar(&flags.at, "at", "", "`time` in RFC 3339, in Unix milliseconds, or before now as in -5m (default the last record)")
	command.Flags().Uint64Var(&flags.run, "run", 0, "use only this run of the archiver, for a time that its clock has passed twice")
	command.Flags().BoolVar(&flags.printsJSON, "json", false, "print one JSON object")
	command.Flags().BoolVar(&flags.requiresAgreed, "require-agreed", false, "exit with status 1 unless the overlap was agreed")
	return command
}

// The Unix times in milliseconds of the years 1973 to 5138. Seconds and microseconds of the present are outside.
const minUnixMilliseconds, maxUnixMilliseconds = 1e11, 1e14

func parseReplayTime(text string, now time.Time) (time.Time, error) {
	if at, err := time.Parse(time.RFC3339, text); err == nil {
		return at, nil
	}
	if offset, err := time.ParseDuration(text); err == nil && strings.HasPrefix(text, "-") {
		return now.Add(offset), nil
	}
	if count, err := strconv.ParseInt(text, 10, 64); err == nil && count >= minUnixMilliseconds && count < maxUnixMilliseconds {
		return time.UnixMilli(count), nil
	}
	return time.Time{}, fmt.Errorf("--at is %q, expected a time with its zone such as 2027-01-10T08:15:30Z, "+
		"Unix milliseconds, or a negative duration such as -5m", text)
}

func (f *replayFlags) runReplay(command *cobra.Command, arguments []string) (err error) {
	var at time.Time
	hasTime := command.Flags().Changed("at")
	if hasTime {
		at, err = parseReplayTime(f.at, time.Now())
	}
	if err != nil {
		return err
	}
	reader, err := store.OpenReader(arguments[0])
	if err != nil {
		return err
	}
	if !hasTime {
		at = reader.GetLastTime()
		if at.IsZero() {
			at = time.Now()
		}
	}
	border, err := reader.Replay(arguments[1], at, f.run)
	for _, warning := range reader.Warnings {
		fmt.Fprintln(command.ErrOrStderr(), "warning:", escapeText(warning.Error()))
	}
	if err != nil {
		return err
	}
	printBorder := printBorderText
	if f.printsJSON {
		printBorder = printBorderJSON
	}
	err = printBorder(command.OutOrStdout(), arguments[1], at, border)
	if err == nil && f.requiresAgreed && border.Status != store.StatusAgreed {
		return errors.New("the overlap is not recorded as agreed (--require-agreed)")
	}
	return err
}
