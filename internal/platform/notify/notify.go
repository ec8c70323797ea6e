// Package notify carries a node's messages to its supervisor over an inherited pipe. They hold what only the
// node's cluster state says, and the supervisor's topology file may contradict.
package notify

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// DescriptorVariable is the environment variable that names the descriptor of the pipe.
const DescriptorVariable = "SHEAF_NOTIFY_FD"

// Each message is one line.
const (
	listeningPrefix = "listening "
	nodesPrefix     = "nodes "
	loadedMessage   = "loaded"
	retiredMessage  = "retired"
)

// Notifier is the node's end. The zero value discards the messages.
type Notifier struct{ pipe *os.File }

// Open returns the zero value if the process has no supervisor.
func Open() Notifier {
	descriptor, err := strconv.ParseUint(os.Getenv(DescriptorVariable), 10, 31)
	if err != nil {
		return Notifier{}
	}
	return Notifier{os.NewFile(uintptr(descriptor), "supervisor")}
}

// NotifyLoaded reports that the node has read its topology and its directory, and has freed the memory that this took.
func (n Notifier) NotifyLoaded() { n.send(loadedMessage) }

// NotifyListening reports the node's client_address.
func (n Notifier) NotifyListening(clientAddress string) { n.send(listeningPrefix + clientAddress) }

// NotifyNodes reports the nodes of the cluster state.
func (n Notifier) NotifyNodes(nodes []*topology.Peer) {
	n.send(nodesPrefix + ComputeNodesDigest(nodes))
}

// ComputeNodesDigest covers all that an empty node needs from its file, in any order of nodes.
func ComputeNodesDigest(nodes []*topology.Peer) string {
	var sum uint64
	for _, node := range nodes {
		sum += xxh3.HashString(fmt.Sprintf("%q %q %q %q", node.Name, node.Machine, node.PeerAddress, node.ClientAddress))
	}
	return strconv.FormatUint(sum, 16)
}

// NotifyRetired reports that the node is no part of this machine, so that a restart is pointless.
func (n Notifier) NotifyRetired() { n.send(retiredMessage) }

func (n Notifier) send(message string) {
	if n.pipe != nil {
		_, _ = fmt.Fprintln(n.pipe, message) // This fails only if the supervisor has exited.
	}
}

// ReadMessages passes each client_address to onListening and each ComputeNodesDigest to onNodes, and returns when the node has exited.
// It calls onLoaded for NotifyLoaded.
func ReadMessages(pipe io.Reader, onLoaded func(), onListening func(clientAddress string), onNodes func(digest string)) (isRetired bool) {
	for lines := bufio.NewScanner(pipe); lines.Scan(); {
		if address, hasPrefix := strings.CutPrefix(lines.Text(), listeningPrefix); hasPrefix {
			onListening(address)
		}
		if digest, hasPrefix := strings.CutPrefix(lines.Text(), nodesPrefix); hasPrefix {
			onNodes(digest)
		}
		if lines.Text() == loadedMessage {
			onLoaded()
		}
		isRetired = isRetired || lines.Text() == retiredMessage
	}
	return isRetired
}
