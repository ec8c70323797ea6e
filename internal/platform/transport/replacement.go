package transport

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/time/rate"
)

// A replacement notice states that one cluster has replaced another ('sheaf snapshot restore --replace').
//
//	| header: kindReplacement | Replacement.NewOrigin: 8 | HMAC-SHA256 of both origins under the cluster key, first 16 bytes |
//
// It needs no handshake, because the two clusters may give an address different node names, and a handshake binds the name.
// The receiver computes the tag with its own origin, so only a node of the replaced cluster accepts it. The statement never
// ceases to be true, so a replay is harmless.
//
// A node of the new cluster sends it in answer to an initiation or a refusal that may be the replaced cluster's. A replaced node
// answers every initiation with it, and drops all other packets. The daemon also sends it unasked; see its replacementGuard.

const (
	noticeSize = headerSize + 8 + tagSize
	// noticesPerSecond limits the answers to unauthenticated packets.
	noticesPerSecond = 200
)

// Replacement is the content of a notice.
type Replacement struct{ ReplacedOrigin, NewOrigin uint64 }

type replacementState struct {
	// ownReplacement is the zero value unless this node's cluster has been replaced.
	ownReplacement Replacement
	// onReplaced may be nil.
	onReplaced    func(Replacement)
	noticeLimiter *rate.Limiter
}

func newReplacementState() replacementState {
	return replacementState{noticeLimiter: rate.NewLimiter(noticesPerSecond, noticesPerSecond)}
}

// OnReplaced makes Receive call handle for the first notice that names this node's cluster.
func (t *Transport) OnReplaced(handle func(Replacement)) { t.endpoint.onReplaced = handle }

// SetReplaced has the effect of a notice that has arrived, except that it calls no handler.
func (t *Transport) SetReplaced(replacement Replacement) { t.endpoint.ownReplacement = replacement }

// SendReplacementNotice queues a notice for the cluster of replacedOrigin for the next Send. A replaced node gives only that for its own
// cluster. The caller limits the rate.
func (t *Transport) SendReplacementNotice(replacedOrigin uint64, destinations []netip.AddrPort) {
	for _, destination := range destinations {
		t.endpoint.pushNotice(replacedOrigin, destination)
	}
}

// ResolvePeerAddress returns at most one address of each family for host:port. It blocks for a host name.
func ResolvePeerAddress(ctx context.Context, hostPort string) ([]netip.AddrPort, error) {
	addresses, err := resolveAddress(ctx, hostPort)
	return slices.DeleteFunc(addresses[:], func(address netip.AddrPort) bool { return !address.IsValid() }), err
}

func (e *endpoint) isReplaced() bool { return e.ownReplacement != Replacement{} }

// getReplacedOrigin returns 0 unless this node's cluster replaces another.
func (e *endpoint) getReplacedOrigin() uint64 {
	if e.conflicts == nil {
		return 0
	}
	return e.conflicts.ClusterState().GetReplacedOrigin()
}

// sendNotice is pushNotice within noticesPerSecond.
func (e *endpoint) sendNotice(destination netip.AddrPort) {
	if e.noticeLimiter.AllowN(e.now, 1) {
		e.pushNotice(e.getReplacedOrigin(), destination)
	}
}

func (e *endpoint) pushNotice(replacedOrigin uint64, destination netip.AddrPort) {
	replacement := e.ownReplacement
	if !e.isReplaced() {
		replacement = Replacement{ReplacedOrigin: replacedOrigin, NewOrigin: e.topology.Origin}
	}
	if replacement.ReplacedOrigin == 0 {
		return
	}
	packet := header{kind: kindReplacement, sender: e.topology.Self.ID}.append(nil)
	packet = binary.BigEndian.AppendUint64(packet, replacement.NewOrigin)
	e.outbox.pushHandshake(destination, append(packet, computeNoticeTag(e.identity.ClusterKey, replacement)...))
}

// answerWithNotice answers no packet with a larger one, since its source may be forged.
func (e *endpoint) answerWithNotice(packet []byte, source netip.AddrPort) {
	if len(packet) >= noticeSize {
		e.sendNotice(source)
	}
}

func computeNoticeTag(clusterKey [32]byte, replacement Replacement) []byte {
	message := binary.BigEndian.AppendUint64([]byte("sheafstore replacement notice"), replacement.ReplacedOrigin)
	mac := hmac.New(sha256.New, clusterKey[:])
	mac.Write(binary.BigEndian.AppendUint64(message, replacement.NewOrigin))
	return mac.Sum(nil)[:tagSize]
}

func (e *endpoint) receiveNotice(packet []byte) {
	replacement := Replacement{ReplacedOrigin: e.topology.Origin, NewOrigin: binary.BigEndian.Uint64(packet[headerSize:])}
	matchesTag := func(clusterKey [32]byte) bool {
		return hmac.Equal(packet[headerSize+8:], computeNoticeTag(clusterKey, replacement))
	}
	if replacement.ReplacedOrigin == 0 || !slices.ContainsFunc(e.identity.ListClusterKeys(), matchesTag) {
		e.counters.drop(dropOtherCluster, 1)
		return
	}
	e.ownReplacement = replacement
	if e.onReplaced != nil {
		e.onReplaced(replacement)
	}
}

func (e *endpoint) receiveWhileReplaced(h header, packet []byte, source netip.AddrPort) {
	e.counters.drop(dropOtherCluster, 1)
	if h.kind == kindInitiation {
		e.answerWithNotice(packet, source)
	}
}
