# Transport: encrypted datagrams on one socket

## Problem

A typical link carries a few messages a second, and the degraded network loses 2% of them. TCP detects
a loss from later segments or from a timer of at least 200 ms, so on a sparse link one loss breaks a
60 ms target. The link also needs encryption, replay protection and a fast return after a restart.

## Datagrams against TCP

`BenchmarkEchoLatency` sends 128-byte requests on an open-loop schedule for 10 s and times each echo
from its scheduled send. TCP has `TCP_NODELAY` and no TLS. The datagram side is this package with
encryption and a fixed 5 ms retransmission. The TCP variant stays in the benchmark as the baseline.

```sh
go test -c ./internal/transport
unshare -n sh -c 'ip link set lo up mtu 1500
  nft "table inet loss { chain input { type filter hook input priority 0; numgen random mod 100 < 2 drop; }; }"
  GOMAXPROCS=4 ./transport.test -test.run "^$" -test.bench EchoLatency -test.benchtime 1x'
```

Milliseconds, the worst of three alternating runs, on a busy 32-core AMD EPYC VM. The kernel had no
netem, so the round trip is loopback's; about 0.6 ms of each figure is the sender's timer.

| links × requests/s | protocol | p99, no loss | p50, 2% loss | p99, 2% loss | p99.9, 2% loss |
|---|---|---|---|---|---|
| 50 × 10 | TCP | 2.6 | 0.8 | 101 | 400 |
| 50 × 10 | datagrams | 3.4 | 0.8 | 7.2 | 13 |
| 5 × 100 | TCP | 2.7 | 0.8 | 104 | 216 |
| 5 × 100 | datagrams | 1.9 | 0.8 | 6.9 | 13 |
| 1 × 2,000 | TCP | 3.9 | 1.1 | 202 | 211 |
| 1 × 2,000 | datagrams | 3.6 | 0.7 | 6.9 | 12 |

Without loss they tie. The wrong guess was that a dense link would rescue TCP through fast
retransmission. It was TCP's worst case at p99: a delay of 200 ms points to the timer, and each such
delay holds up the 400 requests behind it. A datagram that is lost delays only itself.

## Batching and offload

`go test ./internal/transport -run '^$' -bench Transfer -count 3`: encryption, both system calls and
decryption on one goroutine over loopback, with no allocation. The worst of three consecutive runs:

| batch | µs per datagram |
|---|---|
| 1 × 100 bytes | 7.6 |
| 1 × 1,168 bytes | 9.1 |
| 16 × 1,168 bytes, `sendmmsg` and `recvmmsg` | 7.2 |
| the same with `UDP_SEGMENT` and `UDP_GRO` | 2.6 |

Batching the system calls gains only a fifth, because the cost is the network stack's work for each
packet. Segmentation runs the stack once for a run of packets, so it is on. It applies to fragments of
large messages. On loopback and veth a packet filter sees such a run, of up to 16, as one packet.

## Handshake

| option | why not |
|---|---|
| a key derived from the cluster key alone | any node could impersonate any other |
| Noise KK or IK | each node needs every public key, so adding a node changes every node's files |
| Noise XX | a third message, which needs its own retransmission |
| WireGuard's timestamp against replayed initiations | locks out a node that restarts with its clock set back |
| an unauthenticated "unknown session" reply | the socket would reflect packets to forged addresses |

None of these was built. The choice is IXpsk0 with a certificate as each side's payload. A responder
ignores a session until the initiator has used it, which makes replays harmless to running sessions.

A restarted node cannot decrypt what its peers send, but the header names the sender, so it starts a
handshake to that peer's address in the topology. The peer uses the new session 1.5 round trips after
the stale packet arrives. The 8-byte sender ID leaves 4 bytes for the counter, so sessions are rekeyed.

## A bug that the tests found

A session remembers the address at which it was made, so a node can move before its peers have the
new topology. Silence makes a peer try the topology's address again. At first any packet from the node
ended the silence. When an old process resumed after its replacement had stopped, its own packets kept
the peers sending to the replacement's address forever. Silence is now judged for each address
(`TestSupersededNodeReloads`).

## Refusing the previous release

The protocol version travels in the handshake's unused counter and is part of the Noise prologue. Release dc5f4d6 sends 0
there and assumes 0, so it fails to decrypt a new initiation and logs a rejected handshake. A new packet kind was rejected
because that release drops unknown kinds with no log record.

A new node checks an old initiation against the cluster key before it logs the peer. But an old node that still has a session
never sends one. So a node whose initiations go unanswered for a second also sends a data packet of no session, to which
every release reacts with an initiation.
