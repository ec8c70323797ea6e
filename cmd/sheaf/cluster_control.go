package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
)

const (
	// controllerRetryTimeout outlasts the election of a controller, and the creation of a new cluster's state.
	controllerRetryTimeout = 10 * time.Second
	// firstProgressDelay keeps a command that completes at once from printing progress.
	firstProgressDelay = 500 * time.Millisecond
)

// controlRun is one run of a command that the controller executes.
type controlRun struct {
	ctx                 context.Context
	store               *client.Client
	arguments           []string
	output, errorOutput io.Writer
	printsJSON          bool
	// detail is that of the latest progress. nextProgressTime is the earliest time of the next line.
	detail           string
	nextProgressTime time.Time
}

// newControlCommand completes command with the common flags and with execute, which returns the line to print on success.
func newControlCommand(command *cobra.Command, listers []nameLister, execute func(*controlRun) (string, error)) *cobra.Command {
	var flags clientFlags
	flags.register(command)
	timeout := command.Flags().Duration("timeout", 0, "time after which the command stops waiting and fails (default none)")
	if listers != nil {
		command.ValidArgsFunction = flags.completeArguments(listers...)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := flags.buildConfig()
		if err != nil {
			return err
		}
		config.RetryTimeout = controllerRetryTimeout
		run := &controlRun{ctx: command.Context(), arguments: arguments, output: command.OutOrStdout(), errorOutput: command.ErrOrStderr(), printsJSON: flags.printsJSON}
		if run.store, err = connectWithHint(run.ctx, config); err != nil {
			return err
		}
		defer run.store.Close()
		if *timeout != 0 {
			var cancel context.CancelFunc
			run.ctx, cancel = context.WithCancel(run.ctx)
			defer cancel()
			defer time.AfterFunc(*timeout, cancel).Stop()
		}
		run.nextProgressTime = time.Now().Add(firstProgressDelay)
		summary, err := execute(run)
		switch {
		case err != nil && run.ctx.Err() != nil && command.Context().Err() == nil:
			return fmt.Errorf("--timeout of %v passed: %s; repeat the command to complete it", *timeout, cmp.Or(run.detail, "the controller has not answered"))
		case err == nil && !run.printsJSON && summary != "":
			_, err = fmt.Fprintln(run.output, escapeText(summary))
		}
		return err
	}
	return command
}

// printProgress prints message with --json, and otherwise what progress waits for. A failure of the output must
// not end the command.
func (r *controlRun) printProgress(message proto.Message, progress *sheafv1.CommandProgress) {
	if r.detail = progress.GetDetail(); r.printsJSON {
		_ = printMessageJSON(r.output, message)
	} else if r.detail != "" && (progress.GetComplete() || time.Now().After(r.nextProgressTime)) {
		r.nextProgressTime = time.Now().Add(waitProgressInterval)
		fmt.Fprintln(r.errorOutput, escapeText(r.detail))
	}
}

func (r *controlRun) handleProgress(progress *sheafv1.CommandProgress) {
	r.printProgress(progress, progress)
}

func newMoveTileCommand() *cobra.Command {
	return newControlCommand(&cobra.Command{
		Use:   "move-tile TILE NODE",
		Short: "Make a node the owner of a tile, and wait until it is",
		Long: "Make NODE the owner of TILE, and wait until it is. The tile stays writable meanwhile. Balancing may move it\n" +
			"again later; to keep it on one node, set \"pinned\" in the topology.",
		Args: checkArgumentCount(2),
	}, []nameLister{listTileNames, listNodeNames}, func(run *controlRun) (string, error) {
		tile, node := run.arguments[0], run.arguments[1]
		return fmt.Sprintf("node %q owns tile %q", node, tile), run.store.MoveTile(run.ctx, tile, node, run.handleProgress)
	})
}

func newDrainCommand() *cobra.Command {
	return newControlCommand(&cobra.Command{
		Use:     "drain {MACHINE | SITE}",
		Short:   "Hand a machine's or a site's tiles over and keep new ones away, and wait until it can stop",
		Example: "  sheaf cluster drain m2 && ssh m2 reboot\n  sheaf cluster undrain m2",
		Args:    checkArgumentCount(1),
	}, []nameLister{listMachineAndSiteNames}, func(run *controlRun) (string, error) {
		if err := run.store.Drain(run.ctx, run.arguments[0], run.handleProgress); err != nil {
			return "", err
		}
		return run.describeDomain() + " is drained and can stop", nil
	})
}

func newUndrainCommand() *cobra.Command {
	return newControlCommand(&cobra.Command{
		Use:   "undrain {MACHINE | SITE}",
		Short: "Let a drained machine or site own tiles again",
		Args:  checkArgumentCount(1),
	}, []nameLister{listMachineAndSiteNames}, func(run *controlRun) (string, error) {
		if err := run.store.Undrain(run.ctx, run.arguments[0], run.handleProgress); err != nil {
			return "", err
		}
		return run.describeDomain() + " may own tiles again", nil
	})
}
