// Package dev runs a whole cluster on this host for development: the nodes, simulated trains, and a
// dashboard that can inject faults.
package dev

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/supervisor"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

const (
	// DefaultBasePort is the port that the client commands connect to by default.
	DefaultBasePort = 8000
	// DefaultDashboardAddress lies below the ports of generated topologies.
	DefaultDashboardAddress = "127.0.0.1:6800"

	// progressInterval is the time between two lines of progress while the nodes start.
	progressInterval = 5 * time.Second
	headerTimeout    = 10 * time.Second
)

// Options configures Run.
type Options struct {
	// BinaryPath is the sheaf executable, and CommandName is how the printed commands name it.
	BinaryPath, CommandName string
	// TopologyPath defaults to a small city on ports from BasePort, which is saved in DataDirectory.
	TopologyPath string
	BasePort     int
	// SiteCount, unless 0, is the number of sites of that city.
	SiteCount int
	// SiteRoundTrips is that of localcluster.Options.
	SiteRoundTrips []time.Duration
	// DataDirectory defaults to a temporary directory, which is removed at the end.
	DataDirectory        string
	CredentialsDirectory string
	// DashboardAddress defaults to DefaultDashboardAddress or, if that is taken, a free port.
	DashboardAddress string
	// TrainCount defaults to a number that suits the topology.
	TrainCount *int
	NodeFlags  []string
}

// Run runs the cluster until ctx ends, and returns after every node has exited.
func Run(ctx context.Context, options Options, output io.Writer) error {
	if count := options.TrainCount; count != nil && (*count < 0 || *count > maxTrainCount) {
		return fmt.Errorf("--trains is %d, expected 0 to %d", *count, maxTrainCount)
	}
	if options.DataDirectory == "" {
		var err error
		if options.DataDirectory, err = os.MkdirTemp("", "sheaf-dev-"); err != nil {
			return err
		}
		defer os.RemoveAll(options.DataDirectory)
	}
	compiled, topologyPath, err := prepareTopology(options)
	if err != nil {
		return err
	}
	listener, err := listenForDashboard(options.DashboardAddress)
	if err != nil {
		return err
	}
	defer listener.Close()
	cluster, err := localcluster.New(localcluster.Options{
		BinaryPath:           options.BinaryPath,
		TopologyPath:         topologyPath,
		DataDirectory:        options.DataDirectory,
		CredentialsDirectory: options.CredentialsDirectory,
		Bootstrap:            true,
		NodeFlags:            options.NodeFlags,
		Faults:               listSupportedDegradations(),
		RelayNetwork:         canRelay(compiled),
		SiteRoundTrips:       options.SiteRoundTrips,
	})
	if err != nil {
		return err
	}
	defer cluster.Close()

	fmt.Fprintf(output, "Starting %d nodes for %d tiles and %d overlaps...\n", len(compiled.Nodes), len(compiled.Routes), len(compiled.File.Overlaps))
	if err = startNodes(ctx, cluster, compiled, output); err == nil {
		err = serveCluster(ctx, options, compiled, cluster, listener, output)
	}
	if ctx.Err() == nil {
		return err
	}
	fmt.Fprintln(output, "\nStopping the nodes...")
	return cluster.Nodes().Stop()
}

func listenForDashboard(address string) (net.Listener, error) {
	if address != "" && !topology.IsLoopbackAddress(address) {
		return nil, fmt.Errorf("--dashboard-address is %q, expected a loopback host and a port: the page can wipe nodes", address)
	}
	listener, err := net.Listen("tcp", cmp.Or(address, DefaultDashboardAddress))
	if err != nil && address == "" {
		return net.Listen("tcp", "127.0.0.1:0")
	}
	return listener, err
}

func startNodes(ctx context.Context, cluster *localcluster.Cluster, compiled *topology.Topology, output io.Writer) error {
	nodes := cluster.Nodes()
	result := make(chan error)
	go func() {
		if err := cmp.Or(nodes.Start(ctx), checkStoredAddresses(nodes, compiled)); err != nil {
			result <- err
		} else {
			result <- nodes.WaitUntilReady(ctx)
		}
	}()
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(progressInterval):
			runningCount := 0
			for _, node := range nodes {
				if node.IsRunning() {
					runningCount++
				}
			}
			fmt.Fprintf(output, "%d of %d nodes are running; waiting until all are ready (logs: %s)\n", runningCount, len(nodes), filepath.Dir(nodes[0].LogPath()))
		}
	}
}

// serveCluster runs the supervisor, the trains and the dashboard until ctx ends.
func serveCluster(ctx context.Context, options Options, compiled *topology.Topology, cluster *localcluster.Cluster, listener net.Listener, output io.Writer) error {
	config := client.Config{
		Routes:               make(map[string]string, len(compiled.Routes)),
		CredentialsDirectory: options.CredentialsDirectory,
		// The next position replaces a lost one, so a write needs no retry.
		DisableRetries: true,
	}
	for _, route := range compiled.Routes {
		config.Routes[route.Tile] = route.Node.ClientAddress
	}
	store, err := client.Connect(ctx, config)
	if err != nil {
		return err
	}
	defer store.Close()
	if routing, err := store.GetTopology(ctx); err == nil && routing.Generation != compiled.File.Generation {
		fmt.Fprintf(output, "The cluster keeps generation %d from its data directory. 'sheaf topology apply' applies the file's generation %d.\n", routing.Generation, compiled.File.Generation)
	}
	network := newRailNetwork(compiled)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodeSupervisor := supervisor.New(slog.New(slog.NewTextHandler(output, nil)))
	faults := &faultInjector{cluster: cluster, network: network, store: store, setSupervised: func(nodes localcluster.Group, isSupervised bool) {
		if isSupervised {
			nodeSupervisor.Supervise(ctx, nodes.Processes())
		} else {
			nodeSupervisor.Release(nodes.Processes())
		}
	}}
	handler, err := newHandler(faults, options.CredentialsDirectory)
	if err != nil {
		return err
	}
	faults.setSupervised(cluster.Nodes(), true)
	defer faults.setSupervised(cluster.Nodes(), false)

	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	trainCount := network.chooseTrainCount(options.TrainCount)
	for number := 1; number <= trainCount; number++ {
		tasks.Go(func() { newTrain(network, store, number).run(ctx) })
	}

	printGuide(output, options, network, listener.Addr().String(), trainCount)
	server := &http.Server{Handler: handler, ReadHeaderTimeout: headerTimeout}
	context.AfterFunc(ctx, func() { server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the dashboard: %w", err)
	}
	return nil
}
