package peer

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"time"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
	"github.com/sarnhold-transit/sheafstore/internal/platform/wait"
)

// TCP repeats a lost SYN after 1 s, which is longer than a survey waits. At 2% loss, a wave without
// connections would list one running node in 30 (journal/decisions/cluster-status.md).
const (
	dialHedgeInterval = 100 * time.Millisecond
	// maxDialAttemptCount fits in the time that a survey waits.
	maxDialAttemptCount = 4
)

// DialFunction opens a connection, as net.Dialer.DialContext does.
type DialFunction func(ctx context.Context, network, address string) (net.Conn, error)

// DialTimeout is short so that the kernel's backoff does not hide a healed network.
const DialTimeout = 2 * time.Second

// DialTCP is the DialFunction of the real network.
func DialTCP(ctx context.Context, network, address string) (net.Conn, error) {
	return (&net.Dialer{Timeout: DialTimeout}).DialContext(ctx, network, address)
}

type dialResult struct {
	connection net.Conn
	err        error
}

// DialHedged starts another attempt after each dialHedgeInterval, and returns the result of the first that
// ends. Only that connection gets a TLS handshake.
func (dial DialFunction) DialHedged(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, hasReturned := make(chan dialResult), make(chan struct{})
	defer close(hasReturned)
	for attemptCount := 1; ; attemptCount++ {
		go func() {
			connection, err := dial(ctx, network, address)
			select {
			case results <- dialResult{connection, err}:
			case <-hasReturned:
				if err == nil {
					_ = connection.Close() // Nothing was sent on it.
				}
			}
		}()
		var nextAttempt <-chan time.Time
		if attemptCount < maxDialAttemptCount {
			nextAttempt = time.After(dialHedgeInterval)
		}
		select {
		case result := <-results:
			return result.connection, result.err
		case <-nextAttempt:
		}
	}
}

// withAlternative returns a function that dials alternative too, unless address connects within dialHedgeInterval.
func (dial DialFunction) withAlternative(alternative string) DialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		dialAlternative := func() (net.Conn, error) { return dial(ctx, network, alternative) }
		firstContext, cancelFirst := context.WithCancel(ctx)
		defer cancelFirst()
		second := make(chan dialResult, 1)
		hedge := time.AfterFunc(dialHedgeInterval, func() {
			connection, err := dialAlternative()
			if second <- (dialResult{connection, err}); err == nil {
				cancelFirst()
			}
		})
		connection, err := dial(firstContext, network, address)
		switch isHedged := !hedge.Stop(); {
		case err != nil && !isHedged:
			return dialAlternative()
		case err != nil:
			result := <-second
			return result.connection, result.err
		case isHedged:
			go func() {
				if result := <-second; result.err == nil {
					_ = result.connection.Close() // Nothing was sent on it.
				}
			}()
		}
		return connection, nil
	}
}

// withTLS verifies that the named node answers, on whichever host. For a nodeName of "", any node of the cluster will do.
func (dial DialFunction) withTLS(config *tls.Config, nodeName string, pacer *handshakePacer) DialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		delay, timeout := pacer.reserveHandshake(address)
		if err := wait.Sleep(ctx, delay); err != nil {
			return nil, err
		}
		connection, err := dial(ctx, network, address)
		if err != nil {
			pacer.resetBackoff(address)
			return nil, err
		}
		nodeConfig := config.Clone()
		nodeConfig.NextProtos, nodeConfig.ServerName = []string{"h2"}, credentials.GetServerName(nodeName)
		secured := tls.Client(connection, nodeConfig)
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		err = secured.HandshakeContext(ctx)
		if pacer.recordHandshake(address, err); err != nil {
			_ = connection.Close() // The handshake's error says more.
			return nil, err
		}
		return secured, nil
	}
}

// withNameCheck takes the place of withTLS in a cluster without credentials. It first asks the node for its name.
func (dial DialFunction) withNameCheck(nodeName string) DialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		checkContext, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		client := &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
		status, err := sheafv1connect.NewSheafServiceClient(client, "http://"+address).GetNodeStatus(checkContext, new(sheafv1.GetNodeStatusRequest))
		if err != nil {
			return nil, fmt.Errorf("ask the node at %s for its name: %s", address, err.Error()) // It must not pass for the error of the call.
		}
		if status.Node != nodeName {
			return nil, fmt.Errorf("node %q answers at %s, expected %q", status.Node, address, nodeName)
		}
		return dial(ctx, network, address)
	}
}
