package cli

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/daemon"
	"github.com/sarnhold-transit/sheafstore/internal/platform/notify"
	"github.com/sarnhold-transit/sheafstore/internal/server"
)

// The bounds of --failure-timeout. Below the minimum an ordinary fsync or scheduling delay passes for a failure.
const (
	minFailureTimeout = 10 * time.Millisecond
	maxFailureTimeout = time.Minute
)

// minRepairDelay rejects a value that would rebuild the replicas of a machine at its first missed heartbeat.
const minRepairDelay = time.Second

// minPurgeDelay rejects a value at which the tiles would do little else than purge.
const minPurgeDelay = 100 * time.Millisecond

// minChangeRetention rejects a value at which a stream could not outlast a failover.
const minChangeRetention = time.Second

// nodeFlags holds the flags of sheaf node.
type nodeFlags struct {
	topologyPath, name, dataDirectory, profileAddress string
	machine, peerListenAddress, identity              string
	logFormat, logLevel                               string
	allowedOrigins                                    string
	disableIOURing                                    bool
	settings                                          node.Config
}

// NewNodeCommand returns the command that runs a node. Unless adjustConfig is nil, it receives the
// configuration that the flags describe before the node starts.
func NewNodeCommand(adjustConfig func(*node.Config)) *cobra.Command {
	var f nodeFlags
	command := &cobra.Command{
		Use:   "node --topology FILE --name NODE --data-dir DIR [--bootstrap]",
		Short: "Run one node",
		Long: "Run one node until SIGTERM or SIGINT. Either signal first hands its tiles over to their other replicas.\n" +
			"/readyz reports that its tiles have a writable owner and that its replicas have caught up, and /livez that it runs.\n\n" +
			"FILE only creates a cluster or names its nodes. The node runs from its stored copy of the cluster state, which\n" +
			"'sheaf topology apply' changes. A node that is removed from the topology exits with status 0.\n\n" +
			"The default budgets are for up to 3 tiles, and grow by that amount for every 4 tiles, up to 16 times.",
		Example: "  sheaf node --topology examples/topology.json --name n0 --data-dir data/n0 --bootstrap",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logOutput := daemon.NewLogWriter(command.ErrOrStderr())
			defer logOutput.Flush()
			config, err := f.loadConfig(command, logOutput)
			if err != nil {
				return err
			}
			defer logHangups(config.Node.Logger)()
			if adjustConfig != nil {
				adjustConfig(&config.Node)
			}
			return daemon.Run(command.Context(), config)
		},
	}
	flags, settings, defaults := command.Flags(), &f.settings, node.NewConfig(&topology.Local{})
	flags.SortFlags = false
	flags.StringVar(&f.topologyPath, "topology", "", "topology `file`; ignored once the node has the cluster state")
	flags.StringVar(&f.name, "name", "", "name of this `node` in the topology")
	flags.StringVar(&f.dataDirectory, "data-dir", "", "`directory` of the node's log; created if missing")
	flags.BoolVar(&settings.Bootstrap, "bootstrap", false, "create the cluster once every node of the file runs and is empty, unless one has run before")
	flags.StringVar(&f.identity, "identity", "", "serve only the cluster with this `identity`, which 'sheaf status' shows; overrides the host's record")
	flags.BoolVar(&settings.RecreateLostLogs, "recreate-lost-logs", false, "create a tile again, empty, if none of its replicas has its log")
	flags.BoolVar(&settings.TrustLocalDisk, "trust-local-disk", false,
		"declare the local logs current and start with one replica missing; prefer 'sheaf cluster declare-lost'")
	flags.DurationVar(&settings.FailureTimeout, "failure-timeout", defaults.FailureTimeout,
		"how long a suspected owner may stay silent before its tiles fail over; give every node the same value")
	flags.DurationVar(&settings.RepairDelay, "repair-delay", defaults.RepairDelay,
		"how long a machine is silent before its replicas are rebuilt elsewhere; give every node the same value")
	flags.DurationVar(&settings.PurgeDelay, "purge-delay", defaults.PurgeDelay,
		"least time for which a deleted key is shown before it is purged; give every node the same value")
	flags.DurationVar(&settings.ChangeRetention, "change-retention", defaults.ChangeRetention,
		"how long a tile keeps its changes once 'sheaf changes' has read it; give every node the same value")
	flags.Int64Var(&settings.ChangeRetentionBytes, "change-retention-bytes", 0,
		"most memory for those changes; 0 is a quarter of the memory limit")
	flags.BoolVar(&settings.DisableBalancing, "disable-balancing", false, "move no tile because of load; give it to every node or to none")
	flags.Int64Var(&settings.GossipBytesPerSecond, "gossip-bytes-per-second", defaults.GossipBytesPerSecond, "byte budget of gossip and catch-up")
	flags.Int64Var(&settings.GossipPacketsPerSecond, "gossip-packets-per-second", defaults.GossipPacketsPerSecond, "packet budget of gossip and catch-up")
	flags.Int64Var(&settings.AgreementBytesPerSecond, "agreement-bytes-per-second", defaults.AgreementBytesPerSecond, "byte budget of agreement rounds")
	flags.DurationVar(&settings.ProbeInterval, "probe-interval", defaults.ProbeInterval, "longest time between two digest comparisons of an overlap")
	flags.BoolVar(&settings.DisableShortcuts, "disable-shortcuts", false, "spread wide strips over overlaps only, one hop for each tile")
	flags.BoolVar(&settings.SendToBothBackups, "send-to-both-backups", false, "send each record to both backups at once instead of hedging to the second")
	flags.BoolVar(&f.disableIOURing, "disable-io-uring", false, "sync the log with fdatasync, which costs more CPU and is visible to strace")
	flags.StringVar(&f.machine, "machine", "", "refuse to start unless the node belongs to this `machine`")
	flags.StringVar(&f.peerListenAddress, "peer-listen-address", "", "`address` to which a port mapping forwards the node's peer_address")
	flags.StringVar(&f.allowedOrigins, "allow-origin", "", "comma-separated `origins` whose web pages may call the API, such as https://console.example")
	flags.StringVar(&f.logFormat, "log-format", "text", "`format` of the log on standard error: text or json")
	flags.StringVar(&f.logLevel, "log-level", "info", "lowest `level` to log: debug, info, warn or error")
	flags.StringVar(&f.profileAddress, "pprof-address", "", "loopback `address` on which to serve Go profiles at /debug/pprof/")
	for _, name := range []string{"topology", "name", "data-dir"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func (f *nodeFlags) loadConfig(command *cobra.Command, logOutput io.Writer) (daemon.Config, error) {
	logger, err := NewLogger(logOutput, f.logFormat, f.logLevel)
	if err != nil {
		return daemon.Config{}, err
	}
	allowedOrigins, err := server.ParseOrigins(f.allowedOrigins)
	if err != nil {
		return daemon.Config{}, fmt.Errorf("--allow-origin: %w", err)
	}
	if f.dataDirectory == "" {
		return daemon.Config{}, errors.New("--data-dir is empty, expected a directory")
	}
	if f.settings.ProbeInterval < time.Millisecond {
		return daemon.Config{}, fmt.Errorf("--probe-interval is %s, expected at least 1ms", f.settings.ProbeInterval)
	}
	if timeout := f.settings.FailureTimeout; timeout < minFailureTimeout || timeout > maxFailureTimeout {
		return daemon.Config{}, fmt.Errorf("--failure-timeout is %s, expected %s to %s", timeout, minFailureTimeout, maxFailureTimeout)
	}
	if f.settings.RepairDelay < minRepairDelay {
		return daemon.Config{}, fmt.Errorf("--repair-delay is %s, expected at least %s", f.settings.RepairDelay, minRepairDelay)
	}
	if f.settings.PurgeDelay < minPurgeDelay {
		return daemon.Config{}, fmt.Errorf("--purge-delay is %s, expected at least %s", f.settings.PurgeDelay, minPurgeDelay)
	}
	if f.settings.ChangeRetention < minChangeRetention {
		return daemon.Config{}, fmt.Errorf("--change-retention is %s, expected at least %s", f.settings.ChangeRetention, minChangeRetention)
	}
	if f.settings.ChangeRetentionBytes < 0 {
		return daemon.Config{}, fmt.Errorf("--change-retention-bytes is %d, expected at least 0", f.settings.ChangeRetentionBytes)
	}
	var pinnedOrigin uint64
	if command.Flags().Changed("identity") {
		pinnedOrigin, err = topology.ParseIdentity(f.identity)
		if err != nil {
			return daemon.Config{}, fmt.Errorf("--identity: %w", err)
		}
	}
	file, err := daemon.ReadTopologyFileFor(f.topologyPath, f.name, f.dataDirectory)
	if err != nil {
		return daemon.Config{}, err
	}
	config := node.NewConfig(file.Local)
	config.RepairDelay, config.DisableBalancing = f.settings.RepairDelay, f.settings.DisableBalancing
	config.PurgeDelay = f.settings.PurgeDelay
	config.ChangeRetention, config.ChangeRetentionBytes = f.settings.ChangeRetention, f.settings.ChangeRetentionBytes
	config.Logger = logger.With("node", f.name)
	config.Bootstrap, config.RecreateLostLogs, config.TrustLocalDisk = f.settings.Bootstrap, f.settings.RecreateLostLogs, f.settings.TrustLocalDisk
	config.ProbeInterval, config.FailureTimeout = f.settings.ProbeInterval, f.settings.FailureTimeout
	config.DisableShortcuts, config.SendToBothBackups = f.settings.DisableShortcuts, f.settings.SendToBothBackups
	for _, budget := range []struct {
		flagName  string
		value     int64
		setting   *int64
		isDefault *bool
	}{
		{"gossip-bytes-per-second", f.settings.GossipBytesPerSecond, &config.GossipBytesPerSecond, &config.DefaultBudgets.GossipBytes},
		{"gossip-packets-per-second", f.settings.GossipPacketsPerSecond, &config.GossipPacketsPerSecond, &config.DefaultBudgets.GossipPackets},
		{"agreement-bytes-per-second", f.settings.AgreementBytesPerSecond, &config.AgreementBytesPerSecond, &config.DefaultBudgets.AgreementBytes},
	} {
		if budget.value < 1 {
			return daemon.Config{}, fmt.Errorf("--%s is %d, expected at least 1", budget.flagName, budget.value)
		}
		if *budget.isDefault = !command.Flags().Changed(budget.flagName); !*budget.isDefault {
			*budget.setting = budget.value
		}
	}
	return daemon.Config{
		Node:                 config,
		File:                 file,
		Machine:              f.machine,
		PinnedOrigin:         pinnedOrigin,
		PeerListenAddress:    f.peerListenAddress,
		Notifier:             notify.Open(),
		DataDirectory:        f.dataDirectory,
		CredentialsDirectory: command.Flag(credentialsFlagName).Value.String(),
		AllowedOrigins:       allowedOrigins,
		ProfileAddress:       f.profileAddress,
		DisableIOURing:       f.disableIOURing,
		SoftwareVersion:      getSoftwareVersion(),
	}, nil
}

// NewLogger returns the logger that the values of --log-format and --log-level describe.
func NewLogger(output io.Writer, format, levelName string) (*slog.Logger, error) {
	var level slog.Level
	if level.UnmarshalText([]byte(levelName)) != nil {
		return nil, fmt.Errorf("--log-level is %q, expected debug, info, warn or error", levelName)
	}
	options := &slog.HandlerOptions{Level: level}
	switch format {
	case "text":
		return slog.New(slog.NewTextHandler(output, options)), nil
	case "json":
		return slog.New(slog.NewJSONHandler(output, options)), nil
	default:
		return nil, fmt.Errorf("--log-format is %q, expected text or json", format)
	}
}

// logHangups replaces the default action of SIGHUP, which would end the node without a handover or a message.
func logHangups(logger *slog.Logger) (stop func()) {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			logger.Warn("ignored SIGHUP; send SIGTERM to stop the node")
		}
	}()
	return func() {
		signal.Stop(hangups)
		close(hangups)
	}
}
