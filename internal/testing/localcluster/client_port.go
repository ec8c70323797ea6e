package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// plainTCPSetting keeps a Go program from listening with Multipath TCP, whose sockets take no filter.
const plainTCPSetting = "GODEBUG=multipathtcp=0"

// setClientPortBlocked makes the node's client port drop every packet, as a firewall would, or accept them again. It
// attaches a filter to the listener and to each accepted connection, which needs only the permission to trace a child.
// A restart of the node ends the fault.
func (n *Node) setClientPortBlocked(isBlocked bool) error { return n.filterClientPort(isBlocked, true) }

// SetOpenConnectionsBlocked is FaultClientPort for only the connections that the node has accepted, so that it stays reachable.
func (n *Node) SetOpenConnectionsBlocked(isBlocked bool) error {
	return n.filterClientPort(isBlocked, false)
}

func (n *Node) filterClientPort(isBlocked, includesListener bool) error {
	address, err := net.ResolveTCPAddr("tcp", n.ClientAddress())
	// A connection inherits the listener's filter. The second pass finds those that were accepted during the first.
	for pass := 0; pass < 2 && err == nil && n.IsRunning(); pass++ {
		err = filterSockets(n.PID(), address.Port, isBlocked, includesListener)
	}
	if err != nil {
		return fmt.Errorf("filter the client port of node %s: %w", n.Name(), err)
	}
	return nil
}

// filterSockets attaches or detaches the filter on each TCP socket of a process that has the local port.
func filterSockets(processID, port int, isBlocked, includesListener bool) error {
	entry, err := procfs.NewProc(processID)
	if err != nil {
		return err
	}
	process, err := unix.PidfdOpen(processID, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(process)
	descriptors, err := entry.FileDescriptors()
	for _, descriptor := range descriptors {
		// EBADF means that the process has closed the descriptor meanwhile.
		if socket, copyErr := unix.PidfdGetfd(process, int(descriptor), 0); copyErr == nil {
			err = errors.Join(err, filterSocket(socket, port, isBlocked, includesListener), unix.Close(socket))
		} else if !errors.Is(copyErr, unix.EBADF) {
			return os.NewSyscallError("pidfd_getfd", copyErr)
		}
	}
	return err
}

func filterSocket(socket, port int, isBlocked, includesListener bool) error {
	if isListening, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_ACCEPTCONN); isListening != 0 && !includesListener {
		return nil
	}
	localPort := 0
	switch address, _ := unix.Getsockname(socket); address := address.(type) {
	case *unix.SockaddrInet4:
		localPort = address.Port
	case *unix.SockaddrInet6:
		localPort = address.Port
	}
	if socketType, _ := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TYPE); socketType != unix.SOCK_STREAM || localPort != port {
		return nil
	}
	// The filter returns the number of bytes to keep.
	filter := unix.SockFilter{Code: unix.BPF_RET, K: ^uint32(0)}
	if isBlocked {
		filter.K = 0
	}
	return os.NewSyscallError("setsockopt", unix.SetsockoptSockFprog(socket, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &filter}))
}

// checkSocketFilters returns the reason why this host cannot block a port, or nil.
func checkSocketFilters() error {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", formatLoopbackAddress(0))
	if err != nil {
		return err
	}
	defer listener.Close()
	return filterSockets(os.Getpid(), listener.Addr().(*net.TCPAddr).Port, true, true)
}
