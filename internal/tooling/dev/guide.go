package dev

import (
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"al.essio.dev/pkg/shellescape"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// printGuide prints where the cluster is, and commands that work on it as they stand.
func printGuide(output io.Writer, options Options, network *railNetwork, dashboardURL string, trainCount int) {
	fmt.Fprintf(output, "The cluster is ready, with %d trains.\n\n  Dashboard  %s\n  API        %s\n  Logs       %s\n\nTry, in another terminal:\n\n",
		trainCount, dashboardURL, network.File.Nodes[0].ClientAddress, filepath.Join(options.DataDirectory, "logs"))
	for _, command := range listExampleCommands(options, network) {
		fmt.Fprintln(output, " ", shellescape.QuoteCommand(command))
	}
	fmt.Fprintln(output, "\nPress Ctrl-C to stop.")
}

func listExampleCommands(options Options, network *railNetwork) [][]string {
	var flags []string
	if address := network.File.Nodes[0].ClientAddress; address != net.JoinHostPort("127.0.0.1", strconv.Itoa(DefaultBasePort)) {
		flags = append(flags, "--address", address)
	}
	if options.CredentialsDirectory != "" {
		flags = append(flags, "--credentials", options.CredentialsDirectory)
	}
	buildCommand := func(name string, arguments ...string) []string {
		if slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "-") }) {
			return slices.Concat([]string{options.CommandName, name}, flags, []string{"--"}, arguments)
		}
		return slices.Concat([]string{options.CommandName, name}, arguments, flags)
	}
	index := slices.IndexFunc(network.Routes, func(route topology.Route) bool { return len(network.crossings[route.Tile]) > 0 })
	if index < 0 || network.positionField == nil {
		return [][]string{buildCommand("status")}
	}
	tile, field := network.Routes[index].Tile, network.positionField
	example := network.crossings[tile][0]
	value := int64(2000)
	if field.Modulus != 0 {
		value %= field.Modulus
	}
	return [][]string{
		buildCommand("put", tile, example.strip.Name, field.Name, "my-train", strconv.FormatInt(value, 10)),
		buildCommand("get", example.getDestination(), example.strip.Name),
		buildCommand("watch", example.getDestination()),
		buildCommand("status"),
	}
}
