package peer

import (
	"context"
	"encoding/hex"
	"net"
	"strconv"
	"strings"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

// addressIndex holds the nodes of one topology by their client address.
type addressIndex struct {
	local          *topology.Local
	nodesByAddress map[string]*topology.Peer
}

func (c *Client) getAddressIndex() *addressIndex {
	local, index := c.getTopology(), c.addressIndex.Load()
	if index == nil || index.local != local {
		index = &addressIndex{local, make(map[string]*topology.Peer, len(local.Nodes))}
		for _, node := range local.Nodes {
			index.nodesByAddress[node.ClientAddress] = node
		}
		c.addressIndex.Store(index)
	}
	return index
}

// getPoolKey returns the host of the call's URL, by which net/http pools connections. It holds the node's name
// too, because an address can pass to another node.
func (c *Client) getPoolKey(call *Call, pathNumber uint64) string {
	name := call.Node
	if node := c.getAddressIndex().nodesByAddress[call.Address]; name == "" && node != nil {
		name = node.Name
	}
	return hex.EncodeToString([]byte(name)) + "." + hex.EncodeToString([]byte(call.Address)) + "." + strconv.FormatUint(pathNumber, 10)
}

// dialNode takes a result of getPoolKey with a port. If the node's file gives the node another address than the cluster
// state, it tries both.
func (c *Client) dialNode(ctx context.Context, network, poolKey string) (net.Conn, error) {
	poolKey, _, _ = strings.Cut(poolKey, ":")
	decode := func(text string) string {
		decoded, _ := hex.DecodeString(text) // getPoolKey has encoded it.
		return string(decoded)
	}
	parts := strings.Split(poolKey, ".")
	name, address := decode(parts[0]), decode(parts[1])

	index, alternative, isShared := c.getAddressIndex(), address, false
	if node := index.nodesByAddress[address]; node != nil && node.Name == name {
		for id, listed := range c.FileNodes.Select(index.local) {
			if id == node.ID && listed.ClientAddress != "" {
				alternative = listed.ClientAddress
			}
			isShared = isShared || id != node.ID && listed.ClientAddress == address
		}
	}
	dial := DialFunction(c.dial.DialHedged).withSuspicion()
	if c.tlsConfig != nil {
		dial = dial.withTLS(c.tlsConfig, name, c.handshakes)
	} else if isShared || alternative != address && index.nodesByAddress[alternative] != nil {
		dial = dial.withNameCheck(name)
	}
	if alternative != address {
		dial = dial.withAlternative(alternative)
	}
	return dial(ctx, network, address)
}
