package client

import (
	"cmp"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// setUserTimeout closes the connection when sent data stays unacknowledged for timeout. After a longer cut,
// the next retransmission would come seconds after the tiles have returned to the node.
func setUserTimeout(connection syscall.RawConn, timeout time.Duration) error {
	var optionError error
	err := connection.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return cmp.Or(err, optionError)
}
