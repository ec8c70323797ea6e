# A failed link between two sites is bypassed below the link layer

## Problem

With the link between two sites cut, every tile still had a quorum, but the overlaps between those sites stayed unsettled until the heal.
Calls that a node forwarded across the link hung, and after the repair delay the controller would replace replicas that were running.

## Options

| Option | Result |
|---|---|
| Move the owners out of one of the two sites | Not built. It needs the controller, takes a third of the tiles through two handovers, and a flapping link repeats that. |
| Relay in each protocol | Not built. Agreement, replication, broadcasts, reports and state transfers would each need it. |
| Relay encrypted packets in the transport | Not built. It keeps sessions from end to end, but a handshake is answered only at the listed address, the second envelope exceeds 1,280 bytes, and neither the budgets nor the simulator would see it. |
| Relay whole datagrams below package `link` | Chosen. No protocol changed. A datagram grows by at most 26 bytes, to 1,274 on the wire. |

The fault model excludes a node that lies, so trusting the relay to name the source adds no assumption.

## Detection

The router counts sends without a datagram in return, so it needs no hook in the protocols and sends nothing on a healthy path.
In the simulator, with nine nodes, round trips of 7, 15 and 20 ms, and a read of every overlap each 50 ms with a timeout of 100 ms:

| Fault | Longest time without an agreed read | Failovers |
|---|---|---|
| Each link, cut in one direction or both | 0.26 to 0.88 s | 0 |
| Flaps with periods of 30 ms to 2 s | 0.39 to 0.60 s at first, then 0.14 s | 0 |
| Then the relay fails | 0.60 s | only its own tiles |

The path changes after about 150 ms. The rest is reads that miss their timeout, since one takes up to three round trips of 35 ms.

## What the randomized simulator found

- A link that flapped every 30 ms passed each check, and overlaps waited for over 2 s. Taking a relay after repeated checks would also take one for an
  overloaded peer, and add load. The two paths are therefore compared for their loss.
- After a heal one node had taken a relay and its peer had not. The relay's site then failed. The first node heard the second, and the second's direct probes
  were answered, so neither acted. A probe now says that its sender hears nothing.
- A second link failed during the hold time of the first, and the way back to the direct path took longer than the failure timeout. The commit class is now
  sent on both paths while the direct one answers.
- On a path with little traffic, a link that flapped in one direction caused neither three unanswered sends nor repeated checks. Timeouts of rounds now
  start the comparison too, the first failed path to a site has the others tested, and a node that takes a relay tells its peer to take the same.
- A second link flapped while the first had healed but was still held unused, and the relay behind it passed each check. The comparison now also sets a relay
  against the direct path.
- A peer came back with an empty disk while its relay was in use. It ignored the relayed datagrams and the probes, so it never got the cluster state.
  A relay that brings no reply is now dropped even if no other path does.
- A node whose health partners were all in one site blamed itself for the loss of the flapping link, and gave up its tiles. Two of three in one site likewise
  found its client port unreachable. A node now has at most one partner in each other site.

## Forwarded calls

They follow the path of the datagrams, as HTTP requests that a node of the third site passes on. A TCP tunnel would have kept TLS from end to end, but nodes hold no
token with which to ask for one. A link that drops only TCP has [a check of its own](../bugs/large-requests-and-slow-links/k311-link-drops-only-tcp.md).
