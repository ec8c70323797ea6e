package main

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

// writeFlags holds the flags of put and delete.
type writeFlags struct {
	clientFlags
	expectedVersions []string
	expectsUnwritten bool
	observedAtMs     uint64
	checks           []string
}

func (f *writeFlags) register(command *cobra.Command) {
	f.clientFlags.register(command)
	command.Flags().StringArrayVar(&f.expectedVersions, "if-version", nil,
		"write only if the key has exactly this `TIMESTAMP@ORIGIN`; repeat it for each conflict")
	command.Flags().BoolVar(&f.expectsUnwritten, "if-unwritten", false, "write only if the key was never written, or has been purged")
	command.Flags().StringArrayVar(&f.checks, "if-key", nil,
		"write only if another key of the tile is as in `STRIP,FIELD,KEY[,VERSION...]`; no version means unwritten")
	command.Flags().Uint64Var(&f.observedAtMs, "observed-at-ms", 0,
		"when the value was observed, in Unix `MILLISECONDS`; refused if it would supersede a later observation")
	command.MarkFlagsMutuallyExclusive("if-version", "if-unwritten")
	command.ValidArgsFunction = f.completeArguments(listTileNames, nil, listFieldNames)
}

// valueSetter completes a write with its value or its deletion.
type valueSetter func(*client.Client, *sheafv1.Write) error

func parsePrecondition(flag string, versions []string) (*sheafv1.Precondition, error) {
	precondition := &sheafv1.Precondition{}
	for _, text := range versions {
		digits, origin, _ := strings.Cut(text, "@")
		timestamp, err := strconv.ParseUint(digits, 10, 64)
		if err != nil || origin == "" {
			return nil, fmt.Errorf("%s is %q, expected TIMESTAMP@ORIGIN as printed by 'sheaf get'", flag, text)
		}
		precondition.Versions = append(precondition.Versions, &sheafv1.Version{Timestamp: timestamp, Origin: origin})
	}
	return precondition, nil
}

// parseCheck takes a CSV record, since names and keys may contain any separator.
func parseCheck(text string) (*sheafv1.Write, error) {
	parts, err := csv.NewReader(strings.NewReader(text)).Read()
	if err != nil || len(parts) < 3 {
		return nil, fmt.Errorf("--if-key is %q, expected the CSV record STRIP,FIELD,KEY[,VERSION...]", text)
	}
	precondition, err := parsePrecondition("a version of --if-key", parts[3:])
	return client.Check(parts[0], parts[1], parts[2], precondition), err
}

// prepareWrite connects and builds the writes of runWrite. The caller closes the client.
func (f *writeFlags) prepareWrite(ctx context.Context, arguments []string, setValue valueSetter) (*client.Client, []*sheafv1.Write, error) {
	write := &sheafv1.Write{Strip: arguments[1], Field: arguments[2], Key: arguments[3], ObservedAtMs: f.observedAtMs}
	if f.expectsUnwritten || len(f.expectedVersions) > 0 {
		var err error
		if write.Precondition, err = parsePrecondition("--if-version", f.expectedVersions); err != nil {
			return nil, nil, err
		}
	}
	writes := []*sheafv1.Write{write}
	for _, text := range f.checks {
		check, err := parseCheck(text)
		if err != nil {
			return nil, nil, err
		}
		writes = append(writes, check)
	}
	store, err := f.connect(ctx)
	if err != nil {
		return nil, nil, err
	}
	if err := setValue(store, write); err != nil {
		store.Close()
		return nil, nil, err
	}
	return store, writes, nil
}

// runWrite writes the key that arguments name as TILE STRIP FIELD KEY.
func (f *writeFlags) runWrite(command *cobra.Command, arguments []string, setValue valueSetter) error {
	store, writes, err := f.prepareWrite(command.Context(), arguments, setValue)
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrRefused, err)
	}
	defer store.Close()
	results, err := store.Write(command.Context(), arguments[0], writes...)
	if err != nil {
		return err
	}
	if f.printsJSON {
		return printMessageJSON(command.OutOrStdout(), &sheafv1.WriteResponse{
			Results: results, Outcome: sheafv1.WriteOutcome_WRITE_OUTCOME_COMMITTED, Session: store.GetSession(arguments[0]),
		})
	}
	rows := [][]string{{"VERSION", "SUPERSEDES"}}
	for _, result := range results[:1] {
		supersedes := strings.Join(mapToStrings(result.Supersedes, formatWriteVersion), ", ")
		rows = append(rows, []string{formatWriteVersion(result.Version), cmp.Or(supersedes, absentText)})
	}
	return printRows(command.OutOrStdout(), rows)
}
