package transport

import (
	"errors"
	"testing"
	"time"

	"github.com/sarnhold-transit/sheafstore/internal/platform/credentials"
)

// makeRotationSteps returns the identities of n0 and n1 before a rotation of secret, and after each of its three steps.
func makeRotationSteps(t *testing.T, secret string) (steps [][2]*credentials.PeerIdentity) {
	subjects := []credentials.Subject{{Name: "n0", ClientAddress: "127.0.0.1:1"}, {Name: "n1", ClientAddress: "127.0.0.1:2"}}
	rotation := credentials.Rotation{Directory: t.TempDir(), ClusterID: "test", Subjects: subjects}
	create := func() error {
		_, err := credentials.Create(rotation.Directory, rotation.ClusterID, subjects)
		return err
	}
	for _, step := range []func() error{create, func() error { return rotation.Prepare([]string{secret}) }, rotation.Switch, rotation.Finish} {
		stepErr := step()
		first, firstErr := credentials.LoadNode(rotation.Directory, rotation.ClusterID, "n0")
		second, secondErr := credentials.LoadNode(rotation.Directory, rotation.ClusterID, "n1")
		if err := errors.Join(stepErr, firstErr, secondErr); err != nil {
			t.Fatal(err)
		}
		steps = append(steps, [2]*credentials.PeerIdentity{&first.Peer, &second.Peer})
	}
	return steps
}

func (n *testNetwork) installIdentity(index int, identity *credentials.PeerIdentity) {
	n.advanceClock(time.Second)
	n.endpoints[index].renewSessions(n.endpoints[index].setIdentity(identity))
	n.collectPackets(index)
	n.deliverAll()
}

func connectWithIdentities(t *testing.T, identities [2]*credentials.PeerIdentity) *testNetwork {
	n := newTestNetwork(t)
	n.installIdentity(0, identities[0])
	n.installIdentity(1, identities[1])
	n.send(0, "first")
	n.expectReceived(1, "first")
	return n
}

func TestRotationDelaysNoDatagram(t *testing.T) {
	for _, secret := range []string{credentials.SecretClusterKey, credentials.SecretCertificates} {
		steps := makeRotationSteps(t, secret)
		n := connectWithIdentities(t, steps[0])
		for _, identities := range steps[1:] {
			for index, identity := range identities {
				n.installIdentity(index, identity)
				n.expectConnected()
			}
		}
	}
}

func TestFinishedRotationEndsTheSessionsOfANodeThatWasLeftOut(t *testing.T) {
	for _, secret := range []string{credentials.SecretClusterKey, credentials.SecretCertificates} {
		steps := makeRotationSteps(t, secret)
		n := connectWithIdentities(t, steps[0])
		n.installIdentity(0, steps[1][0])
		n.installIdentity(0, steps[2][0])
		n.expectConnected()
		n.installIdentity(0, steps[3][0])
		for source := range 2 {
			n.send(source, "refused")
			n.advanceClock(100 * time.Millisecond)
			n.expectReceived(1 - source)
		}
	}
}
