package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/flynn/noise"

	"github.com/sarnhold-transit/sheafstore/internal/model/topology"
)

const (
	// rekeyPacketCount starts a new handshake. 2^24 full packets are 2^31 AES blocks, well inside the
	// 2^34.5 blocks that TLS 1.3 allows for one AES-GCM key.
	rekeyPacketCount = 1 << 24
	// maxPacketCount retires a session whose peer has answered no handshake since rekeyPacketCount.
	maxPacketCount = 1 << 27
)

// session holds the keys of one completed handshake.
type session struct {
	index uint32
	// address is where this node sent its initiation, or where the peer's confirmation came from. The
	// latter differs from the topology's behind address translation, and for a claim.
	address   netip.AddrPort
	createdAt time.Time
	// introduction is the peer's, from the handshake.
	introduction *introduction
	trust        sessionTrust
	// isClaim reports that the peer has not been reached at its listed address; see name_holder.go.
	isClaim bool
	// hasReceived is true once the peer has proved that it uses the session.
	hasReceived bool

	sendCipher, receiveCipher cipher.AEAD
	sentCount                 uint32
	window                    replayWindow
	// nonce has Noise's layout: 32 zero bits and a 64-bit big-endian counter. It is a field, and the
	// ciphers are used directly, because noise.Cipher allocates a nonce for each packet.
	nonce [12]byte

	// initiatorKey is the initiator's ephemeral key, which identifies a duplicate initiation.
	// response is the packet that answers such a duplicate until the session is confirmed.
	initiatorKey string
	response     []byte
}

func newSession(index uint32, peer *introduction, send, receive *noise.CipherState, now time.Time) *session {
	return &session{index: index, introduction: peer, createdAt: now, sendCipher: newCipher(send), receiveCipher: newCipher(receive)}
}

func newCipher(state *noise.CipherState) cipher.AEAD {
	key := state.UnsafeKey()
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // the key size is constant and valid
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // the block size is constant and valid
	}
	return aead
}

// appendPacket appends a data packet that carries payload.
func (s *session) appendPacket(buffer []byte, kind packetKind, sender topology.NodeID, payload []byte) []byte {
	buffer = header{kind: kind, sessionIndex: s.index, counter: s.sentCount, sender: sender}.append(buffer)
	binary.BigEndian.PutUint32(s.nonce[8:], s.sentCount)
	s.sentCount++
	return s.sendCipher.Seal(buffer, s.nonce[:], payload, buffer[len(buffer)-headerSize:])
}

// decrypt authenticates a data packet and decrypts it in place. It does not check for a replay.
func (s *session) decrypt(counter uint32, packet []byte) (payload []byte, err error) {
	binary.BigEndian.PutUint32(s.nonce[8:], counter)
	ciphertext := packet[headerSize:]
	return s.receiveCipher.Open(ciphertext[:0], s.nonce[:], ciphertext, packet[:headerSize])
}
