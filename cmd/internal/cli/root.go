// Package cli holds the commands that sheaf and sheaf-experiment share.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

const credentialsFlagName = "credentials"

// NewRootCommand returns the root command of the program name, with the version command and with
// --credentials, whose value it stores in credentialsDirectory.
func NewRootCommand(name, description string, credentialsDirectory *string) *cobra.Command {
	root := &cobra.Command{Use: name, Short: description, Version: getSoftwareVersion(), SilenceErrors: true, SilenceUsage: true}
	root.PersistentFlags().StringVar(credentialsDirectory, credentialsFlagName, os.Getenv("SHEAF_CREDENTIALS"),
		"directory written by 'sheaf credentials create' (default $SHEAF_CREDENTIALS)")
	root.AddCommand(newVersionCommand())
	return root
}

// ExecuteCommand runs root with a context that SIGINT and SIGTERM cancel. If root fails, it prints the
// error and exits with status 1.
func ExecuteCommand(root *cobra.Command) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", root.Name(), err)
		if exit, hasStatus := errors.AsType[*ExitError](err); hasStatus {
			os.Exit(exit.Status)
		}
		os.Exit(1)
	}
}

// ExitError makes ExecuteCommand exit with Status instead of 1.
type ExitError struct {
	Err    error
	Status int
}

func (e *ExitError) Error() string { return e.Err.Error() }
