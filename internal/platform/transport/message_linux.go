package transport

import (
	"math/bits"
	"net/netip"
	"strconv"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// messageSlot holds what a messageHeader points to.
type messageSlot struct {
	vector unix.Iovec
	// control has room for two control messages with a 32-bit value and one with a source address. It
	// follows vector for alignment.
	control [88]byte
	// address also has room for the IPv4 form.
	address unix.RawSockaddrInet6
	// packets holds the segments of a message to send. source is the zero value if the kernel chooses it.
	packets []outgoingPacket
	source  netip.Addr
	// sourceControlSize is the size of the last control message if that sets the source address, or 0.
	sourceControlSize int
}

// putControlMessage writes one control message and returns its padded size.
func putControlMessage[Value uint16 | uint32 | unix.Inet4Pktinfo | unix.Inet6Pktinfo](buffer []byte, level, option int32, value Value) int {
	valueSize := int(unsafe.Sizeof(value))
	header := (*unix.Cmsghdr)(unsafe.Pointer(&buffer[0]))
	header.Level, header.Type = level, option
	header.SetLen(unix.CmsgLen(valueSize))
	*(*Value)(unsafe.Pointer(&buffer[unix.CmsgLen(0)])) = value
	return unix.CmsgSpace(valueSize)
}

// putSourceAddress writes the control message that sets a packet's source, and returns its padded size.
func putSourceAddress(buffer []byte, source netip.Addr) int {
	if source.Is4() { // also on a dual-stack socket
		return putControlMessage(buffer, unix.IPPROTO_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: source.As4()})
	}
	return putControlMessage(buffer, unix.IPPROTO_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: source.As16()})
}

func (m *messageSlot) fillHeader(header *messageHeader, message []byte, addressSize uint32, controlSize int) {
	m.vector.Base = &message[0]
	m.vector.SetLen(len(message))
	header.Name, header.Namelen = (*byte)(unsafe.Pointer(&m.address)), addressSize
	header.Iov, header.Iovlen = &m.vector, 1
	header.Control = &m.control[0]
	header.SetControllen(controlSize)
}

// setAddress returns the size of the address. An IPv4 socket refuses the IPv6 form.
func (m *messageSlot) setAddress(address netip.AddrPort, isIPv6Socket bool) uint32 {
	port := convertByteOrder(address.Port())
	if isIPv6Socket || !address.Addr().Is4() {
		m.address = unix.RawSockaddrInet6{Family: unix.AF_INET6, Port: port, Addr: address.Addr().As16()}
		if zone := address.Addr().Zone(); zone != "" {
			index, _ := strconv.ParseUint(zone, 10, 32) // resolveZone and getAddress write only decimal zones
			m.address.Scope_id = uint32(index)
		}
		return unix.SizeofSockaddrInet6
	}
	*m.getIPv4Address() = unix.RawSockaddrInet4{Family: unix.AF_INET, Port: port, Addr: address.Addr().As4()}
	return unix.SizeofSockaddrInet4
}

func (m *messageSlot) getAddress() netip.AddrPort {
	ip := netip.AddrFrom16(m.address.Addr).Unmap()
	if m.address.Family == unix.AF_INET {
		ip = netip.AddrFrom4(m.getIPv4Address().Addr)
	} else if m.address.Scope_id != 0 {
		ip = ip.WithZone(strconv.FormatUint(uint64(m.address.Scope_id), 10))
	}
	return netip.AddrPortFrom(ip, convertByteOrder(m.address.Port))
}

func (m *messageSlot) getIPv4Address() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&m.address))
}

// convertByteOrder converts a port between host and network byte order.
func convertByteOrder(port uint16) uint16 {
	if cpu.IsBigEndian {
		return port
	}
	return bits.ReverseBytes16(port)
}
