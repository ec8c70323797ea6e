// Package socket reads and sets the state of TCP sockets. Its functions do nothing to any other connection, or to a closed one.
package socket

import (
	"io"
	"syscall"

	"golang.org/x/sys/unix"
)

func control(socket any, use func(descriptor int)) {
	if connection, isSocket := socket.(syscall.Conn); isSocket {
		if raw, err := connection.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) }) // It fails only for a closed socket.
		}
	}
}

// SetTCPOption takes a connection or a listener. It leaves the option unchanged after a failure.
func SetTCPOption(socket io.Closer, option, value int) {
	control(socket, func(descriptor int) { _ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, option, value) })
}

// GetTCPInfo returns the zero value after a failure.
func GetTCPInfo(socket io.Closer) (info unix.TCPInfo) {
	control(socket, func(descriptor int) {
		if read, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = *read
		}
	})
	return info
}

// EnableKeepAlive makes the kernel probe an idle connection every second, and end it once probeCount probes in a row have had no answer.
func EnableKeepAlive(socket io.Closer, probeCount int) {
	SetTCPOption(socket, unix.TCP_KEEPIDLE, 1)
	SetTCPOption(socket, unix.TCP_KEEPINTVL, 1)
	SetTCPOption(socket, unix.TCP_KEEPCNT, probeCount)
	control(socket, func(descriptor int) { _ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1) })
}

// DiscardAtClose makes the socket's close, also by the end of the process, reset the connection. The kernel would otherwise
// retransmit unacknowledged data for minutes.
func DiscardAtClose(socket io.Closer) {
	control(socket, func(descriptor int) {
		_ = unix.SetsockoptLinger(descriptor, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	})
}
