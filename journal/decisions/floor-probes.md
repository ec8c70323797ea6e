# The floor, measured in the same run

## Problem

The city on 500 machines had a p99 of 150 ms against a target of 30 ms, and nothing said how much of it the machines and
their network would cost any system. A ping, or an fsync timed before the run, does not answer that: the tail belongs to a few
dozen busy machines, and it exists only while they are busy. The merged histograms did not name those machines either.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| What to time | One probe along a write's whole path, on the generator's clock | Timing hops apart and adding them: percentiles do not add, and the hops' delays are correlated |
| Which paths | A thinned copy of the load: the same routes, weights and races | Uniform over machines: the load's p99 is weighted towards the busy ones |
| Address | UDP on the `client_address` port of the machine's first node, which nodes use only for TCP | A port flag: machines of a local cluster share a host, and would need a free range |
| Joining the owner's fsync with the backup's reply | One loop that blocks in fdatasync, and so reads the reply afterwards | A table of pending probes, with its timeouts and its bound |
| Replying to a generator that the machine has not heard from in this probe | A cookie, an HMAC of the generator's address, fetched before the run | A table of generators, which spoofed hellos could fill. Checking the source of forwarded datagrams was built first, and removed: behind address translation it would drop every probe |
| Lost probes | Counted apart | Repeating them would measure a choice of timeout |

Only the choices in the second column were measured.

## What the floor is not

- It includes the wait for a core that the nodes keep busy. A system that used less CPU would have a lower floor on the same machines.
- A responder syncs one probe at a time, so a probe can wait for another. At 1% of the load this is rare; at 100 probes/s on five
  machines it is part of the figure.
- It does not include a second backup, a hedge, TLS, or the round that proves agreement. If both tiles are on one machine it has no second fsync.
- For a junction strip it takes one hop to the watched tile.

## First result

`sheaf bench --tiles 20 --duration 3s --warmup 1s --floor-rate 100`, commit 77cf1dc, one run on a busy 32-core machine, in ms:

| | p50 | p99 |
|---|---|---|
| acknowledgement | 1.70 | 3.17 |
| its floor | 1.37 | 2.43 |
| write-to-agreed | 2.65 | 4.83 |
| its floor | 1.88 | 3.92 |

## Naming the tail

A shard does not know the p99 of the whole run, so it cannot count its writes above it. Each shard keeps a coarse histogram for each tile
and role instead (4 KB, against 26 KB for the report's), and `merge --tail` applies the threshold afterwards. The price is that the bucket
of the p99 counts as a whole, so the tail holds somewhat more than 1% of the writes.
