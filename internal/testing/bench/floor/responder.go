package floor

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	// pageBytes is the least that a file system writes.
	pageBytes = 4096
	// pageCount is the size of the file that a responder overwrites in a cycle, as a log would be.
	pageCount = 256
)

// responder handles one datagram at a time. An owner therefore reads its backup's reply only after its
// own fsync, which joins the two without any state.
type responder struct {
	machines  *Machines
	index     int32
	socket    *net.UDPConn
	cookieKey []byte
	file      *os.File
	page      [pageBytes]byte
	pageIndex int64
}

// Respond answers probes as the named machine until ctx is cancelled. It keeps a temporary file in
// directory, which selects the disk.
func Respond(ctx context.Context, machines *Machines, machineName, directory string) (err error) {
	r := &responder{machines: machines, index: int32(slices.Index(machines.Names, machineName)), cookieKey: []byte(rand.Text())}
	if r.index < 0 {
		return fmt.Errorf("the topology has no machine %q", machineName)
	}
	if r.file, err = os.CreateTemp(directory, "sheaf-floor-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.file.Close(), os.Remove(r.file.Name())) }()
	// Once every page has been written, an fdatasync has no metadata to commit.
	for range pageCount {
		if _, err := r.file.Write(r.page[:]); err != nil {
			return err
		}
	}
	if err := r.file.Sync(); err != nil {
		return err
	}
	if r.socket, err = net.ListenUDP("udp", machines.getListenAddress(r.index)); err != nil {
		return err
	}
	defer r.socket.Close()
	defer context.AfterFunc(ctx, func() { r.socket.Close() })()
	return receiveMessages(r.socket, r.handleMessage)
}

// receiveMessages passes each well-formed message to handle, until the socket is closed.
func receiveMessages(socket *net.UDPConn, handle func(m message, source netip.AddrPort) error) error {
	buffer := make([]byte, kindWrite.getSize()+1) // The extra byte reveals a datagram that is too long.
	for {
		length, source, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		if m, isValid := decodeMessage(buffer[:max(length, 0)]); err == nil && isValid {
			err = handle(m, unmapAddress(source))
		}
		if err != nil {
			return err
		}
	}
}

func (r *responder) handleMessage(m message, source netip.AddrPort) error {
	switch {
	case m.Kind == kindHello:
		m.OwnerCookie = r.computeCookie(source)
		r.sendMessage(m, kindCookie, source)
	case m.Kind == kindWrite && m.OwnerCookie == r.computeCookie(source):
		m.ProberIP, m.ProberPort = source.Addr().As16(), source.Port()
		if r.machines.isValidIndex(m.Backup) {
			r.sendMessage(m, kindAppend, r.machines.getResponderAddress(m.Backup))
			return r.syncPage(m)
		}
		if err := r.syncPage(m); err != nil {
			return err
		}
		r.commitWrite(m)
	case m.Kind == kindAppend && m.BackupCookie == r.computeCookie(m.getProber()) && r.machines.isValidIndex(m.Owner):
		return r.syncAndSend(m, kindAppended, r.machines.getResponderAddress(m.Owner))
	case m.Kind == kindAppended && m.OwnerCookie == r.computeCookie(m.getProber()):
		r.commitWrite(m)
	case m.Kind == kindPush && m.NeighbourCookie == r.computeCookie(m.getProber()):
		return r.syncAndSend(m, kindAgreed, m.getProber())
	}
	return nil
}

func (r *responder) commitWrite(m message) {
	if m.Neighbour == r.index {
		// The neighbour's disk already has the write.
		r.sendMessage(m, kindAgreed, m.getProber())
	} else if r.machines.isValidIndex(m.Neighbour) {
		r.sendMessage(m, kindPush, r.machines.getResponderAddress(m.Neighbour))
	}
	r.sendMessage(m, kindCommitted, m.getProber())
}

func (r *responder) syncAndSend(m message, kind messageKind, destination netip.AddrPort) error {
	err := r.syncPage(m)
	if err == nil {
		r.sendMessage(m, kind, destination)
	}
	return err
}

func (r *responder) syncPage(m message) error {
	copy(r.page[:], m.encode(m.Kind))
	r.pageIndex = (r.pageIndex + 1) % pageCount
	if _, err := r.file.WriteAt(r.page[:], r.pageIndex*pageBytes); err != nil {
		return err
	}
	for {
		if err := unix.Fdatasync(int(r.file.Fd())); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fdatasync", err)
		}
	}
}

func (r *responder) sendMessage(m message, kind messageKind, destination netip.AddrPort) {
	_, _ = r.socket.WriteToUDPAddrPort(m.encode(kind), destination) // The prober counts the probe as lost.
}

func (r *responder) computeCookie(prober netip.AddrPort) cookie {
	hash := hmac.New(sha256.New, r.cookieKey)
	hash.Write(prober.AppendTo(nil))
	return cookie(hash.Sum(nil))
}
