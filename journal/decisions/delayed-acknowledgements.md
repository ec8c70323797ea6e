# The Go client delays its TCP acknowledgements

## Problem

On [one-core machines](../measurements/regional-machines.md) a packet costs about 55 µs outside the node, and with eight clients for each node the clients' packets
outnumber the peers'. A dump of nine nodes' output showed 900 socket writes and 1,155 segments a second for each. The other 1,600 segments were requests and bare acknowledgements.

## Options

The counts are TCP segments a second in both directions, for each of nine nodes on one host with an MTU of 1,500, in one run each.

| Change, alone | Result |
|---|---|
| None | 2,917 |
| **The client clears `TCP_QUICKACK` after each read (chosen)** | 2,362, with no more retransmissions |
| The node does so too | 2,423: no gain, and not kept |
| Responses compressed with zstd, flate or S2 with Huffman codes instead of S2 | 25 to 65 fewer segments, computed from the dump, for three to four times the CPU time. Not built. |

On 24 machines, alternating every 5 s, a node received 2,510 packets a second with the change and 2,694 without. The median second's p99 was 215 against 279 ms, which is within the noise of those machines.

[An earlier trial](dense-edge.md) saved only 5%, with one busy connection for each node. The kernel still acknowledges every second small segment (`ICSK_ACK_PUSHED2` in `tcp_cleanup_rbuf`), which bounds the gain.

## Peeking

This was removed, because it [could close the receive window for good](../bugs/clients-and-watches/k412-peeked-bytes-close-window.md). Commit 847c05bd has it.

After [the deltas](delta-responses.md), bare acknowledgements were still a quarter of the segments. That rule applies only to a read that empties the socket. The client therefore reads with `MSG_PEEK` and `SO_PEEK_OFF`,
and discards the bytes once four segments are unacknowledged. The counts are for each node and second, in two runs of that file's layout.

| | Reading | Peeking |
|---|---|---|
| The clients' bare ACKs on connections with watches | 285, 269 | 203, 197 |
| On those with writes and reads | 107, 112 | 53, 53 |
| All segments | 2,066, 2,016 | 1,920, 1,944 |

The timer of 40 ms now sends most of the rest. The client makes one more system call for each read, and one for each discard. Its reads took 8% of the generator's CPU time in both cases.

- **Why four.** A sender whose congestion window is full would wait for that timer. BBR, the default of these machines, goes down to four segments, and any algorithm may go lower after a loss.
  A connection therefore stops peeking at its first segment out of order. `TCP_INFO` gives the counts, since one read may take many segments.
- **Leaving one byte unread** would work before Linux 6.9 too. It was not built, because that byte hides the end of the stream from a peek. An older kernel reads as before.
- **The node does not peek.** Its own 75 bare ACKs would cost a second way to date the bytes of a socket, and a close with unread bytes is a reset, which can drop its last responses.
