package main

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/tooling/archive"
)

func init() { commandConstructors = append(commandConstructors, newArchiveCommand) }

const minArchiveHeartbeat, maxArchiveHeartbeat = 100 * time.Millisecond, 10 * time.Second

func newArchiveCommand() *cobra.Command {
	var flags clientFlags
	var options archive.Options
	command := &cobra.Command{
		Use:   "archive DIRECTORY",
		Short: "Store the changes and the agreement of a cluster in Parquet files",
		Long: "Store every committed request, and each overlap's cells and status, until interrupted. 'sheaf replay' reads the result.\n\n" +
			"After any stop, the command resumes the changes where the directory ends, or records a gap if the cluster no longer retains them.\n" +
			"The overlaps stay unknown for the time of the stop.",
		Example: "  sheaf archive /var/lib/sheaf-archive",
		Args:    checkArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := checkArchiveOptions(&options); err != nil {
				return err
			}
			options.Directory, options.Tiles = arguments[0], slices.Compact(slices.Sorted(slices.Values(options.Tiles)))
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			if flags.printsJSON {
				options.Logger = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil))
			}
			config, err := flags.buildConfig()
			if err != nil {
				return err
			}
			config.RetryTimeout = 0 // As in 'sheaf watch'.
			store, err := connectWithHint(command.Context(), config)
			if err != nil {
				return err
			}
			defer store.Close()
			return archive.Run(command.Context(), store, options)
		},
	}
	flags.register(command)
	command.Flags().Lookup("json").Usage = "log in JSON"
	command.Flags().StringSliceVar(&options.Tiles, "tiles", nil, "comma-separated tiles whose changes and overlaps are stored (default all)")
	command.Flags().DurationVar(&options.Timeout, "timeout", 100*time.Millisecond, "time to wait for agreement before an overlap is unsettled")
	command.Flags().DurationVar(&options.HeartbeatInterval, "heartbeat", 0,
		"time between two checks of an overlap that does not change (default 250ms, or 1s for each 40,000 overlaps)")
	command.Flags().DurationVar(&options.SegmentDuration, "file-interval", 10*time.Minute, "longest time until a record is in a Parquet file")
	return command
}

func checkArchiveOptions(options *archive.Options) error {
	if interval := options.HeartbeatInterval; interval != 0 && (interval < minArchiveHeartbeat || interval > maxArchiveHeartbeat) {
		return fmt.Errorf("--heartbeat is %v, expected %v to %v", options.HeartbeatInterval, minArchiveHeartbeat, maxArchiveHeartbeat)
	}
	if options.SegmentDuration < time.Second {
		return fmt.Errorf("--file-interval is %v, expected at least 1s", options.SegmentDuration)
	}
	_, err := convertTimeout(options.Timeout)
	return err
}
