package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/platform/atomicfile"
)

func init() { commandConstructors = append(commandConstructors, newChangesCommand) }

// cursorSaveInterval bounds the changes that the next run repeats if this one is killed.
const cursorSaveInterval = time.Second

var (
	errCaughtUp           = errors.New("every tile has caught up")
	errInterruptedCatchUp = errors.New("--until-now was interrupted before every tile had caught up, so the output is incomplete")
)

func newChangesCommand() *cobra.Command {
	var flags clientFlags
	var cursors cursorFile
	var stopsWhenCaughtUp bool
	request := new(sheafv1.StreamChangesRequest)
	command := &cobra.Command{
		Use:   "changes [TILE...]",
		Short: "Follow every committed write of some tiles, or of all",
		Long: "Print each committed request of the tiles, in each tile's order, from the oldest retained one until interrupted.\n" +
			"A line has the time, tile, position, token, strip, field, key, value and version of one write or expiry.\n\n" +
			"The command follows failovers and moves. With --cursor-file, the next run continues where this one has ended; after a kill\n" +
			"it repeats up to a second of changes, with the same positions. It fails if changes are missing, unless --allow-gaps is set.\n" +
			"If the output is a file, it is synced before each update of the cursors. The reader of a pipe may lose what it has not synced.\n\n" +
			"A tile retains its changes from the first time that they are read, for the nodes' --change-retention. One that an apply\n" +
			"has added or labelled retains them from then on.",
		Example:           "  sheaf changes west --until-now\n  sheaf changes --cursor-file cursors.json --json >> changes.jsonl",
		ValidArgsFunction: flags.completeArguments(listTileNames),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Tiles, cursors.output = arguments, findRegularFile(command.OutOrStdout())
			if err := cmp.Or(endPartialLine(cursors.output), cursors.load(request)); err != nil {
				return err
			}
			ctx := command.Context()
			store, err := flags.connect(ctx)
			if err != nil {
				return err
			}
			defer store.Close()
			printer := changePrinter{output: command.OutOrStdout(), warnings: command.ErrOrStderr(), printsJSON: flags.printsJSON}
			err = store.StreamChanges(ctx, request, func(response *sheafv1.StreamChangesResponse) error {
				if err := printer.printResponse(response); err != nil {
					return err
				}
				if err := cursors.advance(response); err != nil || !stopsWhenCaughtUp || response.BehindTileCount > 0 {
					return err
				}
				return errCaughtUp
			})
			if stopsWhenCaughtUp && ctx.Err() != nil && !errors.Is(err, errCaughtUp) {
				return errors.Join(errInterruptedCatchUp, cursors.save())
			}
			return errors.Join(explainChangesError(ctx, err, request.Tiles, &cursors), cursors.save())
		},
	}
	flags.register(command)
	command.Flags().StringVar(&cursors.path, "cursor-file", "", "`file` from which to resume, and which is kept up to date; created if missing")
	command.Flags().StringSliceVar(&cursors.droppedTiles, "drop-cursor", nil, "`tiles` whose cursors to delete from --cursor-file, as after their removal")
	command.Flags().BoolVar(&request.FromNow, "from-now", false, "begin with the next change, unless --cursor-file has cursors")
	command.Flags().BoolVar(&stopsWhenCaughtUp, "until-now", false, "exit after the changes that were committed before the start")
	command.Flags().BoolVar(&request.AllowGaps, "allow-gaps", false, "report missing changes, and continue with the oldest retained one")
	return command
}

func explainChangesError(ctx context.Context, err error, namedTiles []string, cursors *cursorFile) error {
	switch {
	case ctx.Err() != nil || errors.Is(err, errCaughtUp):
		return nil
	case connect.CodeOf(err) == connect.CodeOutOfRange:
		return fmt.Errorf("%w\nPass --allow-gaps to continue. The nodes' --change-retention and --change-retention-bytes limit a stop", err)
	case connect.CodeOf(err) != connect.CodeNotFound:
		return err
	}
	isInError := func(tile string) bool { return strings.Contains(err.Error(), fmt.Sprintf("tile %.80q", tile)) }
	var steps []string
	if index := slices.IndexFunc(namedTiles, isInError); index >= 0 {
		steps = append(steps, fmt.Sprintf("omit %q from the arguments", namedTiles[index]))
	}
	switch cursorTiles := slices.Collect(maps.Keys(cursors.content.Cursors)); {
	case !slices.ContainsFunc(cursorTiles, isInError):
	case len(cursorTiles) == 1 && len(namedTiles) == 0:
		steps = append(steps, "pass --allow-gaps")
	default:
		steps = append(steps, "pass --drop-cursor TILE, which still fails at any other gap")
	}
	if len(steps) == 0 {
		return err
	}
	return fmt.Errorf("%w\nTo continue without that tile, %s", err, strings.Join(steps, ", and "))
}

// cursorFile holds a sheaf.v1.StreamChangesRequest in JSON that has only cursors. Without a path, it does nothing.
type cursorFile struct {
	path string
	// output is nil unless the changes go to a regular file. No cursor may become durable before them.
	output *os.File
	// droppedTiles lists those whose cursors load deletes.
	droppedTiles []string
	// hasNamedTiles keeps the cursor of a removed tile, with which the next run covers a tile that is added under its name.
	hasNamedTiles bool
	// isLastTileRemoved reports that the only cursor is of a removed tile. It stays until another arrives, since a file without
	// cursors begins a new stream.
	isLastTileRemoved bool
	content           sheafv1.StreamChangesRequest
	isUnsaved         bool
	savedAt           time.Time
}

// load sets the cursors of request. It creates a missing file, so that a wrong path fails before anything is printed.
func (f *cursorFile) load(request *sheafv1.StreamChangesRequest) error {
	if f.path == "" && len(f.droppedTiles) > 0 {
		return errors.New("--drop-cursor needs --cursor-file")
	}
	if f.path == "" {
		return nil
	}
	f.hasNamedTiles = len(request.Tiles) > 0
	data, err := os.ReadFile(f.path)
	if err == nil && len(data) > 0 {
		err = protojson.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &f.content)
	}
	f.isUnsaved = errors.Is(err, fs.ErrNotExist)
	if err != nil && !f.isUnsaved {
		return fmt.Errorf("--cursor-file %s: %w", f.path, err)
	}
	if f.content.Cursors == nil {
		f.content.Cursors = map[string][]byte{}
	}
	// A tile that was added since the last run must not begin with its next change.
	hadCursors := len(f.content.Cursors) > 0
	request.Cursors, request.FromNow = f.content.Cursors, request.FromNow && !hadCursors
	for _, tile := range f.droppedTiles {
		delete(f.content.Cursors, tile)
		f.isUnsaved = true
	}
	for tile := range f.content.Cursors {
		if f.hasNamedTiles && tile != "" && !slices.Contains(request.Tiles, tile) {
			return fmt.Errorf("--cursor-file %s has a cursor of tile %q, which the arguments lack; name that tile, or pass --drop-cursor %s", f.path, tile, tile)
		}
	}
	// Only a cursor tells the nodes which tiles have been added since the last run.
	if hadCursors && len(f.content.Cursors) == 0 && len(request.Tiles) == 0 && !request.AllowGaps {
		return errors.New("--drop-cursor would leave no cursor, so the gaps of added tiles would not be noticed; pass --allow-gaps instead, " +
			"which reports each gap")
	}
	return f.save()
}

// advance follows the output of response.
func (f *cursorFile) advance(response *sheafv1.StreamChangesResponse) error {
	if f.path == "" {
		return nil
	}
	previousCount := len(f.content.Cursors)
	for _, part := range response.Tiles {
		f.isUnsaved = true
		switch isRemoved := part.Gap == sheafv1.Gap_GAP_TILE_REMOVED; {
		case !isRemoved && f.isLastTileRemoved:
			f.content.Cursors, f.isLastTileRemoved = map[string][]byte{part.Tile: part.Cursor}, false
		case !isRemoved:
			f.content.Cursors[part.Tile] = part.Cursor
		case f.hasNamedTiles:
		case len(f.content.Cursors) == 1 && f.content.Cursors[part.Tile] != nil:
			f.isLastTileRemoved = true
		default:
			delete(f.content.Cursors, part.Tile)
		}
	}
	hasBecomeComplete := previousCount < len(f.content.Cursors) && len(f.content.Cursors) >= int(response.TileCount)
	if previousCount > 0 && !hasBecomeComplete && time.Since(f.savedAt) < cursorSaveInterval {
		return nil
	}
	return f.save()
}

func (f *cursorFile) save() error {
	if !f.isUnsaved {
		return nil
	}
	// A second sync could succeed although the pages of the first are lost, so a failure must end the saving.
	f.isUnsaved, f.savedAt = false, time.Now()
	if f.output != nil {
		if err := f.output.Sync(); err != nil && !errors.Is(err, syscall.EINVAL) {
			return fmt.Errorf("sync the output before --cursor-file: %w", err)
		}
	}
	err := atomicfile.Replace(f.path, func(output io.Writer) error { return printMessageJSON(output, &f.content) })
	if err != nil {
		return fmt.Errorf("--cursor-file: %w", err)
	}
	return nil
}
