package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	defaultClientAddress = "127.0.0.1:8000"
	// commandRetryTimeout outlasts a failover, and lets a command report a lasting failure soon.
	commandRetryTimeout = 3 * time.Second
	// completionTimeout keeps the shell responsive when no node answers.
	completionTimeout = 500 * time.Millisecond
)

// clientFlags holds the flags of every command that calls a cluster.
type clientFlags struct {
	addresses    []string
	topologyPath string
	printsJSON   bool
}

func (f *clientFlags) register(command *cobra.Command) {
	flags := command.Flags()
	flags.StringSliceVar(&f.addresses, "address", []string{defaultClientAddress}, "client address of any node; repeat it to name alternatives")
	flags.StringVar(&f.topologyPath, "topology", "", "topology file to take the addresses from, instead of --address")
	flags.BoolVar(&f.printsJSON, "json", false, "print protobuf JSON, one object per line")
	command.MarkFlagsMutuallyExclusive("address", "topology")
}

func (f *clientFlags) buildConfig() (client.Config, error) {
	config := client.Config{Seeds: f.addresses, CredentialsDirectory: credentialsDirectory, RetryTimeout: commandRetryTimeout}
	if f.topologyPath == "" {
		for _, address := range f.addresses {
			if strings.Contains(address, "/") {
				return config, fmt.Errorf("--address is %q, expected HOST:PORT without a scheme or path", address)
			}
		}
		return config, nil
	}
	compiled, err := topology.CompileScanned(f.topologyPath, topology.ScanNodes)
	if err != nil {
		return config, err
	}
	if credentialsDirectory == "" && !compiled.IsLoopback() {
		return config, fmt.Errorf("%s has addresses other than loopback, so --credentials is required", f.topologyPath)
	}
	// The file may be stale, so it gives only seeds, and the cluster gives the routes.
	config.Seeds, config.ClusterID = nil, compiled.File.ClusterID
	for _, node := range compiled.Nodes {
		config.Seeds = append(config.Seeds, node.ClientAddress)
	}
	return config, nil
}

func (f *clientFlags) connect(ctx context.Context) (*client.Client, error) {
	config, err := f.buildConfig()
	if err != nil {
		return nil, err
	}
	return connectWithHint(ctx, config)
}

func connectWithHint(ctx context.Context, config client.Config) (*client.Client, error) {
	store, err := client.Connect(ctx, config)
	switch connect.CodeOf(err) {
	case connect.CodeDeadlineExceeded:
		return nil, fmt.Errorf("%w\nThe node does not answer; pass another node's --address, or --topology", err)
	case connect.CodeUnavailable:
		return nil, fmt.Errorf("%w\nPass --address or --topology for a running cluster, and --credentials if it uses TLS; 'sheaf dev' starts one", err)
	default:
		return store, err
	}
}

// nameLister returns the completions of one argument.
type nameLister func(*sheafv1.GetTopologyResponse) []string

func listTileNames(routing *sheafv1.GetTopologyResponse) []string {
	return mapToStrings(routing.Tiles, (*sheafv1.TileRoute).GetName)
}

func listFieldNames(routing *sheafv1.GetTopologyResponse) []string {
	return mapToStrings(routing.Fields, (*sheafv1.FieldDefinition).GetName)
}

func listNodeNames(routing *sheafv1.GetTopologyResponse) []string {
	return mapToStrings(routing.Nodes, (*sheafv1.NodeRoute).GetName)
}

func listMachineNames(routing *sheafv1.GetTopologyResponse) []string {
	return mapToStrings(routing.Nodes, (*sheafv1.NodeRoute).GetMachine)
}

func mapToStrings[T any](items []T, format func(T) string) []string {
	texts := make([]string, len(items))
	for index, item := range items {
		texts[index] = format(item)
	}
	return texts
}

// completeArguments completes the argument at index i with listers[i], unless that is nil.
func (f *clientFlags) completeArguments(listers ...nameLister) cobra.CompletionFunc {
	return func(command *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
		if len(arguments) >= len(listers) || listers[len(arguments)] == nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		ctx, cancel := context.WithTimeout(command.Context(), completionTimeout)
		defer cancel()
		store, err := f.connect(ctx)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		defer store.Close()
		routing, err := store.GetTopology(ctx)
		if err != nil {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return listers[len(arguments)](routing), cobra.ShellCompDirectiveNoFileComp
	}
}

// checkArgumentCount accepts the given numbers of arguments, and otherwise shows the usage line.
func checkArgumentCount(counts ...int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		for _, count := range counts {
			if len(arguments) == count {
				return nil
			}
		}
		return fmt.Errorf("the number of arguments is %d, expected: %s", len(arguments), command.UseLine())
	}
}

// convertTimeout returns the value of a request's timeout_ms.
func convertTimeout(timeout time.Duration) (uint32, error) {
	if timeout < time.Millisecond || timeout > time.Minute {
		return 0, fmt.Errorf("--timeout is %v, expected 1ms to 1m", timeout)
	}
	return uint32(timeout.Milliseconds()), nil
}
