package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
)

const (
	// The interval between two probes of a node doubles from minProbeInterval to maxProbeInterval.
	minProbeInterval = 5 * time.Millisecond
	maxProbeInterval = 200 * time.Millisecond
	// probeTimeout ends a probe of a node that accepts connections and does not answer.
	probeTimeout = 2 * time.Second
	// maxConcurrentProbes keeps the probes of 2,000 nodes from competing with their recovery.
	maxConcurrentProbes = 64
	// readinessPath does not wait for the node's replicas, whose catch-up may take a minute.
	readinessPath = "/readyz?exclude=replicas"
	// maxProbeBodyBytes is how much of a /readyz response an error message quotes.
	maxProbeBodyBytes = 1024
)

func (s *NodeSet) configureHTTPClient() error {
	s.urlScheme = "http"
	transport := &http.Transport{DisableKeepAlives: true}
	s.httpClient = &http.Client{Transport: transport, Timeout: probeTimeout}
	if s.options.CredentialsDirectory == "" {
		return nil
	}
	var err error
	s.urlScheme = "https"
	transport.TLSClientConfig, err = credentials.LoadProbeTLSConfig(s.options.CredentialsDirectory)
	return err
}

// waitUntilListening calls onLoaded repeatedly once the node has loaded its directory, if it does not listen by then.
func (n *Node) waitUntilListening(ctx context.Context, onLoaded func()) error {
	n.mutex.Lock()
	isLoaded := n.isLoaded
	n.mutex.Unlock()
	return n.pollUntil(ctx, "listening", func() error {
		if isLoaded != nil && isLoaded.Load() {
			onLoaded()
		}
		address := n.ClientAddress()
		if address != "" && n.set.options.usesNotifiedAddresses {
			return nil
		}
		return probeListener(ctx, address)
	})
}

// probeListener returns nil if a program accepts TCP connections at address.
func probeListener(ctx context.Context, address string) error {
	if address == "" {
		return errors.New("the node has not reported its client_address")
	}
	connection, err := (&net.Dialer{Timeout: probeTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return connection.Close()
}

func (n *Node) waitUntilReady(ctx context.Context) error {
	if err := n.pollUntil(ctx, "ready", func() error { return n.probeReadiness(ctx) }); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.needsBootstrap = false
	return nil
}

func (n *Node) probeReadiness(ctx context.Context) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL()+readinessPath, nil)
	if err != nil {
		return err
	}
	response, err := n.set.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		return nil
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxProbeBodyBytes))
	return fmt.Errorf("/readyz answered %s: %s", response.Status, strings.TrimSpace(string(body)))
}

// pollUntil repeats probe until it succeeds, the node exits or ctx ends.
func (n *Node) pollUntil(ctx context.Context, stateName string, probe func() error) error {
	var lastErr error
	for interval := minProbeInterval; ; interval = min(2*interval, maxProbeInterval) {
		err := probe()
		if exitErr := n.CheckRunning(); exitErr != nil || err == nil {
			return exitErr
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("node %s is not %s: %w (%w)%s", n.name, stateName, ctx.Err(), lastErr, n.quoteLogTail())
		case <-n.Exited():
		case <-time.After(interval):
		}
	}
}
