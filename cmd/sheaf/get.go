package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

func init() { commandConstructors = append(commandConstructors, newGetCommand) }

var errReadUnsettled = errors.New("the result is not agreed (--require-agreed)")

type getFlags struct {
	clientFlags
	overlap        string
	session        string
	atVersion      uint64
	isLocal        bool
	allowsStale    bool
	requiresAgreed bool
	timeout        time.Duration
}

func newGetCommand() *cobra.Command {
	var flags getFlags
	command := &cobra.Command{
		Use:   "get TILE [STRIP [FIELD KEY]]",
		Short: "Read a tile, a strip, a key or an overlap, and show whether the neighbours agree",
		Example: "  sheaf get central\n" +
			"  sheaf get central west-tunnel position train-7\n" +
			"  sheaf get central --overlap west-central --require-agreed",
		Args:              checkArgumentCount(1, 2, 4),
		ValidArgsFunction: flags.completeArguments(listTileNames, nil, listFieldNames),
		RunE: func(command *cobra.Command, arguments []string) error {
			if flags.overlap != "" && len(arguments) > 1 {
				return errors.New("--overlap reads a whole overlap and takes only the argument TILE")
			}
			if flags.atVersion != 0 && flags.overlap == "" {
				return errors.New("--at-version needs --overlap")
			}
			timeoutMs, err := convertTimeout(flags.timeout)
			if err != nil {
				return err
			}
			store, err := flags.connect(command.Context())
			if err != nil {
				return err
			}
			defer store.Close()
			read := flags.readTile
			if flags.overlap != "" {
				read = flags.readOverlap
			}
			isAgreed, err := read(command.Context(), command.OutOrStdout(), store, arguments, timeoutMs)
			if err == nil && flags.requiresAgreed && !isAgreed {
				return errReadUnsettled
			}
			return err
		},
	}
	flags.register(command)
	command.Flags().StringVar(&flags.overlap, "overlap", "", "read this overlap of the tile, with its values in both coordinates")
	command.Flags().Uint64Var(&flags.atVersion, "at-version", 0, "read a version of the overlap that was agreed in the last 5 s")
	command.Flags().BoolVar(&flags.isLocal, "local", false, "ask no neighbour; no shared cell is then settled")
	command.Flags().StringVar(&flags.session, "session", "", "see the write for which put --json printed this session, even at an owner that is cut off")
	command.Flags().BoolVar(&flags.allowsStale, "allow-stale", false, "if no confirmed owner answers, show what any reachable replica has, unsettled")
	command.Flags().BoolVar(&flags.requiresAgreed, "require-agreed", false, "exit with status 1 unless everything read is agreed")
	command.Flags().DurationVar(&flags.timeout, "timeout", 100*time.Millisecond, "time to wait for agreement")
	command.MarkFlagsMutuallyExclusive("overlap", "local")
	command.MarkFlagsMutuallyExclusive("at-version", "require-agreed")
	acceptNegativeNumbers(command)
	return command
}

func (f *getFlags) readOverlap(ctx context.Context, output io.Writer, store *client.Client, arguments []string, timeoutMs uint32) (isAgreed bool, err error) {
	response, err := store.ReadOverlap(ctx, &sheafv1.ReadOverlapRequest{
		Tile: arguments[0], Overlap: f.overlap, TimeoutMs: timeoutMs, AtVersion: f.atVersion, Session: f.session, AllowStale: f.allowsStale,
	})
	if err != nil {
		return false, err
	}
	isAgreed = response.Status == sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED
	sortCells(response.Cells)
	if f.printsJSON {
		return isAgreed, printMessageJSON(output, response)
	}
	fmt.Fprintf(output, "%s: %s, residual %s\n\n", escapeText(f.overlap), formatOverlapOutcome(response), formatResidual(response.Residual))
	return isAgreed, printCells(output, response.Cells, "OVERLAP VALUE", func(cell *sheafv1.Cell) string {
		return formatCellValue(cell.OverlapValue, cell.Deleted)
	})
}

func (f *getFlags) readTile(ctx context.Context, output io.Writer, store *client.Client, arguments []string, timeoutMs uint32) (isAgreed bool, err error) {
	request := &sheafv1.ReadTileRequest{Tile: arguments[0], TimeoutMs: timeoutMs, Local: f.isLocal, Session: f.session, AllowStale: f.allowsStale}
	switch len(arguments) {
	case 2:
		request.Strips = arguments[1:]
	case 4:
		request.Keys = []*sheafv1.CellKey{{Strip: arguments[1], Field: arguments[2], Key: arguments[3]}}
	}
	response, err := store.ReadTile(ctx, request)
	if err != nil {
		return false, err
	}
	isAgreed = !slices.ContainsFunc(response.Cells, func(cell *sheafv1.Cell) bool { return !cell.Settled }) &&
		!slices.ContainsFunc(response.Overlaps, func(state *sheafv1.OverlapState) bool {
			return state.Status != sheafv1.OverlapStatus_OVERLAP_STATUS_AGREED
		})
	if f.requiresAgreed && len(response.Cells)+len(response.Overlaps) == 0 && (request.AllowStale || request.Session != "") {
		// An empty result carries no status, so only a confirmed owner can show that it is current.
		request.AllowStale, request.Session = false, ""
		confirmed, err := store.ReadTile(ctx, request)
		isAgreed = err == nil && len(confirmed.Cells)+len(confirmed.Overlaps) == 0
	}
	sortCells(response.Cells)
	if f.printsJSON {
		return isAgreed, printMessageJSON(output, response)
	}
	err = printCells(output, response.Cells, "SETTLED", func(cell *sheafv1.Cell) string { return formatYesNo(cell.Settled) })
	if err != nil || len(response.Overlaps) == 0 {
		return isAgreed, err
	}
	fmt.Fprintln(output)
	return isAgreed, printOverlapStates(output, "OVERLAP", response.Overlaps)
}
