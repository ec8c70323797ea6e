package main

import (
	"encoding/csv"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/testing/bench/trains"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/plot"
)

func newPlotTrainsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "plot-trains FILE...",
		Short:   "Draw the outputs of 'sheaf bench trains' as SVG, with one line for each file",
		Example: "  sheaf-experiment plot-trains before.csv after.csv > growth.svg",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			var charts []plot.Chart
			for _, figure := range []struct {
				title, column string
				axis          plot.Axis
			}{
				{"Resident memory of all nodes", "memory_mb", plot.Axis{Label: "MB"}},
				{"Disk of all nodes", "disk_mb", plot.Axis{Label: "MB"}},
				{"Write-to-agreed of a handover, p99", "p99_ms", plot.Axis{Label: "ms", IsLogarithmic: true}},
			} {
				chart := plot.Chart{Title: figure.title, X: plot.Axis{Label: "seconds"}, Y: figure.axis}
				for _, path := range paths {
					points, err := readTrainsColumn(path, figure.column)
					if err != nil {
						return err
					}
					chart.Series = append(chart.Series, plot.Series{Name: strings.TrimSuffix(filepath.Base(path), ".csv"), Points: points})
				}
				charts = append(charts, chart)
			}
			return plot.Write(command.OutOrStdout(), charts...)
		},
	}
}

// readTrainsColumn returns a column against the run time. An empty value is NaN.
func readTrainsColumn(path, column string) (points []plot.Point, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(rows) == 0 || strings.Join(rows[0], ",") != trains.SampleHeader {
		return nil, fmt.Errorf("%s: expected the header %q", path, trains.SampleHeader)
	}
	for _, row := range rows[1:] {
		point, valueError := plot.Point{Y: math.NaN()}, error(nil)
		if text := row[slices.Index(rows[0], column)]; text != "" {
			point.Y, valueError = strconv.ParseFloat(text, 64)
		}
		if point.X, err = strconv.ParseFloat(row[0], 64); err != nil || valueError != nil {
			return nil, fmt.Errorf("%s: %w", path, errors.Join(err, valueError))
		}
		points = append(points, point)
	}
	return points, nil
}
