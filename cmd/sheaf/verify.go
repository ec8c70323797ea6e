package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/testing/verify"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/check"
	"github.com/sarnhold-transit/sheafstore/internal/testing/verify/history"
)

// defaultAttachedTileCount spreads a run over a few dozen machines and keeps its probes to at most 3,600 a second.
const defaultAttachedTileCount = 48

func init() { commandConstructors = append(commandConstructors, newVerifyCommand) }

func newVerifyCommand() *cobra.Command {
	options := verify.NewOptions()
	var asJSON bool
	command := &cobra.Command{
		Use:   "verify",
		Short: "Check the promises from outside, under load and faults",
		Long: `Verify starts a cluster of real processes, loads it, injects faults, records every request,
response and watch event, and checks the record against the promises. It exits 0 only if it
finds no violation.

With --topology it attaches to an existing cluster instead and injects nothing. It writes keys
that begin with "verify-" into that cluster's strips, and leaves them there.`,
		Example: `  sheaf verify --duration 30s
  sheaf verify --faults degraded --duration 5m --history run.history
  sheaf verify --topology city.json --credentials secrets --duration 10m`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if !command.Flags().Changed("seed") {
				options.Seed = uint64(rand.Uint32())
			}
			if options.TopologyPath != "" && !command.Flags().Changed("tiles") {
				options.TileCount = defaultAttachedTileCount
			}
			if options.TopologyPath != "" && !command.Flags().Changed("purge-delay") {
				options.PurgeDelay = 0
			}
			if options.SiteCount > 0 && !command.Flags().Changed("machines") {
				options.MachineCount = options.SiteCount * verify.MinMachinesPerSite
			}
			if options.BinaryPath == "" {
				if options.BinaryPath, err = os.Executable(); err != nil {
					return fmt.Errorf("find the sheaf binary; set --binary: %w", err)
				}
			}
			options.CredentialsDirectory = credentialsDirectory
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			report, err := verify.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return printVerdict(command.OutOrStdout(), report, asJSON)
		},
	}
	command.PersistentFlags().BoolVar(&asJSON, "json", false, "print the report as JSON")
	flags := command.Flags()
	flags.DurationVar(&options.Duration, "duration", options.Duration, "how long to apply load and faults")
	flags.Uint64Var(&options.Seed, "seed", 0, "seed of the topology, the faults and the load (default random)")
	flags.StringSliceVar(&options.Faults, "faults", options.Faults, "faults to inject: "+strings.Join(verify.ListFaultNames(), ", "))
	flags.StringVar(&options.BinaryPath, "binary", "", "sheaf binary to start nodes from (default this one)")
	flags.StringVar(&options.PreviousBinaryPath, "previous-binary", "",
		"sheaf binary of the previous release: mix it with --binary, change machines' releases, and finalize after 3/4 of the run")
	flags.IntVar(&options.TileCount, "tiles", options.TileCount,
		fmt.Sprintf("number of tiles; with --topology, the most to use, and %d unless set", defaultAttachedTileCount))
	flags.IntVar(&options.NodeCount, "nodes", options.NodeCount, "number of node processes")
	flags.IntVar(&options.MachineCount, "machines", options.MachineCount, "number of failure domains")
	flags.IntVar(&options.SiteCount, "sites", 0, "number of sites, 0 or at least 3; each has two machines unless --machines is set")
	registerSiteRoundTripsFlag(flags, &options.SiteRoundTrips)
	flags.DurationVar(&options.RepairDelay, "repair-delay", options.RepairDelay, "the nodes' --repair-delay")
	flags.DurationVar(&options.PurgeDelay, "purge-delay", options.PurgeDelay,
		"the nodes' --purge-delay; with --topology, set it to require that the deleted keys are purged")
	flags.Float64Var(&options.Load.WritesPerSecond, "write-rate", options.Load.WritesPerSecond, "write requests per second, at most")
	flags.Float64Var(&options.Load.ReadsPerSecond, "read-rate", options.Load.ReadsPerSecond, "reads per second, at most, not counting follow-up reads")
	flags.Float64Var(&options.Load.BusiestWritesPerSecond, "busiest-rate", 0, "further writes per second to one overlap, half from each side, with a read for every six")
	flags.IntVar(&options.Load.KeysPerStrip, "keys", options.Load.KeysPerStrip, "keys per strip")
	flags.IntVar(&options.Load.WatchersPerTile, "watchers", options.Load.WatchersPerTile, "watch streams per tile")
	flags.DurationVar(&options.Load.HeartbeatInterval, "heartbeat", options.Load.HeartbeatInterval, "heartbeat interval of the watch streams")
	flags.DurationVar(&options.HealTimeout, "heal-timeout", options.HealTimeout, "how long the cluster may take to recover or converge")
	flags.StringVar(&options.HistoryPath, "history", "", "save the history in this file")
	flags.StringVar(&options.TopologyPath, "topology", "", "attach to the running cluster with this topology file")
	command.MarkFlagsMutuallyExclusive("sites", "previous-binary")
	for _, localOnly := range []string{
		"faults", "binary", "previous-binary", "nodes", "machines", "sites", "repair-delay", "busiest-rate", siteRoundTripsFlagName,
	} {
		command.MarkFlagsMutuallyExclusive("topology", localOnly)
	}
	command.AddCommand(&cobra.Command{
		Use:   "check FILE",
		Short: "Check a saved history again",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			report, err := verify.CheckHistory(arguments[0])
			if err != nil {
				return err
			}
			return printVerdict(command.OutOrStdout(), report, asJSON)
		},
	}, &cobra.Command{
		Use:   "dump FILE",
		Short: "Print a saved history as JSON, one record per line",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return dumpHistory(command.OutOrStdout(), arguments[0])
		},
	})
	return command
}

// printVerdict prints report, and returns an error if it has a violation.
func printVerdict(output io.Writer, report *check.Report, asJSON bool) (err error) {
	if asJSON {
		err = json.NewEncoder(output).Encode(report)
	} else {
		err = report.WriteText(output)
	}
	if count := report.CountViolations(); err == nil && count > 0 {
		return fmt.Errorf("verify found %d violations with seed %d", count, report.Seed)
	}
	return err
}

func dumpHistory(output io.Writer, path string) error {
	file, err := history.Open(path)
	if err != nil {
		return err
	}
	buffer := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffer)
	encodeErr := encoder.Encode(file.Header)
	scanErr := file.Scan(func(record *history.Record) {
		if encodeErr == nil {
			encodeErr = encoder.Encode(record)
		}
	})
	return errors.Join(scanErr, encodeErr, buffer.Flush())
}
