package floor

import (
	"context"
	"net"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
)

const testTimeout = time.Minute

// resolveTestMachines returns the machines m0, m1 and m2. Node d shares m0 with a, and has no backup.
func resolveTestMachines(t *testing.T) *Machines {
	file := &topology.File{Nodes: []topology.NodeSpec{
		{Name: "d", Machine: "m0"},
		{Name: "a", Machine: "m0", Backups: []string{"b", "c"}},
		{Name: "b", Machine: "m1", Backups: []string{"c", "a"}},
		{Name: "c", Machine: "m2", Backups: []string{"a", "b"}},
	}}
	var ports localcluster.PortAllocator
	t.Cleanup(ports.Release)
	var err error
	for index := range file.Nodes {
		node := &file.Nodes[index]
		if node.PeerAddress, node.ClientAddress, err = ports.AllocateNodeAddresses(node.Name); err != nil {
			t.Fatal(err)
		}
	}
	machines, err := ResolveMachines(file)
	if err != nil {
		t.Fatal(err)
	}
	if actual, expected := machines.Addresses[0].String(), file.Nodes[1].ClientAddress; actual != expected {
		t.Fatalf("m0 has address %s, expected %s of node a", actual, expected)
	}
	return machines
}

func startResponder(t *testing.T, machines *Machines, name string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	directory, stopped := t.TempDir(), make(chan struct{})
	go func() {
		defer close(stopped)
		err := Respond(ctx, machines, name, directory)
		if entries, _ := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("%s ended with error %v and %d files, expected neither", name, err, len(entries))
		}
	}()
	stop = func() { cancel(); <-stopped }
	t.Cleanup(stop)
	return stop
}

func connectProber(t *testing.T, machines *Machines, paths ...Path) *Prober {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	prober, err := Connect(ctx, machines, paths)
	if err != nil {
		t.Fatal(err)
	}
	return prober
}

func TestProbeNeedsEveryMachineOfItsPath(t *testing.T) {
	machines := resolveTestMachines(t)
	startResponder(t, machines, "m0")
	startResponder(t, machines, "m1")
	stopLastMachine := startResponder(t, machines, "m2")
	cases := []struct {
		owner, neighbour      string
		fsyncCount            int64
		isCommitted, isAgreed bool
	}{
		{"b", "a", 3, false, false}, // The backup is stopped.
		{"a", "c", 3, true, false},  // The neighbour is stopped.
		{"a", "", 2, true, false},
		{"a", "d", 2, true, true},
		{"d", "b", 2, true, true},
		{"a", "b", 3, true, true},
	}
	var paths []Path
	for _, c := range cases {
		paths = append(paths, machines.FindPath(c.owner, c.neighbour))
	}
	prober := connectProber(t, machines, paths...)
	stopLastMachine()
	for _, path := range paths {
		prober.SendProbe(path, time.Now())
	}
	// Responders work in order, so the last probe is the last to complete.
	for deadline, isComplete := time.Now().Add(testTimeout), false; !isComplete && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		prober.mutex.Lock()
		last := prober.probes[len(paths)-1]
		prober.mutex.Unlock()
		isComplete = !last.AgreedAt.IsZero() && !last.CommittedAt.IsZero()
	}
	probes, err := prober.Close()
	if err != nil {
		t.Fatal(err)
	}
	for index, expected := range cases {
		if probe := probes[index]; probe.CommittedAt.IsZero() == expected.isCommitted || probe.AgreedAt.IsZero() == expected.isAgreed || probe.CountFsyncs() != expected.fsyncCount {
			t.Errorf("probe is %+v with %d fsyncs, expected %+v", probe, probe.CountFsyncs(), expected)
		}
	}
}

func TestConnectNamesAMachineWithoutResponder(t *testing.T) {
	machines := resolveTestMachines(t)
	ctx, cancel := context.WithTimeout(t.Context(), helloInterval)
	defer cancel()
	if _, err := Connect(ctx, machines, []Path{machines.FindPath("b", "")}); err == nil || !strings.Contains(err.Error(), `"m1"`) {
		t.Errorf("error is %v, expected one that names m1", err)
	}
}

func TestResponderAnswersOnlyHelloWithoutCookie(t *testing.T) {
	machines := resolveTestMachines(t)
	startResponder(t, machines, "m0")
	prober := connectProber(t, machines, machines.FindPath("d", ""))
	if _, err := prober.Close(); err != nil {
		t.Fatal(err)
	}
	socket, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(machines.Addresses[0]))
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	// The cookie is valid, but for the address of the prober.
	address, otherCookie := netip.MustParseAddrPort(socket.LocalAddr().String()), prober.cookies[0]
	m := message{
		Path: Path{Backup: NoMachine}, ProberIP: address.Addr().As16(), ProberPort: address.Port(),
		OwnerCookie: otherCookie, BackupCookie: otherCookie, NeighbourCookie: otherCookie,
	}
	datagrams := [][]byte{{}, m.encode(kindHello)[:messageBytes-1], append(m.encode(kindHello), 0)}
	for kind := kindCookie; kind <= kindAgreed+1; kind++ {
		datagrams = append(datagrams, m.encode(kind))
	}
	m.ProbeIndex = 1
	for _, datagram := range append(datagrams, m.encode(kindHello)) {
		if _, err := socket.Write(datagram); err != nil {
			t.Fatal(err)
		}
	}
	if err := socket.SetReadDeadline(time.Now().Add(testTimeout)); err != nil {
		t.Fatal(err)
	}
	buffer := make([]byte, 2*messageBytes)
	length, err := socket.Read(buffer)
	if reply, isValid := decodeMessage(buffer[:length]); err != nil || !isValid || reply.Kind != kindCookie || reply.ProbeIndex != 1 {
		t.Errorf("the first reply is %+v with error %v, expected the cookie of the last datagram", reply, err)
	}
}
