package main

import (
	"encoding/hex"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

func init() {
	snapshotCommandConstructors = append(snapshotCommandConstructors, newSnapshotInspectCommand)
}

// snapshotSummary is the output of 'sheaf snapshot inspect --json'.
type snapshotSummary struct {
	ClusterID       string    `json:"cluster_id"`
	Identity        string    `json:"identity"`
	Generation      uint64    `json:"generation"`
	Time            time.Time `json:"time"`
	NodeCount       int       `json:"node_count"`
	TileCount       int       `json:"tile_count"`
	OverlapCount    int       `json:"overlap_count"`
	KeyCount        uint64    `json:"key_count"`
	DeletedKeyCount uint64    `json:"deleted_key_count"`
	ReceiptCount    uint64    `json:"receipt_count"`
	FormatVersion   uint32    `json:"format_version"`
	SizeBytes       int64     `json:"size_bytes"`
	Checksum        string    `json:"checksum"`
}

func newSnapshotInspectCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "inspect FILE",
		Short: "Verify a snapshot, and summarize it",
		Long:  "Verify every byte of a snapshot, and summarize it. Exit with 1 if it is damaged or truncated. It needs no cluster.",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return inspectSnapshot(command.OutOrStdout(), arguments[0], isJSON)
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print the summary as JSON")
	return command
}

func inspectSnapshot(output io.Writer, path string, isJSON bool) error {
	file, err := openSnapshot(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if isJSON {
		return writeTopologyReport(output, file.summarize())
	}
	return file.summarize().print(output)
}

func (f *snapshotFile) summarize() snapshotSummary {
	source := f.outline.File
	return snapshotSummary{
		ClusterID: source.ClusterID, Identity: topology.FormatIdentity(f.state.Origin), Generation: source.Generation, Time: f.Header.Time,
		NodeCount: len(source.Nodes), TileCount: len(source.Tiles), OverlapCount: int(f.state.Document.OverlapCount),
		KeyCount: f.Counts.CellCount - f.Counts.DeletedCellCount, DeletedKeyCount: f.Counts.DeletedCellCount,
		ReceiptCount: f.Counts.ReceiptCount, FormatVersion: f.FormatVersion, SizeBytes: f.Size, Checksum: hex.EncodeToString(f.Checksum[:]),
	}
}

func (s snapshotSummary) print(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "cluster\t%q\nidentity\t%s\ngeneration\t%d\n", s.ClusterID, s.Identity, s.Generation)
	fmt.Fprintf(table, "time\t%s\n", s.Time.Format(time.RFC3339))
	fmt.Fprintf(table, "nodes\t%d\ntiles\t%d\noverlaps\t%d\n", s.NodeCount, s.TileCount, s.OverlapCount)
	fmt.Fprintf(table, "keys\t%d\ndeleted keys\t%d\nreceipts\t%d\n", s.KeyCount, s.DeletedKeyCount, s.ReceiptCount)
	fmt.Fprintf(table, "size\t%d bytes, format %d\nchecksum\t%s, verified\n", s.SizeBytes, s.FormatVersion, s.Checksum)
	return table.Flush()
}
