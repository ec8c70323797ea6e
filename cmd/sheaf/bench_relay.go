package main

import (
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

// newBenchRelayCommand is the process that a local 'sheaf bench' starts to delay and drop its nodes' datagrams.
func newBenchRelayCommand() *cobra.Command {
	return &cobra.Command{
		Use: "relay", Short: "Relay the datagrams of a local cluster", Hidden: true, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			defer context.AfterFunc(command.Context(), func() { os.Exit(0) })() // A read of the standard input cannot be cancelled.
			return localcluster.RunRelay(command.InOrStdin(), command.OutOrStdout())
		},
	}
}
