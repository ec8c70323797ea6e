package peer

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// TCP repeats a lost SYN after 1 s, which is longer than a survey waits. At 2% loss, a wave without
// connections would list one running node in 30 (journal/cluster-status.md).
const (
	dialHedgeInterval = 100 * time.Millisecond
	// maxDialAttemptCount fits in the time that a survey waits.
	maxDialAttemptCount = 4
)

// DialFunction opens a connection, as net.Dialer.DialContext does.
type DialFunction func(ctx context.Context, network, address string) (net.Conn, error)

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

// WithAlternative returns a function that dials findAlternative(address) too, unless address connects within
// dialHedgeInterval.
func (dial DialFunction) WithAlternative(findAlternative func(address string) string) DialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		alternative := findAlternative(address)
		if alternative == address {
			return dial(ctx, network, address)
		}
		dialAlternative := func() (net.Conn, error) {
			connection, err := dial(ctx, network, alternative)
			if err != nil {
				return nil, err
			}
			return alternativeConnection{connection, alternative}, nil
		}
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

type alternativeConnection struct {
	net.Conn
	address string
}

// withTLS verifies the certificate for the host that was dialed, where net/http would use that of the URL.
func (dial DialFunction) withTLS(config *tls.Config) DialFunction {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		if alternative, isAlternative := connection.(alternativeConnection); isAlternative {
			address = alternative.address
		}
		hostConfig := config.Clone()
		hostConfig.NextProtos = []string{"h2"}
		hostConfig.ServerName, _, _ = net.SplitHostPort(address) // It has been dialed.
		secured := tls.Client(connection, hostConfig)
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		if err := secured.HandshakeContext(ctx); err != nil {
			_ = connection.Close() // The handshake's error says more.
			return nil, err
		}
		return secured, nil
	}
}
