package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/server/codec"
)

// unreachableWarningDelay outlasts a failover.
const unreachableWarningDelay = 2 * time.Second

var gapDescriptions = map[sheafv1.Gap]string{
	sheafv1.Gap_GAP_BEFORE_START:  "its first changes are no longer retained",
	sheafv1.Gap_GAP_TRIMMED:       "changes are missing, because those after the cursor are no longer retained",
	sheafv1.Gap_GAP_OTHER_HISTORY: "changes may be missing or repeated, because the cursor is of another history",
	sheafv1.Gap_GAP_TILE_REMOVED:  "it has been removed from the topology or from the token's scope, with any changes that were not printed",
}

// changePrinter writes each response at once, since a table for each would not keep up with a city.
type changePrinter struct {
	output, warnings io.Writer
	printsJSON       bool
	buffer, encoded  []byte
	// linePrefix has the columns that the lines of one change share.
	linePrefix []byte
	// hasWarnedOfStart keeps a cluster's tiles from giving the same warning each.
	hasWarnedOfStart bool
	// unreachableSince is zero while every tile has an owner in reach.
	unreachableSince       time.Time
	hasWarnedOfUnreachable bool
}

func (p *changePrinter) printResponse(response *sheafv1.StreamChangesResponse) (err error) {
	p.warnOfUnreachableTiles(response.UnreachableTileCount)
	p.buffer = p.buffer[:0]
	for _, part := range response.Tiles {
		p.warnOfGap(part)
		if !p.printsJSON {
			p.appendLines(part)
		} else if err := p.appendJSON(part); err != nil {
			return err
		}
	}
	if len(p.buffer) > 0 {
		_, err = p.output.Write(p.buffer)
	}
	return err
}

func (p *changePrinter) warnOfUnreachableTiles(tileCount uint32) {
	switch {
	case tileCount == 0:
		p.unreachableSince, p.hasWarnedOfUnreachable = time.Time{}, false
	case p.unreachableSince.IsZero():
		p.unreachableSince = time.Now()
	case !p.hasWarnedOfUnreachable && time.Since(p.unreachableSince) > unreachableWarningDelay:
		p.hasWarnedOfUnreachable = true
		fmt.Fprintf(p.warnings, "warning: waiting for the owners of %d of the tiles; see 'sheaf status'\n", tileCount)
	}
}

func (p *changePrinter) warnOfGap(part *sheafv1.TileChanges) {
	isStart := part.Gap == sheafv1.Gap_GAP_BEFORE_START
	if part.Gap == sheafv1.Gap_GAP_UNSPECIFIED || isStart && p.hasWarnedOfStart {
		return
	}
	description := gapDescriptions[part.Gap]
	if isStart {
		p.hasWarnedOfStart, description = true, description+"; other tiles may lack theirs too"
	}
	fmt.Fprintf(p.warnings, "warning: tile %q: %s\n", part.Tile, description)
}

// appendJSON transcodes the wire format, which takes a fraction of the time of protojson.
func (p *changePrinter) appendJSON(part *sheafv1.TileChanges) (err error) {
	p.encoded, err = proto.MarshalOptions{}.MarshalAppend(p.encoded[:0], part)
	if err != nil {
		return err
	}
	start := len(p.buffer)
	p.buffer, err = codec.AppendJSON(p.buffer, part, p.encoded)
	if err != nil {
		return err
	}
	if line := p.buffer[start:]; !isPrintableASCII(line) {
		p.buffer = append(p.buffer[:start], escapeJSON(string(line))...)
	}
	p.buffer = append(p.buffer, '\n')
	return nil
}

func isPrintableASCII(text []byte) bool {
	for _, character := range text {
		if character < ' ' || character > '~' {
			return false
		}
	}
	return true
}

// appendLines separates the columns by tabs, which escapeText keeps out of them.
func (p *changePrinter) appendLines(part *sheafv1.TileChanges) {
	tile := escapeText(part.Tile)
	for _, change := range part.Changes {
		prefix := time.UnixMicro(int64(change.Time)).UTC().AppendFormat(p.linePrefix[:0], "2006-01-02T15:04:05.000Z")
		prefix = strconv.AppendUint(append(append(append(prefix, '\t'), tile...), '\t'), change.Position, 10)
		p.linePrefix = append(append(prefix, '\t'), escapeText(cmp.Or(change.Token, absentText))...)
		for _, write := range change.Writes {
			p.appendLine(tile, write, formatCellValue(write.Value, write.Deleted))
		}
		for _, expiry := range change.Expiries {
			p.appendLine(tile, expiry, "expired")
		}
	}
}

func (p *changePrinter) appendLine(tile string, changed *sheafv1.ChangedCell, value string) {
	p.buffer = append(p.buffer, p.linePrefix...)
	line := p.buffer
	for _, column := range [...]string{changed.Strip, changed.Field, changed.Key} {
		line = append(append(line, '\t'), escapeText(cmp.Or(column, absentText))...)
	}
	line = strconv.AppendUint(append(append(append(line, '\t'), value...), '\t'), changed.Timestamp, 10)
	p.buffer = append(append(append(line, '@'), tile...), '\n')
}
