package test

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/sarnhold-transit/sheafstore/client"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/clustertest"
)

func exchangeAddresses(file *topology.File) {
	a, b := &file.Nodes[0], &file.Nodes[1]
	a.PeerAddress, a.ClientAddress, b.PeerAddress, b.ClientAddress = b.PeerAddress, b.ClientAddress, a.PeerAddress, a.ClientAddress
}

// occupyPeerAddress keeps every node from listening on address until the test ends.
func (f *fixture) occupyPeerAddress(address string) {
	connection := must(net.ListenPacket("udp", address))(f.t)
	f.t.Cleanup(func() { _ = connection.Close() })
}

// occupyClientAddress binds address without listening, so that connections to it are refused.
func (f *fixture) occupyClientAddress(address string) {
	parsed, descriptor := netip.MustParseAddrPort(address), must(syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0))(f.t)
	f.t.Cleanup(func() { _ = syscall.Close(descriptor) })
	// The option admits the bind beside connections in TIME_WAIT, and would then admit a node's.
	checkNoError(f.t, syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1))
	checkNoError(f.t, syscall.Bind(descriptor, &syscall.SockaddrInet4{Addr: parsed.Addr().As4(), Port: int(parsed.Port())}))
	checkNoError(f.t, syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 0))
}

func (f *fixture) waitUntilAtOwnAddresses() {
	f.t.Helper()
	f.runCommand("status", "--wait", "--timeout", "1m", "--topology", f.TopologyPath(), "--credentials", f.options.CredentialsDirectory).checkSuccess()
	f.store = f.connect(client.Config{CredentialsDirectory: f.options.CredentialsDirectory})
	for _, node := range f.topology.Nodes {
		waitUntil(f.t, func() error {
			if status, err := f.store.GetNodeStatus(f.ctx, node.ClientAddress); status.GetNode() != node.Name {
				return errors.Join(fmt.Errorf("node %q answers at %s, expected %q", status.GetNode(), node.ClientAddress, node.Name), err)
			}
			return nil
		})
	}
}

func TestAddressesThatDoNotReachTheirNodeAreRefused(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	exchanged, occupied := f.cloneTopology(), f.cloneTopology()
	exchangeAddresses(exchanged)
	f.assignAddresses(&occupied.Nodes[0], "occupied")
	f.occupyPeerAddress(occupied.Nodes[0].PeerAddress)
	for _, file := range []*topology.File{exchanged, occupied} {
		file.Generation++
		f.applyFile(writeTopologyFile(t, file)).checkFailure("nothing was applied", "address already in use")
	}
	checkEqual(t, f.topology.Generation, must(f.store.GetNodeStatus(f.ctx, f.Node("n2").ClientAddress()))(t).Generation)
	f.writeKeys("west", "west-depot", 1)
}

// The node listens behind a relay, so it does not notice that nothing forwards the new address.
func TestPeerAddressThatLosesDatagramsIsRefused(t *testing.T) {
	f := startFixture(t, localcluster.Options{RelayNetwork: true})
	file := f.cloneTopology()
	file.Generation++
	f.assignAddresses(&file.Nodes[0], "not forwarded")
	f.occupyPeerAddress(file.Nodes[0].PeerAddress)
	f.applyFile(writeTopologyFile(t, file)).checkFailure("no datagram for peer_address " + file.Nodes[0].PeerAddress)
}

// Started together, each node holds the address that the other needs. Started later, n3 finds its stored one taken.
func TestStoppedNodesExchangeTheirAddresses(t *testing.T) {
	// Start refuses a node whose address is taken, so both processes wait for lockPath to be removed.
	lockPath := filepath.Join(t.TempDir(), "lock")
	f := startFixture(t, localcluster.Options{BinaryPath: writeWrapper(t, fmt.Sprintf("while [ -e %q ]; do sleep 0.01; done", lockPath))})
	f.applyGeneration(func(file *topology.File) {
		f.appendNode(file, "n3", "m3")
		f.appendNode(file, "n4", "m4")
		file.Nodes = append(file.Nodes[3:], file.Nodes[:3]...)
	})
	f.restart("n3", "n4")
	f.waitUntilRedundant()
	checkNoError(t, f.selectNodes("n3", "n4").Stop())
	f.applyGeneration(exchangeAddresses)
	f.selectNodes("n0", "n1", "n2").Pause()
	checkNoError(t, os.WriteFile(lockPath, nil, 0o600))
	startResult := make(chan error, 1)
	go func() { startResult <- f.selectNodes("n3", "n4").Start(f.ctx) }()
	clustertest.WaitUntil(t, "n3 and n4 have processes", func() bool { return f.Node("n3").IsRunning() && f.Node("n4").IsRunning() })
	checkNoError(t, os.Remove(lockPath))
	checkNoError(t, <-startResult)
	f.selectNodes("n0", "n1", "n2").Resume()
	f.waitUntilAtOwnAddresses()

	checkNoError(t, f.selectNodes("n3", "n4").Stop())
	f.applyGeneration(exchangeAddresses)
	checkNoError(t, f.selectNodes("n4").Start(f.ctx))
	waitUntil(t, func() error { return getError(f.store.GetNodeStatus(f.ctx, f.topology.Nodes[1].ClientAddress)) })
	waitUntil(t, func() error { return localcluster.CheckAddressFree(f.topology.Nodes[0].ClientAddress) })
	checkNoError(t, f.selectNodes("n3").Start(f.ctx))
	f.waitUntilAtOwnAddresses()
}

// The hosts change too, so the nodes' new certificates do not name the addresses of the cluster state.
func TestStoppedClusterIsRenumbered(t *testing.T) {
	f := startFixture(t, localcluster.Options{CredentialsDirectory: t.TempDir()})
	f.writeKeys("west", "west-depot", 10)
	f.Nodes().Kill()
	path := f.editGeneration(func(file *topology.File) {
		for index, former := range file.Nodes {
			f.occupyPeerAddress(former.PeerAddress)
			f.occupyClientAddress(former.ClientAddress)
			node := &file.Nodes[index]
			f.assignAddresses(node, "moved "+node.Name)
			node.ClientAddress = strings.Replace(node.ClientAddress, "127.0.0.1", "127.0.0.2", 1)
		}
	})
	checkNoError(t, f.Nodes().Start(f.ctx))
	f.waitUntilAtOwnAddresses()
	f.runCommand("topology", "apply", path, "--address", f.topology.Nodes[0].ClientAddress, "--credentials", f.options.CredentialsDirectory).checkSuccess("is applied")
	f.Nodes().Kill()
	checkNoError(t, f.Nodes().Start(f.ctx))
	f.waitUntilAtOwnAddresses()
	f.checkKeys("west", "west-depot", 10)
}

func TestStoppedClusterExchangesPortsInTwoGenerations(t *testing.T) {
	f := startFixture(t, localcluster.Options{})
	f.writeKeys("west", "west-depot", 10)
	exchanged := f.cloneTopology()
	exchangeAddresses(exchanged)
	renumberCluster := func(change func(*topology.File)) {
		f.Nodes().Kill()
		path := f.editGeneration(change)
		checkNoError(t, f.Nodes().Start(f.ctx))
		f.waitUntilAtOwnAddresses()
		f.applyFile(path).checkSuccess("is applied")
	}
	renumberCluster(func(file *topology.File) {
		f.assignAddresses(&file.Nodes[0], "temporary n0")
		f.assignAddresses(&file.Nodes[1], "temporary n1")
	})
	renumberCluster(func(file *topology.File) { file.Nodes = exchanged.Nodes })
	f.checkKeys("west", "west-depot", 10)
}

func TestOneOfTwoMachinesIsReplacedAtNewAddresses(t *testing.T) {
	file := must(topology.Load(exampleTopologyPath))(t)
	file.Nodes = file.Nodes[:2]
	file.Nodes[0].Backups, file.Nodes[1].Backups = nil, nil
	for index := range file.Tiles {
		file.Tiles[index].Node = "n1"
	}
	f := startFixture(t, localcluster.Options{TopologyPath: writeTopologyFile(t, file), CredentialsDirectory: t.TempDir()})
	f.writeKeys("west", "west-depot", 10)
	checkNoError(t, f.selectNodes("n1").Wipe())
	path := f.editGeneration(func(file *topology.File) {
		node := &file.Nodes[1]
		f.occupyPeerAddress(node.PeerAddress)
		f.occupyClientAddress(node.ClientAddress)
		f.assignAddresses(node, "replacement")
		node.ClientAddress = strings.Replace(node.ClientAddress, "127.0.0.1", "127.0.0.2", 1)
	})
	checkNoError(t, f.selectNodes("n1").Start(f.ctx))
	f.runCommand("topology", "apply", path, "--topology", path, "--credentials", f.options.CredentialsDirectory).checkSuccess("is applied")
	f.waitUntilAtOwnAddresses()
	f.waitUntilRedundant()
	f.checkKeys("west", "west-depot", 10)
}
