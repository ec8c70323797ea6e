package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
	"github.com/sarnhold-transit/sheafstore/internal/server/survey"
)

func init() { commandConstructors = append(commandConstructors, newStatusCommand) }

const (
	// surveyInterval spaces the surveys of --wait, each of which runs rounds on every overlap.
	surveyInterval = 250 * time.Millisecond
	// waitRoundTimeout lets a survey of --wait outlast a short pause of a node. Some node of a large cluster
	// may be paused at all times, and a survey ends as soon as the last one has answered.
	waitRoundTimeout = time.Second
	// A survey starts a round on every overlap at once, and the nodes may share a few busy cores. The last round
	// therefore gets roundTimeoutPerOverlap for each overlap of a host, which is 4 s for a city on one (journal/decisions/cluster-status.md).
	roundTimeoutPerOverlap = 100 * time.Microsecond
	maxRoundTimeout        = 10 * time.Second
	// maxHostImbalance is the ratio of the busiest host's overlaps to the mean that this allows for.
	maxHostImbalance = 4
	// waitProgressInterval spaces the progress lines of --wait.
	waitProgressInterval = 2 * time.Second
)

type statusFlags struct {
	clientFlags
	waits       bool
	waitTimeout time.Duration
	// machine is the value of --can-stop, or of --can-restart if keepsDisk is set.
	machine       string
	keepsDisk     bool
	listsAllNodes bool
}

func newStatusCommand() *cobra.Command {
	var flags statusFlags
	command := &cobra.Command{
		Use:   "status",
		Short: "Survey the cluster: agreement, energy, owners, redundancy, the controller and nodes that need attention",
		Long: "Survey the cluster: agreement, energy, owners, redundancy, the controller and nodes that need attention.\n\n" +
			"Without a condition flag, the exit status is 0 whenever a node answered. A cluster is\n" +
			"settled only while nobody writes, so under load use --wait with --can-stop or --can-restart.",
		Example: "  sheaf status --wait\n  sheaf status --wait --can-stop m1 && ssh m1 reboot",
		Args:    cobra.NoArgs,
		RunE:    func(command *cobra.Command, _ []string) error { return flags.run(command) },
	}
	flags.register(command)
	command.Flags().BoolVar(&flags.waits, "wait", false, "repeat until the cluster is settled with redundancy restored, or until --can-stop or --can-restart holds")
	command.Flags().DurationVar(&flags.waitTimeout, "timeout", 5*time.Minute, "time after which --wait fails")
	command.Flags().StringVar(&flags.machine, "can-stop", "", "exit with status 0 only if `MACHINE`, or a whole site, can stop, and even lose its disk, while every tile stays writable")
	command.Flags().StringVar(&flags.machine, "can-restart", "", "like --can-stop for a `MACHINE` that keeps its disk")
	command.Flags().BoolVar(&flags.listsAllNodes, "all-nodes", false, "list healthy nodes too")
	command.MarkFlagsMutuallyExclusive("can-stop", "can-restart")
	for _, name := range []string{"can-stop", "can-restart"} {
		cobra.CheckErr(command.RegisterFlagCompletionFunc(name, flags.completeArguments(listMachineAndSiteNames)))
	}
	return command
}

func (f *statusFlags) run(command *cobra.Command) error {
	f.keepsDisk = command.Flags().Changed("can-restart")
	if f.machine == "" && (f.keepsDisk || command.Flags().Changed("can-stop")) {
		return errors.New("the name of the machine to stop or restart is empty")
	}
	config, err := f.buildConfig()
	if err != nil {
		return err
	}
	config.DisableRetries = true // The survey repeats by itself.
	survey := statusSurvey{config: config, flags: f}
	defer survey.close()
	ctx, output := command.Context(), command.OutOrStdout()
	startTime, progressTime := time.Now(), time.Now()
	status, err := survey.run(ctx)
	for f.waits && isAwaitable(err) {
		if time.Since(startTime) >= f.waitTimeout {
			err = fmt.Errorf("--timeout of %v passed: %w", f.waitTimeout, err)
			break
		}
		if time.Since(progressTime) >= waitProgressInterval {
			progressTime = time.Now()
			reason, _, _ := strings.Cut(err.Error(), "\n")
			fmt.Fprintln(command.ErrOrStderr(), "waiting:", escapeText(reason))
		}
		if wait.Sleep(ctx, surveyInterval) != nil {
			return ctx.Err()
		}
		status, err = survey.run(ctx)
	}
	if status == nil {
		return err
	}
	if !f.listsAllNodes {
		status.Nodes = slices.DeleteFunc(status.Nodes, isNodeHealthy)
	}
	if f.printsJSON {
		return errors.Join(printMessageJSON(output, status), err)
	}
	if printError := printClusterStatus(output, status); printError != nil || err != nil {
		return errors.Join(printError, err)
	}
	if f.machine != "" {
		fmt.Fprintf(output, "\n%s %s can %s\n", survey.domainKind, escapeText(f.machine), f.getOperationName())
	}
	return nil
}

func (f *statusFlags) getOperationName() string {
	if f.keepsDisk {
		return "restart"
	}
	return "stop"
}

// unmetConditionError says why the condition of --wait, --can-stop or --can-restart does not hold.
type unmetConditionError struct{ error }

// isAwaitable reports whether err may end without a change to the command line.
func isAwaitable(err error) bool {
	code := connect.CodeOf(err)
	return errors.As(err, new(unmetConditionError)) ||
		code == connect.CodeUnavailable || code == connect.CodeDeadlineExceeded || code == connect.CodeResourceExhausted
}

// statusSurvey connects on first success, so that --wait can start before the cluster.
type statusSurvey struct {
	config client.Config
	flags  *statusFlags
	store  *client.Client
	// domainKind says whether flags.machine names a machine or a site.
	domainKind string
	// scaledTimeoutMs is 0 until fetchStatus has had to repeat a survey.
	scaledTimeoutMs uint32
}

func (s *statusSurvey) close() {
	if s.store != nil {
		s.store.Close()
	}
}

// run returns the status if a node answered, and an error unless the flags' condition holds.
func (s *statusSurvey) run(ctx context.Context) (status *sheafv1.GetClusterStatusResponse, err error) {
	if s.store == nil {
		if s.store, err = connectWithHint(ctx, s.config); err != nil {
			return nil, err
		}
	}
	machine := s.flags.machine
	request := &sheafv1.GetClusterStatusRequest{IncludeNodes: machine != "" || s.flags.listsAllNodes}
	// The advice on a machine needs an answer from every backup, however distant.
	if s.flags.waits || machine != "" {
		request.TimeoutMs = uint32(waitRoundTimeout.Milliseconds())
	}
	if status, err = s.fetchStatus(ctx, request); err != nil {
		return nil, err
	}
	if err := s.addVersions(ctx, status); err != nil {
		return nil, err
	}
	if machine != "" {
		routing, err := s.store.GetTopologyOutline(ctx)
		if err != nil {
			return nil, err
		}
		s.domainKind = getDomainKind(routing, machine)
		if !slices.Contains(listMachineAndSiteNames(routing), machine) {
			return nil, fmt.Errorf("the site or machine %q is not in generation %d of the topology", machine, routing.Generation)
		}
		if s.flags.keepsDisk {
			err = client.CheckCanRestart(status, machine)
		} else {
			err = client.CheckCanStop(status, machine)
		}
		if err != nil {
			return status, unmetConditionError{fmt.Errorf("%s %q must not %s: %w", s.domainKind, machine, s.flags.getOperationName(), err)}
		}
	} else if s.flags.waits {
		return status, checkSettled(status)
	}
	return status, nil
}

// fetchStatus surveys the cluster. If that finds a fault which the timeout may have caused in a cluster
// of this size, it surveys again with a timeout that suits the size.
func (s *statusSurvey) fetchStatus(ctx context.Context, request *sheafv1.GetClusterStatusRequest) (*sheafv1.GetClusterStatusResponse, error) {
	request.TimeoutMs = max(request.TimeoutMs, s.scaledTimeoutMs)
	status, err := s.store.GetClusterStatus(ctx, request)
	if err != nil || status.UnsettledOverlapCount == 0 && status.RedundancyRestored {
		return status, err
	}
	routing, err := s.store.GetTopologyOutline(ctx)
	if err != nil {
		return nil, err
	}
	timeout := min(time.Duration(estimateHostOverlapCount(routing, status))*roundTimeoutPerOverlap, maxRoundTimeout)
	if timeoutMs := uint32(timeout.Milliseconds()); timeout > survey.DefaultTimeout && timeoutMs > request.TimeoutMs {
		s.scaledTimeoutMs, request.TimeoutMs = timeoutMs, timeoutMs
		return s.store.GetClusterStatus(ctx, request)
	}
	return status, nil
}

// estimateHostOverlapCount returns the number of overlaps that the busiest host may have. It counts hosts by their addresses,
// since the machines of a test cluster share one.
func estimateHostOverlapCount(routing *sheafv1.GetTopologyResponse, status *sheafv1.GetClusterStatusResponse) int {
	hosts := map[string]bool{}
	for _, node := range routing.Nodes {
		if host, _, err := net.SplitHostPort(node.ClientAddress); err == nil && !topology.IsLoopbackAddress(node.ClientAddress) {
			hosts[host] = true
		}
	}
	return maxHostImbalance * int(status.OverlapCount) / max(len(hosts), maxHostImbalance)
}

// checkSettled is the condition of --wait alone.
func checkSettled(status *sheafv1.GetClusterStatusResponse) error {
	switch {
	case status.Settled && status.RedundancyRestored:
		return nil
	case len(status.RefusingNodes) > 0:
		return unmetConditionError{client.CheckTokenAccepted(status)}
	case status.RedundancyRestored && status.UnsettledOverlapCount == 0:
		return unmetConditionError{errors.New("every overlap is agreed, but writes continue; under load, use --wait with --can-stop or --can-restart")}
	default:
		return unmetConditionError{fmt.Errorf("settled: %s; %d of %d overlaps unsettled; %d tiles without an owner; %d nodes did not answer; redundancy restored: %s",
			formatYesNo(status.Settled), status.UnsettledOverlapCount, status.OverlapCount, len(status.OwnerlessTiles), len(status.UnreachableNodes), formatYesNo(status.RedundancyRestored))}
	}
}
