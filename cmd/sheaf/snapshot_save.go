package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/platform/atomicfile"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/saver"
)

const (
	// defaultSaveTimeout outlasts a failover, the restart of a node, and the departure of an unreachable tile with --abandon-writes.
	defaultSaveTimeout = 20 * time.Second
	// defaultSaveRate, in MB/s, copies a node with 40 tiles of a city in about a second, with a few percent of one core.
	defaultSaveRate = 8
	// The bounds of --rate. At the minimum, a page takes about 1 s.
	minSaveRate, maxSaveRate = 0.1, 100_000
)

func init() {
	snapshotCommandConstructors = append(snapshotCommandConstructors, newSnapshotSaveCommand)
}

type saveFlags struct {
	clientFlags
	timeout time.Duration
	rate    float64
}

func newSnapshotSaveCommand() *cobra.Command {
	var flags saveFlags
	command := &cobra.Command{
		Use:   "save FILE",
		Short: "Save a running cluster into one file",
		Long: "Save a running cluster into FILE, without pausing it. The snapshot holds or supersedes every write that was acknowledged\n" +
			"before the command began, and only whole requests. It needs the write token, the controller and an owner for every tile.\n" +
			"FILE is replaced only by a complete snapshot. Its directory also holds the temporary data.",
		Example: "  sheaf snapshot save city.snapshot --topology city.json",
		Args:    checkArgumentCount(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			defer limitGarbage()()
			err := flags.saveSnapshot(command, arguments[0])
			if err != nil {
				return err
			}
			return inspectSnapshot(command.OutOrStdout(), arguments[0], flags.printsJSON)
		},
	}
	flags.register(command)
	command.Flags().Lookup("json").Usage = "print the summary as JSON"
	command.Flags().DurationVar(&flags.timeout, "timeout", defaultSaveTimeout, "time for which the controller or a tile may be unavailable")
	command.Flags().Float64Var(&flags.rate, "rate", defaultSaveRate, "MB/s to read from each node; a higher rate delays its requests more")
	return command
}

func (f *saveFlags) saveSnapshot(command *cobra.Command, path string) error {
	if f.timeout <= 0 {
		return fmt.Errorf("--timeout is %v, expected a positive duration", f.timeout)
	}
	if !(f.rate >= minSaveRate && f.rate <= maxSaveRate) {
		return fmt.Errorf("--rate is %v, expected %v to %v", f.rate, minSaveRate, maxSaveRate)
	}
	config, err := f.buildConfig()
	if err != nil {
		return err
	}
	config.DisableRetries = true
	err = atomicfile.Replace(path, func(output io.Writer) error {
		temporary, err := createUnlinkedFile(filepath.Dir(path))
		if err != nil {
			return err
		}
		defer temporary.Close()
		store, err := connectWithHint(command.Context(), config)
		if err != nil {
			return err
		}
		defer store.Close()
		return saver.Save(command.Context(), output, saver.Options{
			Client: store, TemporaryFile: temporary, Timeout: f.timeout, NodeBytesPerSecond: uint64(f.rate * 1e6),
			OnProgress: func(description string) { fmt.Fprintln(command.ErrOrStderr(), escapeText(description)) },
		})
	})
	if err != nil {
		return fmt.Errorf("save %s: %w", path, err)
	}
	return nil
}

// createUnlinkedFile returns a file in directory that disappears when it is closed, or when the process is killed.
func createUnlinkedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, ".tmp-*")
	if err != nil {
		return nil, err
	}
	err = os.Remove(file.Name())
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
