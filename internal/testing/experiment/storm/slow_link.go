package storm

import (
	"fmt"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/core/node"
	"github.com/sarnhold-transit/sheafstore/internal/format/wire"
	"github.com/sarnhold-transit/sheafstore/internal/model/cell"
	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
	"github.com/sarnhold-transit/sheafstore/internal/testing/bench"
	"github.com/sarnhold-transit/sheafstore/internal/testing/experiment/citysim"
	"github.com/sarnhold-transit/sheafstore/internal/testing/sim"
	"github.com/sarnhold-transit/sheafstore/internal/tooling/generate"
)

// SlowLinkScenario has three nodes. The first owns one tile, to which a client adds 180 kB of new keys each second. The third is
// behind a link with RoundTrip, BytesPerSecond and a queue of 200 ms, and returns from an outage of 12 s.
type SlowLinkScenario struct {
	RoundTrip      time.Duration
	BytesPerSecond int
}

// Simulate reports whether the tile is redundant within timeout of the return.
func (s SlowLinkScenario) Simulate(timeout time.Duration) (isRedundant bool, err error) {
	const outage = 12 * time.Second
	file := generate.NewFile("slow-link")
	for index := range 3 {
		name := fmt.Sprint("n", index)
		file.Nodes = append(file.Nodes, topology.NodeSpec{
			Name: name, Machine: name, Backups: []string{fmt.Sprint("n", (index+1)%3), fmt.Sprint("n", (index+2)%3)},
			PeerAddress: fmt.Sprint("127.0.0.1:", 7000+index), ClientAddress: fmt.Sprint("127.0.0.1:", 8000+index),
		})
	}
	file.Tiles = []topology.TileSpec{{Name: "depot", Node: "n0", PrivateStrips: []string{"depot"}}}
	options := sim.NewOptions(1)
	options.Configure = func(config *node.Config) { config.DisableBalancing = true }
	cluster, err := citysim.StartCluster(file, options)
	if err != nil {
		return false, err
	}
	gateway, backup := citysim.NewGateway(cluster, "depot"), cluster.GetNode("n2")
	s.limitLink(cluster, backup)
	cluster.RunFor(3 * time.Second)
	addKeysFrom(cluster, gateway, 1)
	cluster.RunFor(2 * time.Second)
	backup.Crash()
	cluster.RunFor(outage)
	backup.Start()
	isRedundant = waitForRedundancy(cluster, gateway.Node, timeout, time.Second)
	return isRedundant, cluster.Err()
}

// limitLink delays the packets of backup in both directions, and limits the rate of those that it receives.
func (s SlowLinkScenario) limitLink(cluster *sim.Cluster, backup *sim.Node) {
	const maxQueueDelay = 200 * time.Millisecond
	var transmitEnd time.Duration
	cluster.Network.Intercept = func(packet *sim.Packet) (isTaken bool) {
		now, delay := cluster.Now(), s.RoundTrip/2
		if packet.To == backup {
			if transmitEnd-now > maxQueueDelay {
				return true
			}
			transmitEnd = max(transmitEnd, now) + time.Duration(len(packet.Payload)+wire.PacketOverhead)*time.Second/time.Duration(s.BytesPerSecond)
			delay += transmitEnd - now
		} else if packet.From != backup {
			return false
		}
		cluster.Schedule(delay, func() { cluster.Network.Deliver(packet) })
		return true
	}
}

// addKeysFrom writes the key with keyIndex, and schedules the next.
func addKeysFrom(cluster *sim.Cluster, gateway *citysim.Gateway, keyIndex int) {
	const writesPerSecond, valueBytes, digits = 90, 2000, "0123456789abcdef"
	text := make([]byte, valueBytes)
	for index := range text {
		text[index] = digits[cluster.Random.IntN(len(digits))]
	}
	field := gateway.Node.Local.FieldsByName[generate.FieldNote]
	gateway.LoadKeys([]bench.Write{{Strip: gateway.Tile.Name, Field: field, Key: fmt.Sprint("key-", keyIndex), Value: cell.NewText(string(text))}})
	cluster.Schedule(time.Second/writesPerSecond, func() { addKeysFrom(cluster, gateway, keyIndex+1) })
}

// waitForRedundancy returns whether owner reports redundancy within timeout. surveyTimeout must exceed the round trip to each backup.
func waitForRedundancy(cluster *sim.Cluster, owner *sim.Node, timeout, surveyTimeout time.Duration) (isRedundant bool) {
	request := &node.SurveyRequest{Timeout: surveyTimeout, Done: func(survey node.Survey) { isRedundant = survey.IsRedundant }}
	cluster.PollUntil(timeout, 2*surveyTimeout, func() bool {
		owner.Submit(func(n *node.Node) { n.Survey(request) })
		return isRedundant
	})
	return isRedundant
}
