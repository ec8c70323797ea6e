package main

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/tooling/gtfs"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/ingest"
)

func init() {
	commandConstructors = append(commandConstructors, func() *cobra.Command {
		return newCommandGroup("ingest", "Feed a cluster from an external source", []func() *cobra.Command{newIngestRealtimeCommand})
	})
}

// ingestRetryTimeout outlasts the backlog that a large feed causes on long lines.
const ingestRetryTimeout = 10 * time.Second

type ingestFlags struct {
	clientFlags
	interval, maxAge time.Duration
	headers          []string
	schedulePath     string
}

func newIngestRealtimeCommand() *cobra.Command {
	var flags ingestFlags
	command := &cobra.Command{
		Use:   "gtfs-realtime (FILE | URL)...",
		Short: "Write the vehicle positions of GTFS Realtime feeds to an imported network",
		Long: "Write each vehicle's position to its line strip, at the nearest tile of a network from 'sheaf topology import-gtfs'.\n" +
			"A vehicle without coordinates gets the position of its stop. Print how many vehicles were skipped, and why.\n" +
			"Files that are read once count as recordings: their ages are measured from the time in their headers.",
		Example: "  sheaf ingest gtfs-realtime vehicles.pb\n  sheaf ingest gtfs-realtime https://transit.example/vehicles --interval 10s",
		Args:    cobra.MinimumNArgs(1),
		RunE:    flags.runIngest,
	}
	flags.register(command)
	command.Flags().Lookup("json").Usage = "print one JSON object for each round"
	command.Flags().DurationVar(&flags.interval, "interval", 0, "read the feeds at this interval until interrupted (default once)")
	command.Flags().DurationVar(&flags.maxAge, "max-age", 2*time.Minute, "skip older observations, and delete a vehicle that is unlisted for this long")
	command.Flags().StringArrayVar(&flags.headers, "header", nil, "send the HTTP header `'[ORIGIN ]NAME: VALUE'`, such as an API key; URLs of several origins need the ORIGIN")
	command.Flags().StringVar(&flags.schedulePath, "schedule", "", "static GTFS feed, for the route, the stop or the branch of vehicles that have a trip_id")
	return command
}

func (f *ingestFlags) buildOptions(arguments []string) (options ingest.Options, err error) {
	if f.interval < 0 || f.maxAge <= 0 {
		return options, fmt.Errorf("--interval is %v and --max-age is %v, expected positive durations", f.interval, f.maxAge)
	}
	options = ingest.Options{Interval: f.interval, MaxAge: f.maxAge}
	for _, argument := range arguments {
		options.Sources = append(options.Sources, ingest.Source(argument))
	}
	options.IsRecording = f.interval == 0 && !slices.ContainsFunc(options.Sources, ingest.Source.IsURL)
	if options.Headers, err = ingest.AssignHeaders(f.headers, options.Sources); err == nil && f.schedulePath != "" {
		options.Schedule, err = gtfs.ReadSchedule(f.schedulePath)
	}
	return options, err
}

func (f *ingestFlags) runIngest(command *cobra.Command, arguments []string) error {
	ctx := command.Context()
	options, err := f.buildOptions(arguments)
	if err != nil {
		return err
	}
	config, err := f.buildConfig()
	if err != nil {
		return err
	}
	config.RetryTimeout = ingestRetryTimeout
	store, err := connectWithHint(ctx, config)
	if err != nil {
		return err
	}
	defer store.Close()
	ingester := ingest.New(store, options)
	if err := ingester.UpdateNetwork(ctx); err != nil {
		return err
	}
	for {
		report, err := ingester.RunRound(ctx)
		if ctx.Err() != nil && f.interval > 0 {
			return nil
		}
		if err == nil || report.VehicleCount > 0 {
			if printError := f.printReport(command.OutOrStdout(), report); printError != nil {
				return printError
			}
		}
		if err == nil && report.WrittenCount+report.UnchangedCount == 0 {
			err = fmt.Errorf("no vehicle was placed: the feeds have %d vehicle positions and %d other entities", report.VehicleCount, report.OtherEntityCount)
		}
		if f.interval == 0 {
			return err
		}
		if err != nil {
			fmt.Fprintln(command.ErrOrStderr(), time.Now().Format(time.TimeOnly), err)
		}
	}
}

func (f *ingestFlags) printReport(output io.Writer, report *ingest.Report) error {
	if f.printsJSON {
		return json.NewEncoder(output).Encode(report)
	}
	text := fmt.Sprintf("%s vehicles %d: written %d (without coordinates %d, without a timestamp %d), unchanged %d, failed %d, skipped %d; readings deleted %d\n",
		time.Now().Format(time.TimeOnly), report.VehicleCount, report.WrittenCount, report.AtStopCount, report.UntimedCount,
		report.UnchangedCount, report.FailedCount, report.SkippedCount, report.DeletedCount)
	for _, skipped := range report.Skipped {
		text += fmt.Sprintf("%8d %s (such as %s)\n", skipped.Count, skipped.Reason, skipped.Example)
	}
	_, err := io.WriteString(output, text)
	return err
}
