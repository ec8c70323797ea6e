package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/archive/store"
)

func formatReplayTime(at time.Time) string { return at.UTC().Format("2006-01-02T15:04:05.000000Z") }

func formatBorderStatus(border *store.Border) string {
	reason := strings.ReplaceAll(border.Reason, "_", " ")
	switch {
	case border.Status == store.StatusAgreed:
		return fmt.Sprintf("agreed at version %d", border.Version)
	case border.Reason == store.ReasonAmbiguous:
		return fmt.Sprintf("unknown (the archiver's clock has passed this time in the runs %v; choose one with --run)", border.Runs)
	case border.Reason == store.ReasonUnverified:
		return "unknown (unverified: the archiver has no timely event near this time, and these are the last cells that it had received)"
	default:
		return fmt.Sprintf("%s (%s)", border.Status, reason)
	}
}

func formatAuthor(border *store.Border, cell *sheafv1.Cell, version *sheafv1.Version) (token, request string) {
	author, isKnown := border.Authors[store.NewWriteID(cell, version)]
	if !isKnown {
		return "unknown", "unknown"
	}
	if author.ProducerID != "" {
		request = fmt.Sprintf("%s #%d", author.ProducerID, author.Sequence)
	}
	return cmp.Or(author.Token, absentText), cmp.Or(request, absentText)
}

// printBorderText prints each conflict in a row of its own.
func printBorderText(output io.Writer, overlap string, at time.Time, border *store.Border) error {
	fmt.Fprintf(output, "%s at %s: %s\n", escapeText(overlap), formatReplayTime(at), escapeText(formatBorderStatus(border)))
	if !border.HasCells() {
		return nil
	}
	fmt.Fprintf(output, "as tile %s showed it since %s\n\n", escapeText(border.Tile), formatReplayTime(time.UnixMicro(border.Time)))
	rows := [][]string{{"STRIP", "FIELD", "KEY", "VALUE", "OVERLAP VALUE", "VERSION", "TOKEN", "PRODUCER"}}
	for _, cell := range border.Cells {
		addRow := func(names []string, value string, overlapValue *sheafv1.Value, version *sheafv1.Version) {
			token, request := formatAuthor(border, cell, version)
			rows = append(rows, append(names, value, formatCellValue(overlapValue, false), formatWriteVersion(version), token, request))
		}
		addRow([]string{cell.Strip, cell.Field, cell.Key}, formatSiblingValue(cell), cell.OverlapValue, cell.Version)
		for _, conflict := range cell.Conflicts {
			value := formatSiblingValue(conflict)
			if conflict.ValueOmitted {
				value = "omitted"
			}
			addRow([]string{"", "", "(conflict)"}, value, conflict.OverlapValue, conflict.Version)
		}
	}
	return printRows(output, rows)
}

// replayDocument is the output of --json. As in protobuf JSON, 64-bit integers are strings.
type replayDocument struct {
	Overlap string   `json:"overlap"`
	Time    string   `json:"time"`
	Status  string   `json:"status"`
	Reason  string   `json:"reason,omitempty"`
	Version uint64   `json:"version,omitempty,string"`
	Tile    string   `json:"tile,omitempty"`
	Since   string   `json:"since,omitempty"`
	Runs    []uint64 `json:"runs,omitempty"`
	// Cells holds sheaf.v1.Cell messages.
	Cells []json.RawMessage `json:"cells,omitempty"`
	// Writers has an entry for each value and conflict whose request is in the archive.
	Writers []replayWriter `json:"writers,omitempty"`
}

type replayWriter struct {
	Strip      string `json:"strip"`
	Field      string `json:"field"`
	Key        string `json:"key"`
	Origin     string `json:"origin"`
	Timestamp  uint64 `json:"timestamp,string"`
	Token      string `json:"token,omitempty"`
	ProducerID string `json:"producerId,omitempty"`
	Sequence   uint64 `json:"sequence,omitempty,string"`
}

func printBorderJSON(output io.Writer, overlap string, at time.Time, border *store.Border) error {
	document := replayDocument{
		Overlap: overlap, Time: formatReplayTime(at), Status: border.Status, Reason: border.Reason, Version: border.Version,
		Tile: border.Tile, Runs: border.Runs,
	}
	if border.HasCells() {
		document.Since = formatReplayTime(time.UnixMicro(border.Time))
	}
	for _, cell := range border.Cells {
		encoded, err := protojson.Marshal(cell)
		if err != nil {
			return err
		}
		document.Cells = append(document.Cells, encoded)
		for _, id := range store.ListWrites(cell) {
			if author, isKnown := border.Authors[id]; isKnown {
				document.Writers = append(document.Writers,
					replayWriter{id.Strip, id.Field, id.Key, id.Origin, id.Timestamp, author.Token, author.ProducerID, author.Sequence})
			}
		}
	}
	return printDocument(output, func(output io.Writer) error { return json.NewEncoder(output).Encode(document) })
}
