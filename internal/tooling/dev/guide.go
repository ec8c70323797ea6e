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

	"github.com/sarnhold-transit/sheafstore/internal/model/sheaf"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// printGuide prints where the cluster is, and commands that work on it as they stand.
func printGuide(output io.Writer, options Options, network *railNetwork, dashboardAddress string, trainCount int) {
	apiNode := network.File.Nodes[0]
	fmt.Fprintf(output, "The cluster is ready, with %d trains.\n\n  Dashboard  http://%s/\n  API        %s\n  Logs       %s\n",
		trainCount, dashboardAddress, apiNode.ClientAddress, filepath.Join(options.DataDirectory, "logs"))
	var apiFlags, faultFlags []string
	if apiNode.ClientAddress != net.JoinHostPort("127.0.0.1", strconv.Itoa(DefaultBasePort)) {
		apiFlags = []string{"--address", apiNode.ClientAddress}
	}
	if dashboardAddress != DefaultDashboardAddress {
		faultFlags = []string{"--dashboard-address", dashboardAddress}
	}
	printCommand := func(name string, flags []string, arguments ...string) {
		if options.CredentialsDirectory != "" {
			flags = slices.Concat(flags, []string{"--credentials", options.CredentialsDirectory})
		}
		words := slices.Concat(arguments, flags)
		if slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "-") }) {
			words = slices.Concat(flags, []string{"--"}, arguments)
		}
		fmt.Fprintln(output, " ", shellescape.QuoteCommand(slices.Concat([]string{options.CommandName}, strings.Fields(name), words)))
	}

	fmt.Fprint(output, "\nTry, in another terminal:\n\n")
	route, hasExample := selectExampleRoute(network, apiNode.Machine)
	var printPut func(position int64)
	if hasExample {
		example, field := network.crossings[route.Tile][0], network.positionField
		printPut = func(position int64) {
			printCommand("put", apiFlags, route.Tile, example.strip.Name, field.Name, "my-train", strconv.FormatInt(sheaf.Reduce(position, field.Modulus), 10))
		}
		printPut(2000)
		printCommand("get", apiFlags, example.getDestination(), example.strip.Name)
		printCommand("watch", apiFlags, example.getDestination())
	}
	printCommand("status", apiFlags)
	if hasExample && route.Node.Machine != apiNode.Machine && len(route.Node.Backups) > 1 {
		fmt.Fprintf(output, "\nKill the machine of tile %s, write to the tile all the same, and start the machine again:\n\n", route.Tile)
		printCommand("dev kill", faultFlags, route.Node.Machine)
		printPut(2500)
		printCommand("dev start", faultFlags, route.Node.Machine)
	}
	fmt.Fprintln(output, "\nPress Ctrl-C to stop.")
}

// selectExampleRoute returns a tile with a border. It prefers one that is not on apiMachine, so that the
// printed address still answers after the tile's machine has been killed.
func selectExampleRoute(network *railNetwork, apiMachine string) (topology.Route, bool) {
	routes := slices.DeleteFunc(slices.Clone(network.Routes), func(route topology.Route) bool { return len(network.crossings[route.Tile]) == 0 })
	if len(routes) == 0 || network.positionField == nil {
		return topology.Route{}, false
	}
	return routes[max(0, slices.IndexFunc(routes, func(route topology.Route) bool { return route.Node.Machine != apiMachine }))], true
}
