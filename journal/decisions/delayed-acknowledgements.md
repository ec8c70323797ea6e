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
