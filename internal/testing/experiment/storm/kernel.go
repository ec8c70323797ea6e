package storm

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/platform/transport"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
)

// counterRules counts each datagram by source port and DSCP, before the chain "cut" can drop it. The
// prerouting hook sees single datagrams, where the output hook would see one UDP_SEGMENT message.
const counterRules = `flush ruleset
table ip storm {
	set sent { typeof udp sport . ip dscp; flags dynamic; counter; size 65535; }
	chain cut {}
	chain count { type filter hook prerouting priority 0; ip protocol udp update @sent { udp sport . ip dscp }; jump cut; }
	chain classify { type filter hook output priority 0; }
}
`

// kernelNetwork counts, cuts and caps the peer datagrams on the loopback interface of this namespace.
type kernelNetwork struct {
	nodes []*topology.Peer
	// ports is parallel to nodes.
	ports     []int
	createdAt time.Time
}

// resetNamespace brings up the loopback interface with no rules of an earlier run.
func resetNamespace(ctx context.Context) error {
	// With one segment at most, the kernel splits a UDP_SEGMENT message as a network card would.
	if _, err := runTool(ctx, "", "ip", "link", "set", "lo", "up", "gso_max_segs", "1"); err != nil {
		return err
	}
	if _, err := runTool(ctx, "qdisc replace dev lo root pfifo\nqdisc del dev lo root\n", "tc", "-batch", "-"); err != nil {
		return err
	}
	return applyRules(ctx, counterRules)
}

func applyRules(ctx context.Context, rules string) error {
	_, err := runTool(ctx, rules, "nft", "--file", "-")
	return err
}

func newKernelNetwork(nodes []*topology.Peer) (*kernelNetwork, error) {
	k := &kernelNetwork{nodes: nodes, createdAt: time.Now()}
	for _, peer := range nodes {
		address, err := netip.ParseAddrPort(peer.PeerAddress)
		if err != nil {
			return nil, fmt.Errorf("node %q: %w", peer.Name, err)
		}
		k.ports = append(k.ports, int(address.Port()))
	}
	return k, nil
}

// formatPorts returns the ports of the selected nodes as an nftables set.
func (k *kernelNetwork) formatPorts(isSelected func(*topology.Peer) bool) string {
	var ports []string
	for index, peer := range k.nodes {
		if isSelected(peer) {
			ports = append(ports, strconv.Itoa(k.ports[index]))
		}
	}
	return "{ " + strings.Join(ports, ", ") + " }"
}

// setCut drops what the named nodes send to the others and, unless isOneWay, what they receive from
// them. It replaces the previous cut, and no names heals it.
func (k *kernelNetwork) setCut(ctx context.Context, names []string, isOneWay bool) error {
	rules := "flush chain ip storm cut\n"
	if len(names) > 0 {
		ports := k.formatPorts(func(peer *topology.Peer) bool { return slices.Contains(names, peer.Name) })
		rules += fmt.Sprintf("add rule ip storm cut udp sport %[1]s udp dport != %[1]s drop\n", ports)
		if !isOneWay {
			rules += fmt.Sprintf("add rule ip storm cut udp sport != %[1]s udp dport %[1]s drop\n", ports)
		}
	}
	return applyRules(ctx, rules)
}

func (k *kernelNetwork) readCounters(ctx context.Context) (reading, error) {
	counters := reading{earliest: time.Since(k.createdAt), traffic: make([]classTraffic, len(k.nodes))}
	listing, err := runTool(ctx, "", "nft", "--json", "--numeric", "list", "set", "ip", "storm", "sent")
	if err != nil {
		return counters, err
	}
	counters.latest = time.Since(k.createdAt)
	return counters, decodeCounters(listing, k.ports, counters.traffic)
}

// decodeCounters fills traffic, which is parallel to ports, from the JSON listing of the set "sent".
func decodeCounters(listing []byte, ports []int, traffic []classTraffic) error {
	var document struct {
		Nftables []struct {
			Set struct {
				Elem []struct {
					Elem struct {
						Val     struct{ Concat [2]int }
						Counter sim.Traffic
					}
				}
			}
		}
	}
	if err := json.Unmarshal(listing, &document); err != nil {
		return fmt.Errorf("decode the nftables counters: %w", err)
	}
	for _, object := range document.Nftables {
		for _, element := range object.Set.Elem {
			port, codePoint := element.Elem.Val.Concat[0], element.Elem.Val.Concat[1]
			index, class := slices.Index(ports, port), slices.Index(transport.ClassCodePoints[:], uint32(codePoint))
			if index < 0 || class < 0 {
				return fmt.Errorf("the kernel counted datagrams from port %d with DSCP %d, expected a node's port and a class's DSCP", port, codePoint)
			}
			traffic[index][class] = element.Elem.Counter
		}
	}
	return nil
}

// capLinks gives each machine an HTB class for what it sends to the others, sized by its traffic between
// two readings. Each traffic class has a child, which borrows all of its rate in order of priority.
func (k *kernelNetwork) capLinks(ctx context.Context, before, after reading, hasPriorities bool) error {
	sentBytes := map[string]int64{}
	for index, peer := range k.nodes {
		for class := range wire.ClassCount {
			sentBytes[peer.Machine] += int64(after.traffic[index][class].Bytes - before.traffic[index][class].Bytes)
		}
	}
	var queues, rules strings.Builder
	queues.WriteString("qdisc add dev lo root handle 1: htb\n")
	parentID := 1
	for machine, byteCount := range sentBytes {
		rate := computeLinkCap(byteCount, after.latest-before.latest)
		ports := k.formatPorts(func(peer *topology.Peer) bool { return peer.Machine == machine })
		fmt.Fprintf(&queues, "class add dev lo parent 1: classid 1:%x htb rate %dbps quantum 1500\n", parentID, rate)
		for class, codePoint := range transport.ClassCodePoints {
			childID := parentID + 1 + class
			fmt.Fprintf(&queues, "class add dev lo parent 1:%x classid 1:%x htb rate 100bps ceil %dbps prio %d quantum 1500\n", parentID, childID, rate, class)
			fmt.Fprintf(&queues, "qdisc add dev lo parent 1:%x bfifo limit %.0f\n", childID, float64(rate)*maxQueueDelay.Seconds())
			if !hasPriorities {
				childID = parentID + 1
			}
			fmt.Fprintf(&rules, "add rule ip storm classify udp sport %[1]s udp dport != %[1]s ip dscp %d meta priority set 1:%x\n", ports, codePoint, childID)
		}
		parentID += 1 + int(wire.ClassCount)
	}
	if _, err := runTool(ctx, queues.String(), "tc", "-batch", "-"); err != nil {
		return err
	}
	return applyRules(ctx, rules.String())
}
