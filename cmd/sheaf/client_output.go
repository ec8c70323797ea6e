package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode/utf16"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
)

// absentText fills a table cell that has no value.
const absentText = "-"

func printMessageJSON(output io.Writer, message proto.Message) error {
	encoded, err := protojson.Marshal(message)
	if err != nil {
		return err
	}
	// protojson varies its white space between builds.
	var line bytes.Buffer
	if err := json.Compact(&line, encoded); err != nil {
		return err
	}
	_, err = fmt.Fprintln(output, escapeJSON(line.String()))
	return err
}

// printDocument prints the JSON that write produces, with escapeJSON.
func printDocument(output io.Writer, write func(io.Writer) error) error {
	var document strings.Builder
	if err := write(&document); err != nil {
		return err
	}
	_, err := io.WriteString(output, escapeJSON(document.String()))
	return err
}

// escapeJSON escapes the characters that are not printable, which a terminal might interpret. Valid JSON has its own
// white space only between tokens, and any other such character only in strings.
func escapeJSON(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if strconv.IsPrint(character) || strings.ContainsRune("\n\r\t", character) {
			escaped.WriteRune(character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			fmt.Fprintf(&escaped, `\u%04x`, unit)
		}
	}
	return escaped.String()
}

// printRows prints aligned columns, and escapes whatever a terminal would interpret.
func printRows(output io.Writer, rows [][]string) error {
	// A tabwriter writes each column and each padding separately.
	buffered := bufio.NewWriter(output)
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	for _, row := range rows {
		fmt.Fprintln(table, strings.Join(mapToStrings(row, escapeText), "\t"))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return buffered.Flush()
}

// escapeText quotes text in Go syntax if it contains a character that is not printable.
func escapeText(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strconv.Quote(text)
	}
	return text
}

// formatCellValue quotes all text, so that no value looks like an absent or deleted one.
func formatCellValue(value *sheafv1.Value, isDeleted bool) string {
	switch kind := value.GetKind().(type) {
	case *sheafv1.Value_Integer:
		return strconv.FormatInt(kind.Integer, 10)
	case *sheafv1.Value_Number:
		return strconv.FormatFloat(kind.Number, 'g', -1, 64)
	case *sheafv1.Value_Text:
		return strconv.Quote(kind.Text)
	}
	if isDeleted {
		return "deleted"
	}
	return absentText
}

// formatWriteVersion returns the syntax of --if-version.
func formatWriteVersion(version *sheafv1.Version) string {
	if version == nil {
		return absentText
	}
	return fmt.Sprintf("%d@%s", version.Timestamp, version.Origin)
}

// sibling is the part that Cell and Conflict have in common.
type sibling interface {
	GetValue() *sheafv1.Value
	GetDeleted() bool
	GetExpired() bool
}

func formatSiblingValue(shown sibling) string {
	if shown.GetExpired() {
		return formatCellValue(shown.GetValue(), false) + " expired"
	}
	return formatCellValue(shown.GetValue(), shown.GetDeleted())
}

func formatConflicts(cell *sheafv1.Cell) string {
	conflicts := mapToStrings(cell.Conflicts, func(conflict *sheafv1.Conflict) string {
		value := formatSiblingValue(conflict)
		if conflict.ValueOmitted {
			value = "omitted"
		}
		return fmt.Sprintf("%s (%s)", value, formatWriteVersion(conflict.Version))
	})
	switch spread := strconv.FormatFloat(cell.Spread, 'g', 10, 64); {
	case cell.WithinTolerance:
		conflicts = append(conflicts, "spread "+spread+" within tolerance")
	case cell.Spread > 0:
		conflicts = append(conflicts, "spread "+spread)
	}
	return cmp.Or(strings.Join(conflicts, ", "), absentText)
}

// formatEnumName turns OVERLAP_STATUS_AGREED into "agreed".
func formatEnumName(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(value.String(), prefix), "_", " "))
}

// overlapOutcome is the part that OverlapState, ReadOverlapResponse and WatchEvent have in common.
type overlapOutcome interface {
	GetStatus() sheafv1.OverlapStatus
	GetVersion() uint64
	GetReason() sheafv1.UnsettledReason
}

func formatOverlapOutcome(outcome overlapOutcome) string {
	status := formatEnumName(outcome.GetStatus(), "OVERLAP_STATUS_")
	switch {
	case outcome.GetStatus() == sheafv1.OverlapStatus_OVERLAP_STATUS_UNSETTLED:
		return fmt.Sprintf("%s (%s)", status, formatEnumName(outcome.GetReason(), "UNSETTLED_REASON_"))
	case outcome.GetVersion() == 0:
		return status
	default:
		return fmt.Sprintf("%s at version %d", status, outcome.GetVersion())
	}
}

func formatResidual(residual *float64) string {
	if residual == nil {
		return "unknown"
	}
	return strconv.FormatFloat(*residual, 'g', 4, 64)
}

func formatYesNo(isTrue bool) string {
	if isTrue {
		return "yes"
	}
	return "no"
}

func printOverlapStates(output io.Writer, heading string, states []*sheafv1.OverlapState) error {
	rows := [][]string{{heading, "STATUS", "RESIDUAL"}}
	for _, state := range states {
		rows = append(rows, []string{state.Overlap, formatOverlapOutcome(state), formatResidual(state.Residual)})
	}
	return printRows(output, rows)
}

func sortCells(cells []*sheafv1.Cell) {
	slices.SortFunc(cells, func(a, b *sheafv1.Cell) int {
		return cmp.Or(cmp.Compare(a.Strip, b.Strip), cmp.Compare(a.Field, b.Field), cmp.Compare(a.Key, b.Key))
	})
}

// printCells prints a table with one more column, which depends on the kind of read.
func printCells(output io.Writer, cells []*sheafv1.Cell, heading string, formatColumn func(*sheafv1.Cell) string) error {
	rows := [][]string{{"STRIP", "FIELD", "KEY", "VALUE", heading, "VERSION", "CONFLICTS"}}
	for _, cell := range cells {
		rows = append(rows, []string{cell.Strip, cell.Field, cell.Key, formatSiblingValue(cell),
			formatColumn(cell), formatWriteVersion(cell.Version), formatConflicts(cell)})
	}
	return printRows(output, rows)
}
