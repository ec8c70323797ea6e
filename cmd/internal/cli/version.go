package cli

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
)

// releaseNumber is also in CHANGELOG.md, the TypeScript client and the Kubernetes manifest, which tests compare.
const releaseNumber = "0.7.0"

// commitPrefixLength is the length of a commit's name in Go's pseudo-versions.
const commitPrefixLength = 12

func getSoftwareVersion() string {
	info, isAvailable := debug.ReadBuildInfo()
	if !isAvailable {
		return formatSoftwareVersion(nil)
	}
	return formatSoftwareVersion(info.Settings)
}

// formatSoftwareVersion returns a semantic version, such as v0.7.0+20270109201500.6f7d7123abcd. The go command records
// a commit only inside Git. Its time comes first, so that dpkg orders two packages of one release.
func formatSoftwareVersion(settings []debug.BuildSetting) string {
	values := map[string]string{}
	for _, setting := range settings {
		values[setting.Key] = setting.Value
	}
	commitTime, err := time.Parse(time.RFC3339, values["vcs.time"])
	if err != nil {
		return "v" + releaseNumber
	}
	formatted := fmt.Sprintf("v%s+%s.%.*s", releaseNumber, commitTime.UTC().Format("20060102150405"), commitPrefixLength, values["vcs.revision"])
	if values["vcs.modified"] == "true" {
		formatted += ".modified"
	}
	return formatted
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
