package main

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// defaultListedStripCount keeps the summary of a city, which has hundreds of junctions, on one screen.
const defaultListedStripCount = 12

func init() {
	topologyCommandConstructors = append(topologyCommandConstructors, newTopologyCheckCommand)
}

// topologyCheckReport is the output of 'sheaf topology check --json'.
type topologyCheckReport struct {
	Valid  bool               `json:"valid"`
	Errors []topology.Problem `json:"errors"`
	*topology.Summary
}

func newTopologyCheckCommand() *cobra.Command {
	var isJSON, listsAll bool
	command := &cobra.Command{
		Use:   "check FILE",
		Short: "Validate a topology, and report how well its tiles are connected",
		Long: "Validate a topology. Exit with 1 and list every error with its location, or with 0 and report the\n" +
			"spectral gap (λ₂) and the diameter, with and without shortcuts, of the whole and of each wide strip.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			output := command.OutOrStdout()
			compiled, err := topology.LoadTopology(arguments[0])
			if invalid, isInvalid := errors.AsType[*topology.ValidationError](err); isInvalid && isJSON {
				return errors.Join(fmt.Errorf("%s is not a valid topology", arguments[0]),
					writeTopologyReport(output, topologyCheckReport{Errors: invalid.Problems}))
			}
			if err != nil {
				return err
			}
			printWarnings(command.ErrOrStderr(), compiled.ListWarnings())
			if isJSON {
				return writeTopologyReport(output, topologyCheckReport{Valid: true, Summary: compiled.Summarize()})
			}
			return printTopologySummary(output, compiled.Summarize(), listsAll)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the summary, with every wide strip, or the errors as JSON")
	command.Flags().BoolVar(&listsAll, "all", false, "list every wide strip, not only the widest")
	return command
}

func writeTopologyReport(output io.Writer, report any) error {
	return printDocument(output, func(document io.Writer) error {
		return json.MarshalEncode(jsontext.NewEncoder(document, jsontext.WithIndent("  ")), report)
	})
}

func printTopologySummary(output io.Writer, summary *topology.Summary, listsAll bool) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "cluster %q, generation %d: valid, and every loop closes\n", summary.ClusterID, summary.Generation)
	fmt.Fprintf(table, "%d tiles, %d overlaps, %d strips, %d fields; %d nodes on %d machines",
		summary.TileCount, summary.OverlapCount, summary.StripCount, summary.FieldCount, summary.NodeCount, summary.MachineCount)
	if summary.SiteCount > 0 {
		fmt.Fprintf(table, " in %d sites", summary.SiteCount)
	}
	fmt.Fprintln(table)
	if summary.ComponentCount > 1 {
		fmt.Fprintf(table, "the tiles form %d separate components; the next two lines describe the largest, of %d tiles\n",
			summary.ComponentCount, summary.LargestComponentSize)
	}
	fmt.Fprintf(table, "overlaps alone:\tλ₂ %.4g,\tdiameter %d\n", summary.Lambda2, summary.Diameter)
	fmt.Fprintf(table, "with %d shortcuts:\tλ₂ %.4g,\tdiameter %d\n", summary.ShortcutCount, summary.Lambda2WithShortcuts, summary.DiameterWithShortcuts)

	strips := summary.WideStrips
	if !listsAll {
		strips = strips[:min(len(strips), defaultListedStripCount)]
	}
	if len(strips) > 0 {
		fmt.Fprintln(table, "\nwidest strips\ttiles\toverlaps\tdim H⁰\tdim H¹\tλ₂\tdiameter\tshortcuts\tλ₂ with\tdiameter with\tbroadcast hops")
	}
	for _, strip := range strips {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%d\t%.4g\t%d\t%d\t%.4g\t%d\t%d\n",
			strip.Name, strip.TileCount, strip.OverlapCount, strip.H0Dimension, strip.H1Dimension, strip.Lambda2, strip.Diameter,
			strip.ShortcutCount, strip.Lambda2WithShortcuts, strip.DiameterWithShortcuts, strip.BroadcastHops)
	}
	if omittedCount := len(summary.WideStrips) - len(strips); omittedCount > 0 {
		fmt.Fprintf(table, "and %d more (--all lists them)\n", omittedCount)
	}
	return table.Flush()
}
