package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/sarnhold-transit/sheafstore/internal/platform/supervisor"
)

// defaultReloadTimeout is below the 90 s after which systemd kills a reload command.
const defaultReloadTimeout = 80 * time.Second

// addControlSocketFlag has its default in the environment, so that the previous release accepts the unit's command line.
func addControlSocketFlag(flags *pflag.FlagSet, path *string) {
	flags.StringVar(path, "control-socket", os.Getenv("SHEAF_CONTROL_SOCKET"),
		"`path` of the Unix socket for 'sheaf machine reload' (default $SHEAF_CONTROL_SOCKET)")
}

func newReloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reload",
		Short: "Make a running 'sheaf machine' apply its topology file, and fail if that fails",
		Args:  cobra.NoArgs,
	}
	var path string
	addControlSocketFlag(command.Flags(), &path)
	timeout := command.Flags().Duration("timeout", defaultReloadTimeout, "time after which the command stops waiting and fails")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if path == "" || *timeout <= 0 {
			return errors.New("--control-socket must not be empty, and --timeout must be above 0")
		}
		ctx, cancel := context.WithTimeoutCause(command.Context(), *timeout, fmt.Errorf("--timeout of %v passed", *timeout))
		defer cancel()
		if err := supervisor.RequestReload(ctx, path); err != nil {
			return err
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), "reload complete")
		return err
	}
	return command
}
