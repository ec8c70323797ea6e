//go:build !linux

package client

import (
	"syscall"
	"time"
)

// setUserTimeout does nothing, since only Linux has TCP_USER_TIMEOUT.
func setUserTimeout(syscall.RawConn, time.Duration) error { return nil }

// delayAcknowledgements returns dial, since only Linux has TCP_QUICKACK.
func delayAcknowledgements(dial dialFunction) dialFunction { return dial }
