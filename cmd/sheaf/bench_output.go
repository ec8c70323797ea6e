package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
)

// benchOutputFlags holds the flags that bench and bench merge share.
type benchOutputFlags struct {
	printsJSON bool
	table      bench.TableOptions
	outputPath string
}

func (f *benchOutputFlags) register(flags *pflag.FlagSet) {
	flags.BoolVar(&f.printsJSON, "json", false, "print JSON instead of the table")
	flags.BoolVar(&f.table.IncludesTimeline, "timeline", false, "add one row for each second, with the nodes' CPU and traffic")
	flags.Func("interval", "add one row for the measured seconds `START-END`; repeatable", func(text string) error {
		interval, err := bench.ParseInterval(text)
		f.table.Intervals = append(f.table.Intervals, interval)
		return err
	})
	flags.BoolVar(&f.table.IncludesTail, "tail", false, "add the machines and tiles that have the most writes above the p99 of write-to-agreed")
	flags.StringVar(&f.outputPath, "output", "", "also write the JSON to this `file`")
}

// printResult returns an error if the result has a violation.
func (f *benchOutputFlags) printResult(command *cobra.Command, result *bench.Result) (err error) {
	if f.printsJSON {
		err = result.WriteJSON(command.OutOrStdout())
	} else {
		err = result.WriteTable(command.OutOrStdout(), f.table)
	}
	if f.outputPath != "" {
		file, createError := os.Create(f.outputPath)
		if createError != nil {
			return errors.Join(err, createError, result.Err())
		}
		err = errors.Join(err, result.WriteJSON(file), file.Close())
	}
	return errors.Join(err, result.Err())
}
