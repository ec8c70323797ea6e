package main

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func init() {
	topologyCommandConstructors = append(topologyCommandConstructors, newTopologyCalibrateCommand)
}

func newTopologyCalibrateCommand() *cobra.Command {
	var flags readingFlags
	var usesReadings bool
	command := &cobra.Command{
		Use:   "calibrate (FILE | --readings)",
		Short: "Print a topology whose offsets close around every loop, or make the live readings agree",
		Long: "Print FILE with the nearest integer offsets that close around every loop. Its generation is not changed.\n" +
			"With --readings, print the next generation of a running cluster, with offsets that correct what 'sheaf disagreements'\n" +
			"finds. Either way, list what moved on standard error. A map with \"fixed\": true is kept.",
		Example: "  sheaf topology calibrate --readings > calibrated.json\n  sheaf topology apply calibrated.json",
		Args:    checkArgumentCount(0, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if usesReadings == (len(arguments) == 1) {
				return errors.New("expected exactly one of FILE and --readings, which takes the topology from the cluster")
			}
			if usesReadings {
				return calibrateFromReadings(command, &flags)
			}
			for _, name := range []string{"address", "topology", "window", "timeout", "field"} {
				if command.Flags().Changed(name) {
					return fmt.Errorf("--%s needs --readings", name)
				}
			}
			file, err := topology.Load(arguments[0])
			if err != nil {
				return err
			}
			adjustments, err := topology.Calibrate(file)
			if err != nil {
				return fmt.Errorf("%s: %w", arguments[0], err)
			}
			return printCalibration(command, file, adjustments)
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&usesReadings, "readings", false, "calibrate a running cluster by its tiles' readings")
	cobra.CheckErr(command.Flags().MarkHidden("json"))
	return command
}

func printCalibration(command *cobra.Command, file *topology.File, adjustments []topology.Adjustment) error {
	output := bufio.NewWriter(command.ErrOrStderr())
	for _, moved := range adjustments {
		fmt.Fprintf(output, "overlap %q, strip %q, field %q, tile %q: offset %d -> %d (%+d)\n",
			moved.Overlap, moved.Strip, moved.Field, moved.Tile, moved.OldOffset, moved.NewOffset, moved.NewOffset-moved.OldOffset)
	}
	fmt.Fprintf(output, "offsets moved: %d; every loop closes\n", len(adjustments))
	return errors.Join(output.Flush(), printDocument(command.OutOrStdout(), file.WriteWithBase))
}

func calibrateFromReadings(command *cobra.Command, flags *readingFlags) error {
	store, err := flags.connect(command.Context())
	if err != nil {
		return err
	}
	defer store.Close()
	current, err := store.GetTopologyFile(command.Context())
	if err != nil {
		return err
	}
	response, err := flags.getDisagreements(command, store, &sheafv1.GetDisagreementsRequest{IncludeAll: true})
	if err != nil {
		return err
	}
	if response.Generation != current.Generation {
		return fmt.Errorf("the readings are of generation %d, expected %d; repeat the command", response.Generation, current.Generation)
	}
	file, err := topology.Parse([]byte(topology.InsertBase(current.File, current.Generation)))
	if err != nil {
		return err
	}
	printMissingNodes(command.ErrOrStderr(), response)
	var corrections []topology.Correction
	for _, field := range response.Fields {
		corrections = append(corrections, createCorrection(command.ErrOrStderr(), field))
	}
	adjustments, skipped, err := topology.Correct(file, corrections)
	if err != nil {
		return err
	}
	for _, reason := range skipped {
		fmt.Fprintln(command.ErrOrStderr(), "not corrected:", reason)
	}
	if len(adjustments) > 0 {
		file.Generation++
	}
	return printCalibration(command, file, adjustments)
}

// createCorrection returns what field shows, and prints the reasons.
func createCorrection(output io.Writer, field *sheafv1.FieldDisagreements) topology.Correction {
	correction := topology.Correction{Field: field.Field, Biases: map[string]float64{}, Remainders: map[topology.Border]float64{}}
	for _, tile := range field.Tiles {
		if tile.Verdict == sheafv1.BiasVerdict_BIAS_VERDICT_BIASED {
			correction.Biases[tile.Tile] = tile.Bias
			fmt.Fprintf(output, "field %q: tile %q has a bias of %s\n", field.Field, tile.Tile, formatMeasurement(tile.Bias))
		}
	}
	for _, overlap := range field.Overlaps {
		correction.Remainders[topology.Border{Overlap: overlap.Overlap, Strip: overlap.Strip}] = overlap.Remainder
	}
	for _, overlap := range field.UnexplainedOverlaps {
		fmt.Fprintf(output, "field %q: overlap %q, strip %q differs by %s, and the data cannot decide which of its tiles is wrong\n",
			field.Field, overlap.Overlap, overlap.Strip, formatMeasurement(overlap.Remainder))
	}
	if field.PairCount == 0 || field.UndecidedTileCount > 0 {
		fmt.Fprintf(output, "field %q: pairs of readings: %d; undecided tiles: %d\n", field.Field, field.PairCount, field.UndecidedTileCount)
	}
	return correction
}
