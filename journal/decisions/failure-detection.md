# Detect failures on demand

## Problem

A failover within 250 ms needs a verdict in about 150 ms. Heartbeats at a third of that are 20 a second to each of two backups, and as many answers. For 2,000
single-tile nodes that is 160,000 packets a second with no load at all, against 60,000 writes.

## Decision

Nobody watches a node until there is a reason: a late acknowledgement, a neighbour whose exchange failed, a client whose call is unanswered, or a heartbeat (400 ms) that is overdue.
The node then gets eight probes within the failure timeout. An idle tile that nobody uses fails over late, and nobody is waiting for it.

The verdict counts probes and not time, so a node that was itself paused does not declare others silent when it wakes. Eight probes at 20% loss each way all fail with a probability of 0.03%.

`sheaf-experiment node --heartbeats-only` is the alternative, for comparison.

## Measured

Commit 9c9d3ef on 50 one-core machines under the city load, **one run of each**. The cost is for a process for each tile, over 12 s. The outage is for a process for each machine: the median and the worst of
six machines that were killed or silenced.

| | Commit packets per write | CPU per write, µs | Outage, ms |
|---|---|---|---|
| On demand | 3.60 | 1,440 | 291 (326); over four runs 244 (326) |
| Heartbeats only | 5.12 | 1,523 | 257 (410) |

Heartbeats cost 42% more commit packets and 6% more CPU, and shorten no outage beyond the variation between runs. An idle city was not measured.

## Failures on the way

- With only the owner's inbound traffic cut, its appends kept ending the backups' election, and the outage doubled. An append from a node that is silent no longer counts as a sign of life.
- If only one backup had a reason to probe, the other began when the first campaigned, so the outage took two timeouts: 313 ms in the simulator. A backup now passes its suspicion on after two missed probes.
- A link whose queue is longer than the timeout causes false failovers, because probes wait behind bulk data. This remains.
