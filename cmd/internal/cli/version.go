package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

// getSoftwareVersion returns the module version that the go command stamps into the binary: the tag
// of a release, or a pseudo-version that names the commit.
func getSoftwareVersion() string {
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		Run: func(command *cobra.Command, _ []string) {
			fmt.Fprintf(command.OutOrStdout(), "%s %s %s %s/%s\n", command.Root().Name(), getSoftwareVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
