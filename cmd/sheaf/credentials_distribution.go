package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/format/version"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

const (
	distributionPollInterval = 250 * time.Millisecond
	// portProbeTimeout outlasts one retransmission of a SYN. A TCP proxy without a backend closes a connection within proxyCloseTimeout.
	portProbeTimeout, proxyCloseTimeout = 2 * time.Second, 250 * time.Millisecond
	maxPortProbeCount                   = 256
)

// errIncompleteTopology keeps a step from leaving a node with a certificate of the old authority, or without its host.
var errIncompleteTopology = errors.New("--topology lacks some of the cluster's nodes, or their present hosts")

// distributionCheck precedes each step of a rotation. A running node that missed two steps would keep its old secrets, so only
// stopped ones can be skipped.
type distributionCheck struct {
	rotation                             credentials.Rotation
	skipsStoppedNodes, needsFinalization bool
}

// waitForNodes returns once every node of the cluster has loaded the files that the directory holds for it.
func (c distributionCheck) waitForNodes(command *cobra.Command, flags *clientFlags, timeout time.Duration) error {
	ctx := command.Context()
	store, err := flags.connect(ctx)
	if err != nil {
		if c.skipsStoppedNodes && len(listListeningNodes(ctx, c.rotation.Subjects)) == 0 {
			return ctx.Err()
		}
		return fmt.Errorf("%w\nIf every node is stopped, pass --skip-check", err)
	}
	defer store.Close()
	deadline, nextProgressTime := time.Now().Add(timeout), time.Now().Add(waitProgressInterval)
	for {
		err := c.checkNodes(ctx, store)
		_, isFinal := errors.AsType[*version.UnsupportedError](err)
		if err == nil || isFinal || errors.Is(err, errIncompleteTopology) || time.Now().After(deadline) || wait.Sleep(ctx, distributionPollInterval) != nil {
			return err
		}
		if time.Now().After(nextProgressTime) {
			nextProgressTime = time.Now().Add(waitProgressInterval)
			fmt.Fprintln(command.ErrOrStderr(), "waiting:", escapeText(err.Error()))
		}
	}
}

func (c distributionCheck) checkNodes(ctx context.Context, store *client.Client) error {
	status, err := store.GetClusterStatus(ctx, &sheafv1.GetClusterStatusRequest{Passive: true, NodesOnly: true, IncludeNodes: true})
	if err != nil {
		return err
	}
	// The version is 0 until the cluster has been created.
	if actual := version.Cluster(status.ClusterVersion); c.needsFinalization && actual != 0 && !actual.Supports(version.CredentialRotation) {
		return actual.Require(version.CredentialRotation)
	}
	outline, err := store.GetTopologyOutline(ctx)
	if err != nil {
		return err
	}
	if err := c.checkSubjects(status, outline.Nodes); err != nil {
		return err
	}
	if err := c.checkUnreachableNodes(ctx, status.UnreachableNodes); err != nil {
		return err
	}
	var outdated []string
	var problem string
	for _, node := range status.Nodes {
		if node.MaxClusterVersion == 0 {
			return fmt.Errorf("node %q runs the previous release: %w", node.Node, version.Lowest.Require(version.CredentialRotation))
		}
		expected, err := credentials.LoadNode(c.rotation.Directory, c.rotation.ClusterID, node.Node)
		if err != nil {
			return err
		}
		if node.CredentialsDigest != expected.Digest {
			outdated, problem = append(outdated, node.Node), cmp.Or(problem, node.CredentialsProblem)
		}
	}
	if problem != "" {
		problem = "; " + problem
	}
	if len(outdated) > 0 {
		return fmt.Errorf("these nodes use other files than those of %s, so give their machines their export: %s%s",
			c.rotation.Directory, formatShortList(outdated), problem)
	}
	return nil
}

func (c distributionCheck) checkSubjects(status *sheafv1.GetClusterStatusResponse, routes []*sheafv1.NodeRoute) error {
	missing := slices.Clone(status.UnreachableNodes)
	for _, node := range status.Nodes {
		missing = append(missing, node.Node)
	}
	clientAddresses := map[string]string{}
	for _, route := range routes {
		clientAddresses[route.Name] = route.ClientAddress
	}
	missing = slices.DeleteFunc(missing, func(name string) bool {
		address, hasRoute := clientAddresses[name]
		return slices.ContainsFunc(c.rotation.Subjects, func(subject credentials.Subject) bool {
			return subject.Name == name && (!hasRoute || subject.HasSameHost(address))
		})
	})
	if len(missing) > 0 {
		return fmt.Errorf("%w: %s; expected the output of 'sheaf topology get'", errIncompleteTopology, formatShortList(missing))
	}
	return nil
}

func (c distributionCheck) checkUnreachableNodes(ctx context.Context, names []string) error {
	subjects := slices.DeleteFunc(slices.Clone(c.rotation.Subjects), func(subject credentials.Subject) bool { return !slices.Contains(names, subject.Name) })
	if listening := listListeningNodes(ctx, subjects); len(listening) > 0 {
		return fmt.Errorf("these nodes run, but do not answer or refuse the token: %s; give their machines their export and restart them, or stop them",
			formatShortList(listening))
	}
	if len(names) > 0 && !c.skipsStoppedNodes {
		return fmt.Errorf("these nodes do not answer: %s; start them, or pass --skip-check if they are stopped", formatShortList(names))
	}
	return ctx.Err()
}

// listListeningNodes returns the names of those whose client port holds a connection open, as that of a paused process does too.
func listListeningNodes(ctx context.Context, subjects []credentials.Subject) []string {
	names, dialer := make([]string, len(subjects)), net.Dialer{Timeout: portProbeTimeout}
	var probes errgroup.Group
	probes.SetLimit(maxPortProbeCount)
	for index, subject := range subjects {
		probes.Go(func() error {
			if connection, err := dialer.DialContext(ctx, "tcp", subject.ClientAddress); err == nil && staysOpen(connection) {
				names[index] = subject.Name
			}
			return nil
		})
	}
	_ = probes.Wait() // No probe fails.
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// staysOpen closes the connection.
func staysOpen(connection net.Conn) bool {
	defer connection.Close()
	_ = connection.SetReadDeadline(time.Now().Add(proxyCloseTimeout)) // Read reports a failure.
	_, err := connection.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}
