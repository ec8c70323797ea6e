package server

import (
	"crypto/tls"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	sheafv1 "github.com/sarnhold-transit/sheafstore/api/sheaf/v1"
	"github.com/sarnhold-transit/sheafstore/api/sheaf/v1/sheafv1connect"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/server/forward"
	"github.com/sarnhold-transit/sheafstore/internal/server/peer"
	"github.com/sarnhold-transit/sheafstore/internal/testing/localcluster/memnet"
)

// askName returns the name of the node that answers call.
func askName(t *testing.T, peers *peer.Client, call *peer.Call) (string, error) {
	client := forward.NewClient[sheafv1.GetNodeStatusRequest, sheafv1.GetNodeStatusResponse](peers, sheafv1connect.SheafServiceGetNodeStatusProcedure)
	response, err := client.CallUnary(call.Attach(t.Context()), connect.NewRequest(new(sheafv1.GetNodeStatusRequest)))
	if err != nil {
		return "", err
	}
	return response.Msg.Node, nil
}

func TestNodesVerifyEachOtherByNameAndNotByHost(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		cluster := startClusterWithCredentials(t, t.TempDir())
		listener := memnet.Listen(t, "127.0.0.2:0")
		go func() { _ = cluster.central.server.Serve(listener) }()
		for name, isAccepted := range map[string]bool{"n1": true, "n2": false} {
			call := &peer.Call{Address: listener.Addr().String(), Node: name, Authorization: cluster.readAuthorization(t, "read.token")[1]}
			if _, err := askName(t, cluster.west.server.peers, call); (err == nil) != isAccepted {
				t.Errorf("a call for %s at another host of n1 gave %v, expected isAccepted = %v", name, err, isAccepted)
			}
		}
	})
}

func TestNodeIsReachedAtAFileAddressThatAnotherNodeHad(t *testing.T) {
	memnet.RunOnFakeClock(t, func(t *testing.T) {
		for _, directory := range []string{"", t.TempDir()} {
			cluster := startClusterWithCredentials(t, directory)
			var tlsConfig *tls.Config
			var authorization string
			if directory != "" {
				tlsConfig, authorization = cluster.west.httpClient.Transport.(*http.Transport).TLSClientConfig, cluster.readAuthorization(t, "read.token")[1]
			}
			// The nodes run at the addresses of the file. In the cluster state, each has that of the next.
			actual, outdated := cluster.west.owners.Topology(), *cluster.west.owners.Topology()
			outdated.Nodes = nil
			for index, member := range actual.Nodes {
				outdated.Nodes = append(outdated.Nodes, &topology.Peer{ID: member.ID, Name: member.Name, ClientAddress: actual.Nodes[(index+1)%len(actual.Nodes)].ClientAddress})
			}
			peers := peer.NewClient(memnet.Dial, tlsConfig, func() *topology.Local { return &outdated })
			peers.FileNodes = topology.FileNodes{Generation: actual.Generation, NodesByID: actual.NodesByID}
			for _, member := range outdated.Nodes {
				if name, err := askName(t, peers, &peer.Call{Address: member.ClientAddress, Authorization: authorization}); name != member.Name {
					t.Errorf("node %q answered with error %v, expected %q", name, err, member.Name)
				}
			}
		}
	})
}
