package main

import "github.com/spf13/cobra"

func newResetClaimsCommand() *cobra.Command {
	return newControlCommand(&cobra.Command{
		Use:   "reset-claims",
		Short: "Grant claims again after a restore or a loss of data",
		Long: "A restore, an accepted loss of data, a recreated tile and --abandon-writes can lose claims of exclusive fields that\n" +
			"their holders still act on. The affected strips then refuse every claim with a precondition.\n\n" +
			"First stop those holders, or write their claims again without a precondition. Then run this command. It changes no key.",
		Args: cobra.NoArgs,
	}, nil, func(run *controlRun) (string, error) {
		return "every strip grants claims again", run.store.ResetClaims(run.ctx, run.handleProgress)
	})
}
