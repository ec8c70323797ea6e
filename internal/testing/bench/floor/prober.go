package floor

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// helloInterval separates the hellos to a responder that has not answered.
const helloInterval = 100 * time.Millisecond

// Probe is one write along a Path. A time is zero if its reply has not arrived.
type Probe struct {
	Path
	ScheduledAt, CommittedAt, AgreedAt time.Time
}

// Prober sends probes and records their replies. It is safe for concurrent use.
type Prober struct {
	id         uint64
	machines   *Machines
	socket     *net.UDPConn
	receiveErr chan error

	mutex   sync.Mutex
	cookies map[int32]cookie
	// probes is by message.ProbeIndex.
	probes []Probe
}

// Connect returns a Prober for paths, once each of their responders has answered. It gives up at the end
// of ctx.
func Connect(ctx context.Context, machines *Machines, paths []Path) (*Prober, error) {
	socket, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	p := &Prober{id: rand.Uint64(), machines: machines, socket: socket, receiveErr: make(chan error, 1), cookies: map[int32]cookie{}}
	go func() { p.receiveErr <- receiveMessages(socket, p.recordReply) }()

	var silent []int32
	for _, path := range paths {
		silent = append(silent, path.Owner, path.Backup, path.Neighbour)
	}
	slices.Sort(silent)
	silent = slices.Compact(silent)
	for {
		if silent = slices.DeleteFunc(silent, p.isConnected); len(silent) == 0 {
			return p, nil
		}
		if ctx.Err() != nil {
			_, err := p.Close()
			return nil, errors.Join(fmt.Errorf("%d machines did not answer; the first is %q, which must run 'sheaf bench floor' on UDP %v: %w",
				len(silent), machines.Names[silent[0]], machines.Addresses[silent[0]], ctx.Err()), err)
		}
		for _, index := range silent {
			p.sendMessage(message{Path: Path{Owner: index}}, kindHello)
		}
		time.Sleep(helloInterval)
	}
}

func (p *Prober) isConnected(index int32) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_, hasCookie := p.cookies[index]
	return hasCookie || index == NoMachine
}

// SendProbe starts a probe along one of the paths that Connect was given.
func (p *Prober) SendProbe(path Path, scheduledAt time.Time) {
	p.mutex.Lock()
	m := message{
		ProbeIndex: uint64(len(p.probes)), Path: path,
		OwnerCookie: p.cookies[path.Owner], BackupCookie: p.cookies[path.Backup], NeighbourCookie: p.cookies[path.Neighbour],
	}
	p.probes = append(p.probes, Probe{Path: path, ScheduledAt: scheduledAt})
	p.mutex.Unlock()
	p.sendMessage(m, kindWrite)
}

func (p *Prober) sendMessage(m message, kind messageKind) {
	m.ProberID = p.id
	_, _ = p.socket.WriteToUDPAddrPort(m.encode(kind), p.machines.Addresses[m.Owner]) // A failure counts as a loss.
}

func (p *Prober) recordReply(m message, _ netip.AddrPort) error {
	if m.ProberID != p.id {
		return nil
	}
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if m.Kind == kindCookie {
		p.cookies[m.Owner] = m.OwnerCookie
	}
	if m.ProbeIndex >= uint64(len(p.probes)) {
		return nil
	}
	switch probe := &p.probes[m.ProbeIndex]; {
	case m.Kind == kindCommitted && probe.CommittedAt.IsZero():
		probe.CommittedAt = now
	case m.Kind == kindAgreed && probe.AgreedAt.IsZero():
		probe.AgreedAt = now
	}
	return nil
}

// Close stops receiving, and returns every probe that was sent. Call it once.
func (p *Prober) Close() ([]Probe, error) {
	err := errors.Join(p.socket.Close(), <-p.receiveErr)
	return p.probes, err
}
