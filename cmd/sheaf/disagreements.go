package main

import (
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func init() { commandConstructors = append(commandConstructors, newDisagreementsCommand) }

// readingFlags holds the flags of the commands that call GetDisagreements.
type readingFlags struct {
	clientFlags
	window, timeout time.Duration
	field           string
}

func (f *readingFlags) register(command *cobra.Command) {
	f.clientFlags.register(command)
	command.Flags().DurationVar(&f.window, "window", 5*time.Minute, "compare the readings of this much recent time, from 1s to 1h")
	command.Flags().DurationVar(&f.timeout, "timeout", time.Second, "leave out a node that is silent for this long, at most 10s")
	command.Flags().StringVar(&f.field, "field", "", `compare only this field (default all with "supersedes": "own")`)
}

// getDisagreements completes request from the flags, and sends it.
func (f *readingFlags) getDisagreements(
	command *cobra.Command, store *client.Client, request *sheafv1.GetDisagreementsRequest,
) (*sheafv1.GetDisagreementsResponse, error) {
	if f.window < time.Second || f.window > time.Hour {
		return nil, fmt.Errorf("--window is %v, expected 1s to 1h", f.window)
	}
	if f.timeout < time.Millisecond || f.timeout > 10*time.Second {
		return nil, fmt.Errorf("--timeout is %v, expected 1ms to 10s", f.timeout)
	}
	request.WindowMs, request.TimeoutMs, request.Field = uint32(f.window.Milliseconds()), uint32(f.timeout.Milliseconds()), f.field
	response, err := store.GetDisagreements(command.Context(), request)
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return nil, fmt.Errorf("%w\nThe node runs the previous release; upgrade every machine, then run 'sheaf cluster finalize-upgrade'", err)
	}
	if err == nil && len(response.Fields) == 0 {
		return nil, errors.New(`the cluster has no readings to compare: expected an integer or number field with "supersedes": "own"`)
	}
	return response, err
}

func newDisagreementsCommand() *cobra.Command {
	var flags readingFlags
	request := new(sheafv1.GetDisagreementsRequest)
	command := &cobra.Command{
		Use:   "disagreements",
		Short: "Rank the borders whose tiles read different values, and name the biased tiles",
		Long: "Compare the two tiles' readings on each overlap, for the fields with \"supersedes\": \"own\". Print the overlaps that\n" +
			"differ most, the tiles whose bias explains that, and what no bias explains. Values are in the field's own unit.\n" +
			"'sheaf topology calibrate --readings' proposes the offsets that correct them.",
		Example: "  sheaf disagreements --field position --window 10m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if request.Limit == 0 {
				return errors.New("--limit is 0, expected at least 1")
			}
			store, err := flags.connect(command.Context())
			if err != nil {
				return err
			}
			defer store.Close()
			response, err := flags.getDisagreements(command, store, request)
			if err != nil {
				return err
			}
			if flags.printsJSON {
				return printMessageJSON(command.OutOrStdout(), response)
			}
			return printDisagreements(command.OutOrStdout(), response, request.IncludeAll)
		},
	}
	flags.register(command)
	command.Flags().Uint32Var(&request.Limit, "limit", 10, "number of rows in each table")
	command.Flags().BoolVar(&request.IncludeAll, "all", false, "list every tile and overlap that has readings to compare")
	command.MarkFlagsMutuallyExclusive("limit", "all")
	return command
}

var verdictTexts = map[sheafv1.BiasVerdict]string{
	sheafv1.BiasVerdict_BIAS_VERDICT_UNBIASED:         "unbiased",
	sheafv1.BiasVerdict_BIAS_VERDICT_BIASED:           "biased",
	sheafv1.BiasVerdict_BIAS_VERDICT_TOO_FEW_READINGS: "cannot decide: too few readings of the same moment",
	sheafv1.BiasVerdict_BIAS_VERDICT_NO_MAJORITY:      "cannot decide: no majority agrees, so only differences of biases are known",
	sheafv1.BiasVerdict_BIAS_VERDICT_SHIFTED_GROUP:    "cannot decide: a whole group is shifted, or a map beside it is wrong",
	sheafv1.BiasVerdict_BIAS_VERDICT_INCONSISTENT:     "cannot decide: its overlaps contradict each other",
}

// formatMeasurement prints four significant digits, and no exponent for a usual value.
func formatMeasurement(value float64) string {
	switch magnitude := math.Abs(value); {
	case magnitude < 1e-6:
		return "0"
	case magnitude >= 1000 && magnitude < 1e15:
		return strconv.FormatFloat(value, 'f', 0, 64)
	default:
		return strconv.FormatFloat(value, 'g', 4, 64)
	}
}

func printMissingNodes(output io.Writer, response *sheafv1.GetDisagreementsResponse) {
	if len(response.UnreachableNodes) > 0 {
		fmt.Fprintf(output, "no report from nodes: %s\n", escapeText(strings.Join(response.UnreachableNodes, ", ")))
	}
	if response.MissingTileCount > 0 {
		fmt.Fprintf(output, "tiles without a report: %d; the overlaps between two of them are missing\n", response.MissingTileCount)
	}
}

func printDisagreements(output io.Writer, response *sheafv1.GetDisagreementsResponse, includesAll bool) error {
	printMissingNodes(output, response)
	window := time.Duration(response.WindowMs) * time.Millisecond
	for index, field := range response.Fields {
		if index > 0 {
			fmt.Fprintln(output)
		}
		if field.PairCount == 0 {
			fmt.Fprintf(output, "field %q: cannot decide: no key was read by both tiles of an overlap in %v\n", field.Field, window)
			continue
		}
		noise := "unknown"
		if field.Noise != nil {
			noise = formatMeasurement(*field.Noise)
		}
		fmt.Fprintf(output, "field %q over %v: pairs of readings %d, noise %s, energy %s, of which no bias explains %s (dim H¹ %d)\n",
			field.Field, window, field.PairCount, noise, formatMeasurement(field.Energy), formatMeasurement(field.UnexplainedEnergy), field.LoopCount)
		if err := errors.Join(printBiases(output, field, includesAll), printBorders(output, field)); err != nil {
			return err
		}
	}
	return nil
}

func printBiases(output io.Writer, field *sheafv1.FieldDisagreements, includesAll bool) error {
	fmt.Fprintf(output, "\nTiles: %d biased and %d undecided of %d.", field.BiasedTileCount, field.UndecidedTileCount, field.TileCount)
	if field.GaugeCount > 0 {
		fmt.Fprintf(output, " A bias that all connected tiles share cannot be seen (dim H⁰ %d).", field.GaugeCount)
	}
	fmt.Fprintln(output)
	rows := [][]string{{"TILE", "BIAS", "ERROR", "VERDICT"}}
	for _, tile := range field.Tiles {
		standardError := absentText
		if tile.StandardError > 0 {
			standardError = "±" + formatMeasurement(tile.StandardError)
		}
		if includesAll || tile.Verdict != sheafv1.BiasVerdict_BIAS_VERDICT_UNBIASED {
			rows = append(rows, []string{tile.Tile, formatMeasurement(tile.Bias), standardError, verdictTexts[tile.Verdict]})
		}
	}
	if len(rows) == 1 {
		return nil
	}
	return printRows(output, rows)
}

func printBorders(output io.Writer, field *sheafv1.FieldDisagreements) error {
	printTable := func(overlaps []*sheafv1.OverlapDisagreement) error {
		rows := [][]string{{"OVERLAP", "STRIP", "PAIRS", "SKEW", "RMS", "MEAN", "UNEXPLAINED", "REMAINDER"}}
		for _, overlap := range overlaps {
			skew := time.Duration(overlap.SkewMs * float64(time.Millisecond)).Round(time.Millisecond)
			row := []string{overlap.Overlap, overlap.Strip, strconv.FormatUint(overlap.PairCount, 10), skew.String()}
			values := []float64{overlap.Rms, overlap.Mean, overlap.Unexplained, overlap.Remainder}
			rows = append(rows, append(row, mapToStrings(values, formatMeasurement)...))
		}
		return printRows(output, rows)
	}
	fmt.Fprintf(output, "\nOverlaps: %d of %d differ by more than the tolerance of %s.\n",
		field.DisagreeingOverlapCount, field.OverlapCount, formatMeasurement(field.Tolerance))
	if err := printTable(field.Overlaps); err != nil || field.UnexplainedOverlapCount == 0 {
		return err
	}
	fmt.Fprintf(output, "\nOverlaps that no biased tile explains: %d.\n", field.UnexplainedOverlapCount)
	return printTable(field.UnexplainedOverlaps)
}
