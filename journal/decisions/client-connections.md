# Client connections: evict instead of queueing

## Problem

The listener admitted 8,192 connections and left the rest in the listen queue. One client with 8,192 idle upgraded connections
therefore locked a node out for good, surveys and `/readyz` included. The limit also ignored the process's limit on descriptors: under
1,024, a node with 1,100 watches could not open its next segment and exited with a disk failure.

## Options

| option | result |
|---|---|
| An idle timeout on upgraded connections | Not built. The node stays locked out until the timeout, and for good if the client pings or holds watches. |
| A lower limit for upgraded connections | Not built. Idle ones would still refuse every new Go client, and idle HTTP connections would still lock the node out. |
| Evict the longest silent connection | Chosen. It costs one clock reading for each socket transfer, and a scan only at the limit. |

A connection that carries a watch is silent for a good reason, so it is exempt. Only 7/8 of the connections may be exempt, which leaves
a candidate at all times; a further watch is refused with the limit's name. An upgraded write stream is not exempt, because its client
reconnects and repeats its sequences. If no connection has been silent for 1 s, the listener waits 10 ms before it evicts, so that more
busy clients than the limit admits break at most 100 connections a second.

The dialed connections have a limit of their own. Otherwise a survey or forwarded calls could use up the descriptors in the same way.

## A refusal behind an earlier write

A write stream answers in order. A refusal therefore waited 100 to 330 ms for the commit timeout of a write that had been accepted just
before the node began to refuse. Answering out of order would break every client. The stream now answers the earlier write as unknown,
which it always may, once that has been pending for 50 ms in front of a refusal.
