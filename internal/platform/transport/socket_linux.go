package transport

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
)

const (
	// socketBufferBytes is doubled by the kernel, which charges about 2.3 KiB for a full packet. It
	// holds what 14,000 packets per second deliver during a pause of 500 ms. Only queued packets use memory.
	socketBufferBytes = 8 << 20
	// receiveBatchSize is the number of messages in one recvmmsg call. Each needs a buffer of
	// maxMessageSize, of which only the pages that packets reach become resident.
	receiveBatchSize = 16
	// maxMessageSize is the most that receive offload (UDP_GRO) coalesces into one message.
	maxMessageSize = 64 << 10
	// sendBatchSize is the number of messages in one sendmmsg call.
	sendBatchSize = 64
	// maxSegmentCount is the number of packets in one segmented message (UDP_SEGMENT). The message must
	// fit in a UDP length, and a firewall or queue that drops it drops all of its packets.
	maxSegmentCount = 16
	// sourceRetryInterval is how long the kernel chooses the source address after it has refused the
	// topology's. Behind address translation it always refuses, which costs one failed batch per interval.
	sourceRetryInterval = time.Second
	// segmentRetryInterval is the longest time for which a destination gets single packets after its route has refused
	// a segmented message. A route that always refuses costs one failed batch per interval, and no packet.
	segmentRetryInterval = time.Second
)

// ClassCodePoints holds the DSCP of each class: EF, CS4 and AF11.
var ClassCodePoints = [wire.ClassCount]uint32{wire.ClassCommit: 46, wire.ClassAgreement: 32, wire.ClassGossip: 10}

// socket sends and receives batches of packets without blocking.
//
// It makes the system calls itself because x/net's ReadBatch allocates an address for each packet and
// cannot poll. They are raw calls: they never block, and an ordinary one wakes the runtime's monitor thread.
type socket struct {
	address    string
	descriptor uintptr
	isIPv6     bool
	// canSegment is set if the kernel has UDP_SEGMENT. unsegmented holds, until segmentRetryAt, the destinations whose routes refuse it.
	canSegment     bool
	unsegmented    map[netip.AddrPort]bool
	segmentRetryAt time.Time
	// isWildcard is set if the socket is bound to every address, so that each message must name its source.
	isWildcard bool
	// sourceRetryAt holds, by family, when the topology's address is next tried as the source.
	sourceRetryAt [2]time.Time
	// receiveBufferBytes is what the kernel granted of socketBufferBytes.
	receiveBufferBytes int
	counters           *counters

	sendHeaders    [sendBatchSize]messageHeader
	sendSlots      [sendBatchSize]messageSlot
	receiveHeaders [receiveBatchSize]messageHeader
	receiveSlots   [receiveBatchSize]messageSlot
	receiveBuffer  []byte
	// receivedCount is the number of messages that readBatch has read and deliverBatch has not delivered.
	receivedCount int
}

// newSocket closes connection and keeps a duplicate of its descriptor.
func newSocket(connection *net.UDPConn, counters *counters) (*socket, error) {
	defer connection.Close()
	raw, err := connection.SyscallConn()
	if err != nil {
		return nil, err
	}
	var descriptor int
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, controlErr); err != nil {
		return nil, err
	}
	s := &socket{address: connection.LocalAddr().String(), descriptor: uintptr(descriptor), counters: counters, isWildcard: connection.LocalAddr().(*net.UDPAddr).IP.IsUnspecified()}
	if err = s.configure(descriptor); err == nil {
		// The buffer is mapped outside the Go heap, which would clear it and count it towards its goal.
		s.receiveBuffer, err = unix.Mmap(-1, 0, receiveBatchSize*maxMessageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	}
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	for index := range s.receiveHeaders {
		slot := &s.receiveSlots[index]
		slot.fillHeader(&s.receiveHeaders[index], s.getReceiveBuffer(index), unix.SizeofSockaddrInet6, len(slot.control))
	}
	return s, nil
}

func (s *socket) configure(descriptor int) error {
	// The forced options ignore net.core.rmem_max and wmem_max, but need CAP_NET_ADMIN.
	for forced, limited := range map[int]int{unix.SO_RCVBUFFORCE: unix.SO_RCVBUF, unix.SO_SNDBUFFORCE: unix.SO_SNDBUF} {
		if unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, forced, socketBufferBytes) != nil {
			if err := unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, limited, socketBufferBytes); err != nil {
				return err
			}
		}
	}
	// These options are optimizations and statistics, which a kernel may lack.
	s.canSegment = unix.SetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_SEGMENT, 0) == nil
	_ = unix.SetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_GRO, 1)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RXQ_OVFL, 1)

	doubledBytes, bufferErr := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	domain, domainErr := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DOMAIN)
	s.receiveBufferBytes, s.isIPv6 = doubledBytes/2, domain == unix.AF_INET6
	return errors.Join(bufferErr, domainErr)
}

// getBufferUsage returns the fraction of the send buffer that is in use, or 0 after a failure.
func (s *socket) getBufferUsage() float64 {
	var values [unix.SK_MEMINFO_SNDBUF + 1]uint32
	size := uint32(unsafe.Sizeof(values))
	_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, s.descriptor, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&values)), uintptr(unsafe.Pointer(&size)), 0)
	return float64(values[unix.SK_MEMINFO_WMEM_ALLOC]) / float64(max(values[unix.SK_MEMINFO_SNDBUF], 1))
}

func (s *socket) close() error {
	return errors.Join(unix.Close(int(s.descriptor)), unix.Munmap(s.receiveBuffer))
}

func (s *socket) getReceiveBuffer(index int) []byte {
	return s.receiveBuffer[index*maxMessageSize:][:maxMessageSize]
}

// readBatch reads the next batch unless one is undelivered, and reports whether there is one.
func (s *socket) readBatch() bool {
	if s.receivedCount == 0 {
		// An unconnected UDP socket reports no network errors, so a failure means that it is empty.
		s.receivedCount, _ = s.transferMessages(unix.SYS_RECVMMSG, s.receiveHeaders[:])
	}
	return s.receivedCount > 0
}

// deliverAll passes the packets that have arrived to handle, until deadline. It reports whether it has emptied the socket.
func (s *socket) deliverAll(deadline time.Time, handle func(packet []byte, source netip.AddrPort)) (isDrained bool) {
	// The batch that Wait read can precede a pause, so it does not show that the socket is empty now.
	s.deliverBatch(handle)
	for range maxReceiveBatchCount {
		if !s.readBatch() || !s.deliverBatch(handle) {
			return true
		}
		if time.Now().After(deadline) {
			break
		}
	}
	return false
}

// deliverBatch passes each packet of the batch to handle, and reports whether the batch was full.
func (s *socket) deliverBatch(handle func(packet []byte, source netip.AddrPort)) (wasFull bool) {
	packetCount := 0
	for index := range s.receivedCount {
		header, slot := &s.receiveHeaders[index], &s.receiveSlots[index]
		message := s.getReceiveBuffer(index)[:header.length]
		segmentSize, source := s.parseControl(slot.control[:header.Controllen]), slot.getAddress()
		for ; len(message) > 0; packetCount++ {
			size := min(segmentSize, len(message))
			handle(message[:size], source)
			message = message[size:]
		}
		header.Namelen = unix.SizeofSockaddrInet6
		header.SetControllen(len(slot.control))
	}
	s.counters.receivedPackets.Add(uint64(packetCount))
	wasFull, s.receivedCount = s.receivedCount == receiveBatchSize, 0
	return wasFull
}

// parseControl records the kernel's drop count and returns the size of the message's packets.
func (s *socket) parseControl(control []byte) (segmentSize int) {
	segmentSize = maxMessageSize
	for len(control) >= unix.CmsgLen(4) {
		header, data, remainder, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		}
		switch {
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO:
			segmentSize = max(1, int(binary.NativeEndian.Uint32(data)))
		case header.Level == unix.SOL_SOCKET && header.Type == unix.SO_RXQ_OVFL:
			s.counters.droppedPackets[dropReceiveOverflow].Store(uint64(binary.NativeEndian.Uint32(data)))
		}
		control = remainder
	}
	return segmentSize
}

// send transmits the outbox from ownAddresses. It drops a message that the kernel refuses, as a network would.
func (s *socket) send(now time.Time, o *outbox, ownAddresses *addressPair) {
	if len(s.unsegmented) > 0 && !now.Before(s.segmentRetryAt) {
		s.unsegmented = nil
	}
	for packets := o.packets; len(packets) > 0; {
		messageCount := 0
		for ; messageCount < sendBatchSize && len(packets) > 0; messageCount++ {
			packetCount := s.countSegments(packets)
			s.prepareMessage(messageCount, o.buffer, packets[:packetCount], s.selectSource(now, ownAddresses, packets[0].address))
			packets = packets[packetCount:]
		}
		s.sendMessages(now, o.buffer, messageCount)
	}
}

// selectSource returns the source address for destination, or the zero value to let the kernel choose.
// The scopes must match: /etc/hosts often maps a machine's own name to a loopback address.
func (s *socket) selectSource(now time.Time, ownAddresses *addressPair, destination netip.AddrPort) netip.Addr {
	family := getFamily(destination)
	source, target := ownAddresses[family].Addr(), destination.Addr()
	if !s.isWildcard || now.Before(s.sourceRetryAt[family]) ||
		source.IsLoopback() != target.IsLoopback() || source.IsLinkLocalUnicast() != target.IsLinkLocalUnicast() {
		return netip.Addr{}
	}
	return source
}

// countSegments returns how many leading packets form one segmented message: they have one address
// and class, and one size except that the last may be shorter.
func (s *socket) countSegments(packets []outgoingPacket) int {
	first, count := &packets[0], 1
	canSegment := s.canSegment && !s.unsegmented[first.address]
	for canSegment && count < min(len(packets), maxSegmentCount) {
		next, segmentSize := &packets[count], first.end-first.start
		isAfterFullSegments := next.start-first.start == count*segmentSize
		if next.address != first.address || next.class != first.class || next.end-next.start > segmentSize || !isAfterFullSegments {
			break
		}
		count++
	}
	return count
}

func (s *socket) prepareMessage(index int, buffer []byte, packets []outgoingPacket, source netip.Addr) {
	first, slot := &packets[0], &s.sendSlots[index]
	level, option := int32(unix.IPPROTO_IPV6), int32(unix.IPV6_TCLASS)
	if first.address.Addr().Is4() {
		level, option = unix.IPPROTO_IP, unix.IP_TOS // also on a dual-stack socket
	}
	controlSize := putControlMessage(slot.control[:], level, option, ClassCodePoints[first.class]<<2)
	if len(packets) > 1 {
		controlSize += putControlMessage(slot.control[controlSize:], unix.SOL_UDP, unix.UDP_SEGMENT, uint16(first.end-first.start))
	}
	slot.packets, slot.source, slot.sourceControlSize = packets, source, 0
	if source.IsValid() {
		slot.sourceControlSize = putSourceAddress(slot.control[controlSize:], source)
	}
	addressSize := slot.setAddress(first.address, s.isIPv6)
	slot.fillHeader(&s.sendHeaders[index], buffer[first.start:packets[len(packets)-1].end], addressSize, controlSize+slot.sourceControlSize)
}

func (s *socket) sendMessages(now time.Time, buffer []byte, messageCount int) {
	for index := 0; index < messageCount; index++ {
		sentCount, errno := s.transferMessages(unix.SYS_SENDMMSG, s.sendHeaders[index:messageCount])
		packetCount := 0
		for end := index + sentCount; index < end; index++ {
			packetCount += len(s.sendSlots[index].packets)
		}
		s.counters.sentPackets.Add(uint64(packetCount))
		if index == messageCount {
			return
		}
		// sendmmsg stops at the first failure, and reports its cause only if it sent nothing.
		if errno == 0 {
			index-- // send it again, as the first message
			continue
		}
		s.retryMessage(now, buffer, index, errno)
	}
}

// retryMessage sends a refused message without the options that errno may blame, and reports whether a packet was sent.
// An errno has many causes, so only the success of such a retry turns an option off, and only for an interval.
func (s *socket) retryMessage(now time.Time, buffer []byte, index int, errno syscall.Errno) (isSent bool) {
	slot := &s.sendSlots[index]
	// These errors can mean that the source is not an address of this host.
	if slot.sourceControlSize > 0 && (errno == unix.EINVAL || errno == unix.ENETUNREACH) {
		errno = s.sendWithoutSource(now, index)
		if errno == 0 {
			return true
		}
	}
	// These can mean that the route cannot segment, for example because its MTU is too small.
	if len(slot.packets) > 1 && (errno == unix.EIO || errno == unix.EINVAL || errno == unix.EMSGSIZE) {
		return s.sendUnsegmented(now, buffer, index)
	}
	s.counters.drop(dropSendError, len(slot.packets))
	return false
}

// sendUnsegmented sends each packet of a refused message alone, and reports whether one was sent.
func (s *socket) sendUnsegmented(now time.Time, buffer []byte, index int) (isSent bool) {
	packets, source := s.sendSlots[index].packets, s.sendSlots[index].source
	for packetIndex := range packets {
		s.prepareMessage(index, buffer, packets[packetIndex:packetIndex+1], source)
		_, errno := s.transferMessages(unix.SYS_SENDMMSG, s.sendHeaders[index:index+1])
		if errno == 0 {
			s.counters.sentPackets.Add(1)
			isSent = true
		} else if s.retryMessage(now, buffer, index, errno) {
			isSent = true
		}
	}
	if !isSent {
		return false
	}
	if s.unsegmented == nil {
		s.unsegmented, s.segmentRetryAt = map[netip.AddrPort]bool{}, now.Add(segmentRetryInterval)
	}
	s.unsegmented[packets[0].address] = true
	return true
}

// sendWithoutSource sends a refused message again from the kernel's choice of address. Success proves
// that the source address was the cause.
func (s *socket) sendWithoutSource(now time.Time, index int) syscall.Errno {
	header, slot := &s.sendHeaders[index], &s.sendSlots[index]
	header.SetControllen(int(header.Controllen) - slot.sourceControlSize)
	_, errno := s.transferMessages(unix.SYS_SENDMMSG, s.sendHeaders[index:index+1])
	if errno == 0 {
		s.sourceRetryAt[getFamily(slot.getAddress())] = now.Add(sourceRetryInterval)
		s.counters.sentPackets.Add(uint64(len(slot.packets)))
	}
	return errno
}

// transferMessages calls recvmmsg or sendmmsg.
func (s *socket) transferMessages(call uintptr, headers []messageHeader) (int, syscall.Errno) {
	count, _, errno := unix.RawSyscall6(call, s.descriptor, uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(count), 0
}
